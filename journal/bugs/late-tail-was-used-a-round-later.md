# A healthy site trained a whole round ahead

**Found by** the simulator's check of ages, once a change of acceptors no longer excused it.

**Symptom.** With 20 sites, depth 2 or 4, `walk.placement=route` and no fault, a site planned an age of 19 to 28.

**Cause.** The site's source stopped being an acceptor, so its tail came after the site had passed. Late weights are replaced if they will be twice as old as planned,
but the plan was taken to be the checkpoint's distance plus a cohort, 19 turns at depth 4. A tail ends at a distance of 4.

**Fix.** With a tail, the limit is twice the tail's distance plus two. Three such runs of 12 s then had no violation.

**What failed.** A former acceptor sent its certificate to the sites that waited for it, so that they would ask another at once. The passes stayed (5 to 16 in a run, against 8 to 15), and timeouts rose from 2 to 4 to 6 to 12.
Probably the new acceptors lack the weights. It was not kept, so `route` with lookahead still passes about one turn in ten. Under `spread`, 17 rotations caused no pass.

**Cost.** One more checkpoint for a site whose tail was late.

**Test.** `tests/engine/test_late_tails.py`.
