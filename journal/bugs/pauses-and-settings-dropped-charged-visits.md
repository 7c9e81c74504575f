# A pause, or any change of the settings, dropped every charged visit

**Found by** a comparison of the code with the design, which lets a charged visit be dropped only for an erased note or for lost weights.
At depth 200, each pause of 90 s and each change of a `training` setting spent 200 visits' budget for nothing.

**Cause.** A result expired in a stalled walk so that it could not outlive an amended note. Data commands have since learned to drop it themselves in a stalled walk, so the expiry protected nothing.
The settings were compared as a whole.

**Fix.** A private result outlives any stall, which is left out of its turnaround. It outlives a change of the settings unless the guarantee, the run's share or the grid differs,
or the depth or the update limit is lower. That depends only on the two manifests, so a drop shows nothing about a note.

**Cost.** The acceptors keep a staged diff for 300 s. After a longer stall they fetch it from its author, once.

**Drops that stay.**

| Cause | Why |
|---|---|
| Another grid, or a lower limit or depth | The acceptors would refuse the update, or it would move every weight back to the old grid |
| Another guarantee or share | The site would release, under the new manifest, what that may forbid |
| A turn that is late by twice the bound on the wait | The gradient is far older than the depth for which the rate was chosen |
| A restart | It was [fixed later](restart-dropped-a-charged-visit.md), except for a crash during the visit |

**Tests.** `tests/simulator/test_dropped_visits.py`. `test_stalled_walk_drops_its_results_and_trains_no_more` required the drop. It now requires it only without privacy, and forbids it with privacy.
