# Retries of uncommitted visits could spend a whole budget

**Found by** a comparison of the manual's promises with those of 0.6.0. That release promised at most 8 visits in a day and 12 in a year for updates that are never committed.

**Cause.** The [cap of 6 hours on the wait](uncommitted-visits-stopped-a-site-for-months.md) made the cost linear: 11 visits on the first day and then 4 a day, or a whole budget in eight months.
A site can only learn of a repair by trying, so no schedule of charged tries meets both aims.

| Option | Why not, or why |
|---|---|
| Reach the cap sooner | It restores the first day and not the year, and a few bad minutes stop a healthy site for hours |
| Send the last uncommitted update again | It is free, but it must outlive removals, settings and grids for weeks |
| Try with an empty update | Its diff is tiny, so it passes a link that a real one does not |
| **Try with a step of noise alone** | Chosen. It has the size and the duration of a real step, and depends on no note |

**Fix.** After 8 charged visits at one data position, the tries are probes. A probe uses the position that those visits have already recorded in the budget, so no restore sees a missing charge.
A committed probe permits one charged visit, and only the commit of that one ends the waits. An unrepaired fault now costs 8 visits in all.

On five real nodes at depths 0 and 2, with the attempts file set to 8 visits, the probe was committed with an unchanged spent share. Its diff had 30 and 34 kB, beside 29 to 48 kB for its neighbors in the site's sequence. The site then trained in every round, also after a wipe.

**Cost.** Each repair adds one step of noise to the model, which the ledger and the model card count as a visit. A probe still logs `privacy_charged`, with the same share.

**What stays.** A fault that lets every probe through and no real update costs 11 visits on the first day and then 4 a day. To the site it looks like a repair every 6 hours, after which it has to resume.
No such fault is known, because only the worker can tell the two kinds of update apart.

**Tests.** Four in `tests/workers/test_repeated_failures.py`. They replace the test of 11 visits on the first day, whose numbers now apply to the fault that spares probes.
