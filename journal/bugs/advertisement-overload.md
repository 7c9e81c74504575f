# A version's spread started an overload that link state kept going

**Seen** in two of three runs of 600 real nodes on 32 cores under the default depth: from the first version on, nothing was saved, and
all cores stayed busy. No promise was broken.

**Reproduced** at depth 96 with a version after 40 s, on about 23 free cores, with each handler's CPU time and each thread's wait for a core.
Converting the version made ticks over 0.5 s late. Each late site then advertised itself or its links as slow, and every site handled each
such advertisement, which made more ticks late. Links began to time out 10 s later. With no visit left running, the nodes used 22 cores:

| | cores |
|---|---|
| computing the view, 850 times a second: a search for detours over all links | 8.8 |
| merging and decoding 370,000 advertisements a second, from floods and copies of whole databases | 3.6 |
| garbage collection | 2 |
| ticks of sites that measure their suspensions | 2 |

A wrong guess was that a compute thread of low priority held the interpreter lock. In fact 545 of the 600 main threads were waiting for a core.

**Fixes.** The sites [share a limit on hints](../gray-links.md), and a version's downloads are spread over twice the time. A detour is searched
from the ends of its link: with 1, 10, 100 and 600 slow links among 1,603 that takes 0.03, 0.14, 1.2 and 10 ms instead of 2.2, with the same
result in 160 random cases. The limit on hints keeps their number low. While advertisements keep changing, a neighbor whose database differs gets a copy
after 0.1 s per member, and at least 10 s.

**After them,** in one run of the same kind, the view took 0.5 cores, two links were lost once, and the version was published. The fixes were not
timed separately. The walk still fell to 3 to 5 records a second for the 35 s of the spread, and its saves waited until the end of that, because
no backup was confirmed.

A second run, at `76806d5b` without instrumentation and with the downloads spread over 28 s, did the same: no collapse, almost no save for 40 s, and then
315 within 10 s. It ended before the version was published.
