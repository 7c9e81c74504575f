# Reads were refused while all disks were slow

**Found by** the simulator, in the search for [refusals on real nodes](../read-latency.md#what-stays-open).

**How it showed.** With 4 s for each disk operation, reads without `min_step` were refused after about 20 s.

**Cause.** Only a witness round renews a lease, and every answer waited until the member's newest state was on disk. A round took about as long as a lease lasts.

**Fix.** If a request for a lease has waited 3 s for the open rounds, the coordinator starts one for the certificate that is witnessed already. A member whose slow disk has that certificate answers at once.
So an answer still means that the certificate is on disk, and a promise against it is in memory before it is on disk. Such a round ends no round for a later certificate.

**Cost.** One more round without writes, at most every 3 s, and only while rounds are slow. Members of release 0.6.0 answer after their write, as before.

**Still open.** A read waits for a publication that the acceptors have accepted, and is refused if slow disks need over 6 s to witness it.

**Tests.** `tests/simulator/test_reads_with_slow_disks.py`.
