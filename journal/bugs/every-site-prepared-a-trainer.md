# Every site prepared a trainer at step 0

**Symptom.** On 600 real nodes under lookahead, almost nothing was saved in the first 10 to 20 s. On a host whose CPUs were
starved it was 60 to 80 s, with fetch timeouts and killed trainers.

**Cause.** A site prepares its trainer 3 s before its visit, and converted turns to seconds by the planned interval between
updates. That is 0 before the first update, so all sites forked a worker and tokenized notes at once, and the first visits
competed with them. Later it was the turnaround divided by the depth: 7 ms, where a turn really took 60.

**Fix.** An unknown interval means that only the first visits prepare. Afterwards the longer of the planned and the measured interval counts.

**Measured** on 300 nodes and 16 cores at depth 64, one run each:

| | Saves in the first 10 s | In the first 20 s |
|---|---|---|
| Before | 0 | 76 |
| After | 60 | 120 |

The same nodes, confined to 5 cores for their first minute, saved 59 updates in it, and 10 a second as soon as they had 16 again.
There was no fetch timeout after the start and no second epoch. 64 visits shared what the nodes left of the CPUs, so they all neared the
visit deadline: about 14 were refused before their charge, and 2 trainers were killed. That run has no counterpart before the fix.

**A wrong guess.** The time at which a site began to wait for weights moved together with the preparation. It is the lower bound of the
turnaround, so a site with a long download no longer counted as slow, and passed. It is now set at once.

**Not built.** A depth that shrinks while visits run into their deadline. Only sites that share CPUs slow each other that way, and a
visit that is long by design looks the same. With 24 nodes on one core at depth 23, a wave of visits takes 25 to 30 s, and 2 trainers were killed in three waves. A host
half as fast would lose them all. `auto` starts 6 visits.

**Test.** `test_only_sites_near_their_start_prepare_a_trainer` in `tests/engine/test_checkpoints.py`.
