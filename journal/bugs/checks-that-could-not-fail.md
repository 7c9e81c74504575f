# Checks had been loosened after they failed

**Found by** a review of the checks, which compared them with those of 0.5.0.

**Symptom.** Sweeps and CI passed while backups were lost and healthy sites were off the route.

**Cause and fix.**

| The check accepted | Now | Shown to fail by |
|---|---|---|
| Any disk that was ever wiped or restored as a copy, and each backup after one look | Decoded bytes, again at later saves. A destroyed copy counts for 20 s | Lost backups and saves without one (real), truncated files |
| Any exclusion that the engine recorded, up to 600 s | The length that the site's own injected faults allow, and a bound in turns | A site behind a congested link (real), a doubled debt, a charge for another's delay |
| The engine's measured rate as the cause of a debt, for 175 s | A fault on the site's own links within 30 s | A rate that outlasts its cause (real) |
| Any pass in a schedule with a permanent fault | A fault within 30 s | A site that always passes beside an absent one |
| A planned age of 32 times (depth + 1) at any site | 4 times the depth, scaled by the site's true slowdown | One site that starts too early |
| No deadline while a site had a penalty | 1,000 s and three rounds | An exclusion without an end |
| On real nodes, any wait during which a status said "off the route" | No status counts. Waits after a fault, and the last wait, have bounds too | `tests/testbed/test_release_waits.py` |
| A pause for lost weights whenever no single disk had them | Only if the disks together cannot rebuild them | |
| Another seed after an exempt schedule | No retry | |

Limits that had been relaxed are back, and those that the engine misses are expected failures: a congested link advertised within 45 s, a slow relay avoided within 10 s,
three versions a minute and a witnessed step in each window with a slow disk, the turns of a site that runs half of the time, forged claims, cryptographic hashes of versions,
a receiver's disk alone above 16 members, and a recent version at noisy sites in 90% of the runs. Their other assertions still run, on several seeds.

**A review of the new checks** planted two bugs that escaped: a healthy site that always passes beside a slow link between two others, and an exclusion that outlasts its suspensions.
The checker now uses the best paths from the site to a quorum, and ends the allowance with the suspensions. It still accepts the whole debt after a fault of a link.

**Errors of the new checks.** The copy checker first knew only the weights of chosen records, and missed a chain of diffs through an abandoned one. The history counted every slot as lost
if a recovery resumed from beyond its parent. The rule for up to 16 members applied to a save that was decided 1 ms before a removal arrived. And 60 s without an update
was too short for two hung trainers under the default deadline of 30 s, which no earlier schedule had.

**Tests.** `tests/simulator/test_copy_checker.py`, `test_exclusions.py`, `test_slowness_checker.py` and `test_liveness_checker.py`.
