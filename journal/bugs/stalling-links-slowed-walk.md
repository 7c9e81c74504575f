# One site with stalling links halved the others' saves

**Found by** an independent test of the fix for repeatedly suspended sites. The links of one site of eight passed nothing for 4 s, then everything
for 0.5 s. The walk saved 103 to 126 of an expected 256 updates, and no `status` named a cause.

**Cause.** Only a suspended process noticed that it worked in bursts. After each stall, this site offered to train and to relay again.

**Fix.** The link layer reports a silence of all links, and the engine counts it as a suspension, with the same limits and status line.
Link timeouts cannot serve for this, because they adapt to the stalls.

**Cost.** Such a site has one turn in 120 s, and so has a site whose only neighbor stalls. Stalls that are over 5 s apart, or that
leave one of a site's links working, are not counted.

**Tests:** `tests/simulator/test_suspended_site.py`, `tests/overlay/test_liveness.py`.
