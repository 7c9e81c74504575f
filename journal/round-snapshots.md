# A snapshot for each round

## Problem

With [fresh evidence](backup-evidence.md), the disks outside the log rebuild every save, but through a chain of up to 128 diffs, each on one or two disks. Any link breaks it.
On 600 simulated sites, the loss of the log and a random tenth of the other disks lost a new save in three of four trials. With the 84 MB adapter, a save 10 s old was still on only nine disks.

## Options

| Option | |
|---|---|
| **`diffs`:** the chain, with a snapshot at every 128th receiver | The cheapest. Each snapshot is a download that an acceptor answers |
| **`required_snapshots`:** a round counts only once one outside site has its exact weights | No save depends on a single diff. But every round waits for a transfer, however slow |
| **`snapshots`:** the same, but a round waits at most 1 s, and only if the last snapshot took no longer. Otherwise it counts the diffs | The protection of the second where links allow it, and the availability of the first. **The default** |
| Exact weights that travel from one outside site to the next, with the diffs | Not built. At 75 updates a second, a round's diffs have 11 MB and its snapshot under 4, and the acceptors would have to send those diffs |
| Snapshots that no round waits for | Not built. The newest saves would always depend on the chain, to spare the delay below |
| Every receiver of a round gets the snapshot | Not built. It alone would let each receiver's disk keep its save, as in 0.5.0. One snapshot takes about 9 MB on all links (0.1 MB for each of 87 updates), so it would about triple the bytes of an update, or double them on a shared tree (calculated) |

All three that were built stay in the code, and `PARALLAX_BACKUP_DESIGN` selects one. The rule is in `protocol/backups.py`, and the first and third share it: the wait is only timing.
The diffs' backups remain under each design. They cost little, add one or two disks, and carry the walk while a snapshot is late.

## Design

- **The learner sends.** It has the log, but neither votes nor sends checkpoints. It adds the round's diffs to the newest weights in its memory, so nothing is replayed.
  Without a learner, or while that lags, an acceptor does, and the coordinator last.
- **It pushes, at the priority of a spare copy.** A download would have taken a further round trip, a delta against a version, and an encoding at the recipient.
- **The recipient is the round's last receiver** if its links are good, and otherwise the well-linked site that has gone longest without. In a walk with one update a round, each such receiver then keeps its save alone.
- **The request leaves early** by the time that the last snapshot took, so the rounds keep their interval.
- **Lateness makes less work.** One snapshot is under way at a time. After one that took over a second, the next waits three times as long, and timeouts double.
- **Beside 0.6.0.** Sites advertise the capability, and only those that do are sent these messages. No format or protocol level changes. Under an old coordinator, the 128th receivers go on as before.

## Simulated

`python -m benchmarks.faults.simulate_backups SCENARIO DEPTH DESIGN`, which has no CPU limit and computes faster than real nodes do. *Disks* is the smallest set that loses a save of that age, the least of all samples.
*Lost* is the share of trials in which the log and a random tenth of the other disks lose it. Cells with three figures have seeds 1 to 3, and the others one seed.

| Workload | Design | Updates a second | MB an update, of complete weights | Delay: median; p99, s | Disks at 0, 1, 3, 10, 20 s | Lost at 0 s; 3 s, % |
|---|---|---|---|---|---|---|
| 600 sites, 16 MB, depth 128 | `diffs` | 88.9, 89.3, 91.7 | 0.07 | 0.83; 1.34 to 1.36 | 9, 9, 10, 15, 20 | 76 to 77; 0 to 2.5 |
| | `snapshots` | 85.5, 87.3, 86.7 | 0.10 to 0.12 | 0.89 to 0.95; 1.47 to 1.62 | 10, 11, 13, 19, 29 | 7 to 9; 0 |
| | `required_snapshots` | 88.7 | 0.11 | 0.89; 1.55 | 10, 11, 13, 20, 29 | 8; 0 |
| 600 sites, 84 MB, depth 320, its first minute | `diffs` | 8.7 | 0.34 | 0.72; 1.33 | 9, 9, 9, 9, 10 | 41; 27 |
| | `snapshots` | 8.8 | 1.20 | 1.06; 1.63 | 10, 11, 11, 14, 18 | 1; 0 |
| | `required_snapshots` | 8.8 | 1.20 | 1.04; 1.64 | 10, 11, 11, 14, 18 | 1; 0 |
| 600 sites, 16 MB, depth 64, a region behind 20 Mb/s | `diffs` | 38.0 | 0.06 | 1.33; 1.99 | 9, 9, 9, 11, 14 | 64; 10 |
| | `snapshots` | 34.8 | 0.26 | 1.50; 2.05 | 10, 11, 13, 20, 29 | 3; 0 |
| 60 sites, 84 MB, depth 24, every link 20 Mb/s | `diffs` | 1.0 | 0.29 | 1.08; 1.58 | 9 throughout | 49; 43 |
| | `snapshots` | 1.0 | 0.94 | 0.96; 1.62 | 9 throughout | 34; 25 |
| | `required_snapshots` | 0.9 | 3.33 | **13.4; 22.5** | 10, 11, 11, 12, 13 | 2; 0.4 |

