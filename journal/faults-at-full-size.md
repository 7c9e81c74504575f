# Faults at full size, after the speed work

## Questions, written before the runs

On 32 cores, 600 nodes stop near 20 updates a second, a kill keeps the page cache, and 2,000 nodes do not fit the memory. So only more machines can answer these:

1. The snapshots of the rounds, the short token and the append in transit have never met a real power loss, nor a partition at the full rate. Do 600 sites keep every promise through them?
   The estimated need is 12 machines of 8 cores and a small one for the readers, for one run of 9 minutes, and the same again after any fix.
2. What causes the fetch timeouts, the dips and the held requests of [2,000 sites](full-size-runs.md#2000-sites-at-depth-384)? The estimated need is 24 machines, for a traced run of 5 minutes, and three after the fixes, alternated with the code before them.
3. Why do reads take seconds while a version of 84 MB spreads? On 32 cores, the evaluations of that size never end. The estimated need is 6 machines, for a traced run of 5 minutes, and another after a fix.
