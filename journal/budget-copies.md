# A lost budget file

[Reservations](privacy-reservations.md) have replaced the flood, the quorum and the waits described here.

## Problem

0.3.0 rebuilt a lost file by replaying the current plan over the token's count of committed steps.
An audit changed `planned_visit_count` from 100 to 1,000 and deleted the file: 98% spent came back as
52%, for a lifetime epsilon of 9.6. Held-out reports were refunded by any restore that lost no step,
and were all charged by any that did, which silenced the site for good.

## Options

All but the last two were rejected on paper.

| Option | Why not |
|---|---|
| Replay the most generous plan of all manifests | It bounds committed steps only. Updates that were sent and never committed, and surveys, have no bound. A wiped site may also lack old manifests |
| Carry each site's spent share in the token | The same gap after the last commit. A share at one Rényi order says nothing about a higher one |
| Reserve spending in the token before it is used | It is rigorous only if a site can commit a reservation without training, which needs a new kind of record. A site with many failed visits would stall |
| Limit spending by the clock, and charge all downtime | A week of maintenance would cost a week of reports |
| **Copies of the file, merged by their greatest counters** | Chosen. Any one current copy restores everything exactly, whatever the plan was |
| **Stop, and let the operator declare a share** | Chosen for the loss of every copy |

The copy in the state directory covers a deleted file. The one in memory covers a restore of both by
file copy. A disk image with a reboot needs a copy on another machine, or the other sites.

A declared share is stored with its Rényi order. Storing it as an equivalent Gaussian release was the
first idea, and is wrong: a sampled step with little noise that costs 17% at epsilon 8 costs 961% at
epsilon 4, far more than that Gaussian would.

## A restore of the whole machine

If every copy went back together, and the site had committed no step since the backup, nothing showed
the reports and uncommitted updates in between. The manual asked for a declaration after every such
restore, so the defaults leaked. A disk image with a reboot is indistinguishable from a power loss on
the machine itself, so the evidence must come from other sites.

| Option | Assessment |
|---|---|
| Charge every reboot the most that one report and one step can cost | A report costs up to a sixth of what is left, and a second restore refunds the charge too |
| Count reports in the token | It misses reports that reached members but no verdict, and uncommitted updates |
| Reserve budget ahead at other sites | A restore to a backup within one reservation looks like a reboot, so each release needs its own evidence anyway |
| Copy the file to the neighbors, with read and write quorums | A site with two links would stop whenever one is down. Restoring a site with its neighbors loses it |
| Put the cost into the link-state advertisement | Each visit would flood at once and invalidate every site's routes, and advertisements are not stored |
| **Every site stores every site's total** | Chosen |

A release leaves only over a link, and links keep the order of control messages. So sending the total
first means that whoever sees a release has been sent its cost, with no acknowledgement on the
handoff's path. The node polls the budget file during a visit, so the total usually leaves while the
passes still run. Other sites pass changes on just before a status or an advertisement. That batches
them, and makes "caught up" imply "has the table", so a start waits for nothing new.

A single total per site, merged by its maximum, was the first design. A restored site that spends
again before it hears of an older release would then absorb that release. Each process therefore has
its own counter, and the total is their sum. With three such processes at each of 600 sites, the table
has 112 kB, and a site that receives it over a new link needs 4 ms to compare it.

The totals are stored per Rényi order. Declaring each order's missing cost by itself counted a site
twice after `epsilon` was raised, because a higher order's declaration also holds at lower ones.

Five real nodes confirmed it. One was restored three times from the same image, with a reboot, after a
report and several steps. Each time it came back with its held-out share of 3.78% and at least its
training share, and two plain reboots changed nothing.

The stop for missing steps stays, for files that were lost before anything was announced. What remains
is the loss of the newest state at the site and at every member that heard of a release, and a site
that spends its last share before the only member that knows has returned.

## Mistakes

- Steps without privacy also advance the token's count. They were first excused by a flag, which a
  backup kept: restoring it excused private steps too. The file now records their position.
- A copy's missing directory was created. That turns an unmounted share into a local copy.
- Costs were summed in the order of a dictionary, so a rebuilt file differed in its last digit.
