# From a reboot of all sites to the first save

## Problem

The first save came 21 to 42 s after 60% of 600 members ran again. The target is 15 s. [The first analysis](witness-rounds-at-scale.md#outages-under-the-default-depth) blamed ten replacements of healthy acceptors.
Those records [replaced nobody](acceptor-changes.md).

    python benchmarks/faults/fleet_reboot.py OUTPUT

This uses the sites of `fleet-outages.json`, with visits of 2 s. Thirty are down, and the others reboot **while a verdict is pending.** With the default interval, one is pending for about a quarter of the time.

## The limit

In the simulator, with no cost of CPU time, 570 sites that start within 6 s save after 9.1 s (one run, before the last two changes below). Seconds after 60% run:

| | Simulated | Real, `c669136e`, three runs | What it waits for |
|---|---|---|---|
| Half have caught up | 0.2 | 2.6 to 3.1 | Handshakes, and advertisements in batches up to a second apart |
| The promises are requested | 3.0 | 6.2 to 7.5 | The view of 60%, the delay of 1.5 s, and the candidate's rank |
| The committee is replaced | 3.3 | 6.6 to 8.1 | Two calls |
| The first visit starts | 3.6 | 8.6 to 11.3 | An election, a round and a checkpoint |
| The first update is proposed | 8.2 | 15.3 to 16.0 | A reservation, and the visit |
| It is saved | 9.1 | 15.8 to 16.9 | A round |

The sites that come next on the route are those whose charged visits the reboot has lost. Each needs a witnessed reservation of that charge before it may charge again, which takes a batch, a record and a round.
That rule protects the budget, and stays.

## Changes

| Change | Gain by itself |
|---|---|
| [Only the drawn sites evaluate](bugs/every-site-evaluated-after-a-reboot.md), and not during the first 15 s | 12 of 40 simulated sites evaluate instead of all |
| An acceptor ranks itself among the sites that were durable in the first half of its delay | Simulated, 60 sites, six seeds: the promises are requested after 2.7 s on average instead of 3.1, and after 3.1 s at worst instead of 4.0 |
| A round that covers only a reservation's record is followed after a quarter of the interval | Not timed alone. The same runs, which have both changes and the intervals of 600 sites, saved after 7.7 s on average instead of 8.4, which leaves 0.3 s for it. One seed was worse, with 9.2 against 8.0 |

On 600 real nodes and 32 idle cores, alternately, without a violation. `c669136e` has the first change, and other work of this release, so the difference is not that change's alone:

| | `cd6ee57b` | `c669136e` |
|---|---|---|
| **First save, s** | **27.1, 30.2, 25.1** | **15.8, 16.8, 16.9** |
| Sites that evaluated | 245, 293, 331 | 58, 51, 71 |
| Saves within 30 s | 8, 0, 3 | 32, 22, 31 |
| Fetch timeouts | 6, 17, 2 | 3, 2, 2 |

More than 48 still evaluate, because an abstention, a failure or a trainer that becomes ready adds one. Which of those it was was not examined.

### Not kept, or not built

- **A pre-vote during the delay,** when four acceptors run under new voter ids. It was written, and dropped without a run. A call takes only 0.3 s, and one that comes too early could find members without a view of a majority, and is then repeated after 3 s.
- **No delay in that case** would gain 1.5 s. Fewer members would answer, and each answer beyond the quorum tolerates one more unnoticed disk image.
- **Rejoining without a read round** at the sites that have just promised the replacement. Those rounds are 30% of the frames until the first save, but their removal needs a new argument for the rule of rejoining.

In a profile of the simulated reboot, advertisements and the views that follow from them took 40% of the engines' time: each site merged 6,000, of which 1,800 were new.

## The start of one node

**A wrong guess:** the checksums of the ledger were to explain restarts of 80 to 105 s on slow disks. They take 7 µs a row. But SQLite's integrity check [read the file backwards](bugs/start-read-the-ledger-backwards.md).
Opening a state directory with 500,000 rows (680 MB) that is not in the page cache, alternately, on a shared machine with a virtual disk:

| | `cd6ee57b` | With a sequential read first |
|---|---|---|
| Seconds | 28.9, 38.6, 30.9 | 5.5, 5.3, 4.0 |
| Read operations of the disk, for all processes | 167,858, 167,263, 167,221 | 190, 530, 196 |

The run with the 50 restarts was not repeated, so the share of this cause there is unknown. A traced start also made 24 calls of fsync before the node could vote, four of them in its runtime directory.
Their order is what detects a restore, and was left alone.

What remains is 9 s of CPU time for the default retention of 600 sites, 1.2 million rows. Verifying old rows after the start would remove it, but the manual promises that a start verifies every row.
