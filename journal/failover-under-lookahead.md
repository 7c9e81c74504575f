# Failover at the full rate

## Problem

The target is a longest wait for a save of 3 s, at the 99th percentile of 100 kills of the holder or an acceptor. [Three earlier runs](diff-log.md#failover) had 8 of 83 kills above that.
Saves come with witness rounds, so the wait is 1 s without a fault. An election adds about 0.5 s, and a round takes 0.3 to 0.5 s. The roofline for a killed holder is thus about 1 s if the
election fits between two rounds, and 2 s if it just misses one.

## Causes

The guess was the retries of checkpoints. The simulator showed nothing: 24 kills on 120 sites took at most 1.15 s. Each long pause in the events of real nodes had one of these causes:

| Cause | Seen | Change |
|---|---|---|
| A restarted site gets its missed turn at the end of the round, within a second or two. It held the token for a download and a visit | 4 of the 5 longest pauses of the first run below, 2.8 to 3.5 s. One of them also had checkpoint timeouts | A site that became trainable less than a turnaround ago passes at once. In its simulated test the token waits 0.02 s instead of 2.9 |
| The [coordinator moved](diff-backups.md), and the receipts went to the old one | 600 nodes, no fault: 2.9 and 3.7 s | The old one forwards them |
| After a wait for a slow site, a round covered only its pass, and the next came a second later | 600 nodes, no fault: 2.5 s, twice | The next round follows after a quarter of the interval |

The first rule for a restarted site used its distance from the token when it began to wait. That failed its test: a site learns the distance from a certificate that can be a second old.

## Result

    python -m benchmarks.handoff.create_scenario --sites 120 --sites-per-region 40 --adapter-mb 16 \
        --train-ms 500 --private --publish-interval-s 120 > 120.json
    python -m benchmarks.faults.failover results --scenario 120.json --duration-s 215 --seed N --lookahead-depth 64 --kills-only

Measured on 120 real nodes and 16 cores of a shared host that was 90 to 100% busy. Each run includes the spread of a version. A kill comes about every 5.5 s, and the site returns after 15.

| Commit, seed | Saves a second | Kills | Median | Longest | Over 3 s | Dropped visits | Violations |
|---|---|---|---|---|---|---|---|
| `30b55e34`, 1: the last two changes | 11.2 | 34 | 1.79 s | 3.42 s | 1 | 1.2% | [14 of P5](bugs/nan-preconditioner.md) |
| `6dcdab00` with the first change, 2 | 12.2 | 34 | 1.59 s | 2.74 s | 0 | 0.6% | 0 |
| `3e2ee22b`, 3 | 16.4 | 37 | 1.41 s | 2.51 s | 0 | 0.5% | 0 |
| `3e2ee22b`, 4 | 16.1 | 36 | 1.43 s | 3.59 s | 1 | 0.4% | 0 |

The last three runs have 107 kills, with a median of 1.46 s and an interpolated p99 of 2.74 s. The host's other load and the nodes' CPU time fell between the runs, so the rows do not show the gain of any one change.
No kills were repeated on 600 nodes.

The pause of 3.59 s began 2 s before its kill, while versions were evaluated: one holder kept the token for 4 s. A round that covers only `membership` records probably delays the next one as a pass did. That was not changed.
