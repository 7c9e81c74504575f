# Why acceptors change without a fault, and what a change costs

## Problem

Runs of 600 nodes had "membership records without a fault", with slots of 1 to 5 s, and ten of them after a reboot of all. [The](data-plane-at-scale.md) [journal](witness-rounds-at-scale.md) read them as replacements
of healthy acceptors, and as the cause of the slow slots.

## They replaced nobody

Both readings were wrong. In a running walk, a change of acceptors is a field of an ordinary update or pass. A `membership` record is what a holder proposes *to itself* when it has kept the token for a second
and a privacy reservation waits for a record (`HolderRole._name_reservation_batch`). It is the effect of a slow slot.

One run of `fleet-churn.json` at depth 256 on 600 real nodes (`d8e0f607`) had 22 such records after its start. In all of them the author was the receiver, and the token had been at that site for 1 to 16 s.
The benchmark's `ledger.jsonl` did not show the acceptors, which let the guess stand. It now has `next_acceptors`.

## Real replacements under a general load

These exist, and [follow the role of the coordinator](bugs/overloaded-coordinator-was-replaced.md). Simulated, 12 sites at depth 4, 50 s, sums over 12 seeds:

| Delay of each callback | Replacements: before, after | Saves: before, after |
|---|---|---|
| 10 ms | 30, 1 | 1,683, 1,742 |
| 12 ms | 31, 8 | 1,227, 1,251 |

One of the runs before the change ended early, with a violation of P5. So the gain is fewer downloads of complete weights, and no measurable rate.

- **Yielding without a fresh timeout failed** in two of five seeds. The site's queue drained within a second, but its log needed three more.
- **At 20 ms acceptors are still replaced,** as sites with repeated suspensions. Nearly every site then reports those. That was measured before suspensions, too, made a coordinator yield.
- Not built: counting a lag only while a minority has one. The lag is measured against the commits, so at most three acceptors ever have one.

## A planned rotation

Simulated without a cost of CPU time, 150 sites with the links of `create_scenario.py`, ten reads a second, four rotations in each run. Each cell has the mean and the worst, in seconds.

| | 16 MB, depth 48: first second | Next 4 s | From 10 s on | 84 MB, depth 16: first second | Next 4 s | From 10 s on |
|---|---|---|---|---|---|---|
| Slot | 0.027, 0.90 | 0.028, 0.73 | 0.026, 0.58 | 0.14, 1.0 | 0.27, 2.0 | 0.27, 2.5 |
| Record to `saved` | 1.01, 1.5 | 0.91, 1.6 | 0.96, 1.6 | 0.96, 1.4 | 0.83, 1.4 | 0.93, 1.5 |
| Quorum read | 0.092, 0.30 | 0.085, 0.12 | 0.085, 0.12 | 0.090, 0.15 | 0.085, 0.13 | 0.084, 1.0 |

The learner hides a rotation, so nothing was changed. What remains is the new learner's download, once a minute.

## Slow sites as acceptors

Every acceptor of those runs had an uplink of 1 Gb/s. Placement knows nothing of a machine's CPU or disk until the site reports a lag, suspensions or a slow disk, but a learner is named only while its log keeps up.
Sites with slow *visits* do become acceptors, two of seven here. An acceptor's work does not use the trainer, so that was left as it is.

## On separate machines

With default settings, 600 real nodes changed an acceptor six times in 390 s (`5068f39e`, one run), which is the planned rotation. 2,000 nodes did so seven times in 200 s (`2052525f`, one run), where three were planned.
No log names the cause of a change, so it is unknown whether those four sites were really slow.