Seed 1 of the first workload and the second ran just before `6e497c77`, and the rest at `6bee8355`. The windows were 12 to 25 s long, and 120 s for the last workload.

## On real nodes

`python -m benchmarks.faults.backup_cost` at `b6d00035`: 20 private sites on shaped links, at depth 5, for 36 s. The designs ran in turn, three times each, on four cores of a busy machine.

| Adapter | Design | Saves a second | MB an update | Median delay, s | p99, s | An acceptor, % of a core | The learner |
|---|---|---|---|---|---|---|---|
| 16 MB | `diffs` | 1.77, 1.71, 1.77 | 5.2, 4.6, 4.8 | 0.53, 0.54, 0.51 | 0.9, 0.9, 0.9 | 7.5, 7.7, 8.3 | 7.2, 7.2, 7.9 |
| | `snapshots` | 1.80, 1.73, 1.63 | 8.6, 9.9, 8.9 | 0.95, 0.95, 1.02 | 1.8, 1.7, 1.8 | 7.4, 8.7, 8.5 | 11.3, 15.0, 13.4 |
| | `required_snapshots` | 1.64, 1.42, 1.55 | 9.7, 10.6, 10.3 | 1.24, 1.37, 1.19 | 2.1, 2.5, 2.4 | 7.6, 7.9, 8.0 | 13.5, 13.4, 13.2 |
| 84 MB | `diffs` | 0.74, 0.68, 0.73 | 15.8, 15.0, 15.2 | 0.38, 0.44, 0.46 | 0.9, 0.9, 1.0 | 6.1, 5.9, 6.3 | 6.3, 5.7, 6.4 |
| | `snapshots` | 0.65, 0.54, 0.60 | 20.5, 20.4, 16.2 | 1.10, 0.94, 1.37 | 1.6, 2.2, 2.2 | 5.6, 5.8, 5.8 | 10.7, 10.8, 9.2 |
| | `required_snapshots` | 0.69, 0.82, 0.84 | 23.7, 18.8, 23.2 | 0.99, 1.18, 0.99 | 2.2, 4.0, 2.1 | 6.3, 6.3, 7.0 | 14.1, 14.0, 16.8 |

A window with 84 MB has only 20 to 30 saves. The default's rate was 17% below that of `diffs` there, but the design that sends more snapshots was 9% above it, so we take both for noise. That is not shown.

- **600 nodes** on 24 machines, default design, one traced run of `5068f39e`: snapshots took 0.34 of 8.7 MB an update, and a save took 1.5 s at the median and 2.8 s at p99. No run with `diffs` was made beside it.
- **The loss of the log,** 26 nodes, 20 times in two runs. Ten times the author and the receiver of an update at least six saves old were wiped too, unless they kept the log. Five times the site with the newest snapshot had been wiped
  and had returned, and five times its files had been overwritten in place 1 to 8 s earlier. No save was lost, nothing needed a rebuild, and saves resumed within 14 s.
  An earlier run ended after six such tries, because a wiped site did not report the saved step within 120 s. Its logs were not kept, the machine was overloaded, and it did not recur.
- **Beside 0.6.0,** 24 nodes, upgraded one at a time with one return, and again with twelve of each release under a new coordinator. Snapshots went only to new sites, and both runs survived the loss of the log.

[On 600 real nodes](full-size-runs.md#the-two-designs-for-backups), the median rate was 8% lower than with diffs, and a save came 0.2 s later.

## Decision

`snapshots` is the default. It cost 2 to 5% of the simulated rate, and 8% in the one run with a slow region; we did not find out why. Acceptors do no more work.
`required_snapshots` is safer only where a snapshot takes over a second, and exactly there it delays every save by that time or more. The token stops once it is 10 s ahead, so larger adapters would lose their rate.

**What it costs.** A save takes longer by the time of one snapshot, at most a second. The bytes depend on the rounds, not on the updates: 4% of the traffic of 600 real nodes, but up to as much again in a walk with one update a round.

**What remains.** With slow snapshots, the newest saves still depend on a chain, as long as four or five of those transfers. And only one receiver of a round has the weights.

## Wrong guesses

- We expected the acceptors' CPU time to decide. Once the learner sends, it does not change, and the delay on slow links decides.
- We sent the record ahead of the chunks as a control message, and assumed that it arrives first. In the simulator a chunk overtook it, and most snapshots were dropped.
- We let the receipt follow the write of a file. A site that [had the weights already](bugs/no-receipt-for-a-stored-snapshot.md) then sent none.
