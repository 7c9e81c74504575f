# What the fixes of 0.5.0 cost a handoff

Several fixes touch the handoff: one more fsync per vote, about 90 more bytes per record, and the privacy cost
in each proposal. They were measured together with `parallax bench scenarios/loopback-16mb.json`, which has 8
sites and no privacy, in three alternating runs on 32 cores of an AMD EPYC virtual machine.

| Commit | Share of the ceiling | Mean overhead, ms | CPU of all processes, s |
|---|---|---|---|
| dbd99bd (0.4.0) | 84.2%, 81.7%, 85.0% | 40, 52, 43 | 134, 144, 146 |
| 7fb7e47 | 85.0%, 79.2%, 83.3% | 41, 60, 47 | 211, 234, 235 |

The overhead is 1 to 8 ms higher in each pair, which is less than the spread between runs; other tenants
disturbed the second pair. A bisection traced the CPU time to the [fix of seeded answers](bugs/seeded-answer-changed-under-load.md),
under which the publication check drew its 16 seeded samples one at a time. They share a batch again.

The quorum for each privacy cost and the labels in file names were measured in the same way, on that scenario with
privacy and visits of 500 ms. The share was 93.3%, 95.0% and 95.0% at 7d71d98, and 95.0% three times at 0161b77. One
update is 1.7 points.
