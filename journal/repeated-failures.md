# A failure that repeats stops costing budget

## Problem

A step is charged during its passes, so that the fsync and the quorum's round trip add nothing to the visit. A step that then ran out of memory stayed charged, and the
restarted worker repeated it: three tries cost 3% of a lifetime's budget. The backoff of failed visits ends after 10 minutes, and with the process.

## Options

| Option | Why not |
|---|---|
| Refund a failed step | Every copy of the budget merges by taking the maximum. A refund would break that |
| Always charge after the passes | It puts the fsync and the round trip into every healthy visit |
| After a failure, rehearse the step on padding | It doubles the next visit's work, and covers only what padding triggers too |
| **After a failure, charge once the update is complete** | Chosen. It needs no diagnosis, and covers memory, hangs, crashes and refused updates alike |

A small file beside the budget marks a visit as unfinished before it starts, so a killed process counts too. With a deferred charge, no delta is streamed, and the update leaves the
worker only after the charge is durable. A failed visit then shows only that it failed. The charge never covered that fact: the fixed shapes are what keep it independent of the sample.

## Updates that are paid for and never committed

A node that crashes in every handoff, or whose diff never arrives, has released its update, so the charge must stay. The same file counts charged visits at one data position, which
only a commit advances. Three are immediate, because elections and manifests discard an update now and then. Further ones wait for 10 s times a power of 6.

A factor of 2 would allow 24 visits in a year. The factor of 6 allows 8 in the first day and 12 in a year. A cap on the delay makes the cost linear again, so at first there was none.
A site whose fault was repaired then [stayed out for months](bugs/uncommitted-visits-stopped-a-site-for-months.md), and the delay now ends at 6 hours.
The tries at that interval are [probes, which cost nothing](bugs/retries-spent-a-whole-budget.md).

The file is not synced. A power loss can forget one visit.
