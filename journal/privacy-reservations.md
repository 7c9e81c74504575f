# Privacy reservations

## Problem

In 0.5.0 a result left a site once four acceptors had its cost, and a flood told everyone else. After a restore, any one
member could be the only one that knew of a release, so the site waited for all of them. With 600 members, one is always
down. The table also gained an entry with every reboot until all members had answered.

## The rule

A site releases nothing beyond a reservation that a majority has witnessed. A new process reads its reservation under a fresh
round and counts it as spent, unless its files show the use. A reservation is a total, not an increment, so one entry per site
suffices and counting it twice changes nothing. In the budget file it is a bound on earlier runs, which is what a declaration
already was; the two share their code.

## Where the table lives

Only the last option was built. The sizes are calculated.

| Option | Why not |
|---|---|
| All reservations in the token | About 400 bytes a site, so 240 kB in each proposal |
| One quantized share per site in the token | Still grows with the sites. A cost at one Rényi order bounds no higher order, so a restored site would be spent under a lower epsilon |
| Each record carries its author's reservation | A site that reports, or has not had a turn, writes no record. A gap in the ledger hides a reservation |
| A register of its own, written to and read from quorums | Needs its own rules for lost disks and changes of membership, without the model that the witness round has |
| **Batches beside the ledger; a record names the newest** | Chosen: 9 bytes a record for any number of sites |

One acceptor groups requests, at most once a second at 600 sites. A majority of the acceptors stores the batch, and then it goes to
all members on one tree, who store it with their next write. Each batch names its parent, so a table can prove that it is complete up to a
witnessed record. Safety then rests on the witness round alone. The spreading only affects availability: an incomplete table stops its site.

Entries are keyed by site id, so a new index loses nothing. They are ordered by the ledger position at the request. Ordering them by run id
would let a late request of a dead process, whose clock was ahead, replace a higher reservation.

No record vouches for the entries from before a lossy recovery or the upgrade. There the members merge their tables, and count who has
contributed with intact state.

## Reboots

A reboot can be a disk image, and the image cannot show how much of its reservation was used afterwards. Always holding 1% would cost
every site 12% a year in monthly patches. Four measures bound that:

- A stopping process writes that its run is closed, and releases nothing more. That stays true in every later image, so it needs no witness.
- A process that finds its machine continuous closes the run of its predecessor.
- A site reserves about 15 s before its turn, so a power loss of 600 sites finds at most 16 with an unused part. Only walks whose route lasts under 6 s reserve everywhere.
- After forfeiting 2% plus 3% of its spending, a site reserves only what it has charged.

## Measurements

`benchmarks/handoff/simulate_private_rate.py`, simulated, from step 0, one run each. The share of the ceiling:

| Walk | Without privacy | With reservations | Waits |
|---|---|---|---|
| 600 sites, 0.5 s visits, 60 s | 95.0% | 94.2% | 0.76 s at the first visit |
| 20 sites, 0.1 s visits, 30 s | 86.3% | 83.7% | 0.58 s at the first visit |
| The same at depth 8 | 389% | 311% | 139 yields instead of 35 |

The last row is the price of the 1% limit. An early visit costs about 1%, so a site has one per witness round.

The next visit's cost is known at the filter's order, and forecast at the other 16 from the last three charges. Over 210 visits with surveys, at 300 to
2,000,000 units, no forecast was too low even without a margin; it is now 10%. Before the first charge there is nothing to go by, so that reservation bounds
no higher order. A site replaces it by an exact one once it leaves the route. Otherwise a power loss in the first round would have tied every
site to one order: in a test, 26% spent read as 100% under a lower epsilon.

## What failed

- **A holder cannot wait for a record.** Its own reservation, and any report during a long visit or a pause, need one. The holder now proposes a record
  that changes only the batch, and continues its turn on it.
- **Those records hid a stall.** Each repeated request made a batch and a record, which restarted the acceptors' timeouts. A site now repeats only the missing step, a
  holder adds one such record per commit, and it resigns if commits stall.
- **The collector was the lowest trainable site.** During a start the views differ, so many sites collected: 37,412 announcement frames at 200 sites. With an acceptor, and
  no request before the first round, it is 1,592.
- **An update waited for a report's reservation,** because the check covered both splits. With slow disks that gave 7 saves in 110 s, against 11 with a check per split.
- **A stall drained the budget.** With lookahead, the holder dropped its waiting result and charged another: 11 visits in 60 s. A visit now waits until the one before it is reserved.
- **Only complete tables answered,** so tables with different parts of a line never completed each other. Abandoned batches could also push a named one out of the 64 that a table remembers.
  A collector now extends only a batch for which its own table is complete, so each new batch has a complete table.
- **After a lossy recovery, an intact majority sufficed once all had answered.** Two majorities can share one disk. In a random schedule of seven sites, three unnoticed images and one visible
  restore left a site with 0.12 recorded and 0.23 released. It now always takes the quorum of a replacement.
- **The first property test missed three of four planted bugs.** Charges that never left the site hid the refunds. It now compares with the charges at the last release; a unit test covers the ordering.

## Given up

0.5.0 kept one filter for each total that 0.4.0 had announced under another epsilon. The migration makes them one bound, so that the rule knows no old format. It is safe,
but reads 84.5% for a true 44.8%, where 0.5.0 read 64.5% or the exact value.
