# A site whose outgoing traffic stalled halved the others' saves

**Found by** an independent test of the fix for [stalling links](stalling-links-slowed-walk.md). One site of eight sent nothing for 4 s, then
everything for 0.5 s. The walk saved 102 of an expected 184 updates, and no `status` named a cause.

**Cause.** The site measured only received bytes, and its neighbors' heartbeats kept arriving.

**Fix.** A site tells a neighbor when it has received nothing from it for 1.7 s, and when it receives again. Such a report on every link
is an outage. Reports that follow a suspension of the process are ignored, so that it does not count twice.
Counting the loss of all links was rejected: neighbors that restart cause it too, and timeouts that have adapted to the stalls do not.

**Cost.** One new link message, `SilenceReport`. A site whose only neighbor repeatedly receives nothing also has one turn in 120 s.

**Tests:** `tests/overlay/test_links.py`, `tests/overlay/test_liveness.py`, `tests/simulator/test_suspended_site.py`.
