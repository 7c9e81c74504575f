# Sites that shared one slow source never got their versions

**Found by** an independent fault test of real nodes. Seven of eight disks were wiped, and the last site had an uplink of 0.3 Mb/s.

**How it showed.** The others logged 55 fetch timeouts in 150 s, and got none of its old versions. Four also lacked step 0, because those downloads took both of their slots.

**Cause.** The replies to all sites wait in one queue at the source. A request that timed out was repeated to the same source, and its reply was then discarded. Each repeat lengthened the queue, so every reply came too late.

**Fix.** The first reply that begins is used, also after its request has timed out. While no link changes, a source that owes a reply gets no second request for 120 s. Other sources are asked as before.

A review of that fix found that a source kept only the last request of a site to which it had no route yet. The other would now have waited for 120 s, so it keeps both.

**Cost.** A reply that a full queue or an unnoticed reconnection has dropped is requested again from the same source after up to 120 s.
That also holds for the 65th request that waits for a route. No request is dropped for good, because the 120 s count from the sending, and reusing a late request does not restart them.

**Test.** `tests/engine/test_queued_versions.py`. Without the fix, 162 replies delivered no version to any of six sites.
