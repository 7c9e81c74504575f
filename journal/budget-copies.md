# A lost budget file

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
file copy. Only a copy on another machine covers a disk image with a reboot, so that is a setting.

A declared share is stored with its Rényi order. Storing it as an equivalent Gaussian release was the
first idea, and is wrong: a sampled step with little noise that costs 17% at epsilon 8 costs 961% at
epsilon 4, far more than that Gaussian would.

## What remains

If every copy goes back together, and the site has committed no step since the backup, nothing at the
site or in the token shows the reports in between. Counting each site's reports in the token would
narrow that to uncommitted ones. Until then the manual asks for a declaration after every such restore.

## Mistakes

- Steps without privacy also advance the token's count. They were first excused by a flag, which a
  backup kept: restoring it excused private steps too. The file now records their position.
- A copy's missing directory was created. That turns an unmounted share into a local copy.
- Costs were summed in the order of a dictionary, so a rebuilt file differed in its last digit.
