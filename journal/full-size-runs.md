# Runs at full size after release 0.6.0

## Questions, written before the runs

On 32 cores, 600 nodes stop near 20 updates a second for lack of CPU time, and 2,000 nodes do not fit the memory. So only more machines can answer these:

1. With the running sum, the prefetch of checkpoints and the handoff to a finished site, what keeps `consortium-private.json` below 75 updates a second?
2. Do 2,000 sites at depth 384 still collapse, and what limits them?

At 75 updates a second, 600 nodes need about 100 cores, and the machines should be at most half busy. 2,000 nodes need 230 GB. The estimated need for both is
24 machines of 8 cores and a small one for the readers, for one traced run of each, of about 7 and 4 minutes.

Those runs left a third question, which needs the same number of cores:

3. How does the finished engine compare with release 0.6.0, alternately and three times, on both workloads? Do 2,000 sites keep their rate for 10 minutes, and what do the snapshots of the rounds cost?

Steal moves between machines within minutes, so two groups of 12 machines run the two releases at the same time, and swap after each run. Both groups together then make one traced run.
The 2,000 sites alternate on 24 further machines. The estimate is 45 minutes.

4. How many sites compute with the 84 MB adapter at depth 16, in a run that publishes a version? On 32 cores, the 48 evaluations of that size never ended within a run.
   The estimated need is 6 machines, for the same time.
