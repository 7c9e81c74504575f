# Checking release 0.7.0

Three independent tests, by models that wrote none of the product, ran unchanged nodes as separate processes on one shared machine, with the tiny model.
The third repeated four runs of the others on the frozen engine, and tried the last fixes. Their scripts are not in the repository.

**No run showed a lost save, a fork, a stale or wrong answer, or a refunded budget.** Four runs ended in a failure that the test had caused; they are listed below.
The engine changed once more, in `99b75228`. Only the last three rows of [the last fixes](#the-last-fixes) ran with that change.

## Record and check

Clients read, stream, pin and export while nodes are killed, suspended, partitioned, throttled, wiped, restored or given full disks and wrong clocks, and an operator changes the consortium.
A recorder keeps every answer, log line, ledger row and list of weight files. The checker takes only the diff decoder, BLAKE3 and the base model from the product.
A seed fixes the kinds of fault, but not their targets. Except under "defaults", rows are short and a version is staged every 4 s.

| Run | Members | Seed | Commit | Faults | Saves | Answers | Checks | Violations |
|---|--:|--:|---|--:|--:|--:|--:|--:|
| Defaults, repeated | 12 | 4107 | `a08c87bb` | 20 | 297 | 1,662 | 36,387 | 0 |
| Defaults, repeated | 20 | 4109 | `5c8bb9bc` | 13 | 170 | 1,494 | 39,598 | 0 |
| Depth 0, repeated | 9 | 4104 | `5c8bb9bc` | 24 | 1,137 | 2,205 | 51,861 | 0 |
| Defaults | 12 | 4107 | `65edad75` | 18 | 265 | 1,574 | 34,644 | 0 |
| Defaults | 20 | 4109 | `8f5ea7fb` | 13 | 151 | 1,512 | 39,183 | 0 |
| Depth 0 | 9 | 4104 | `65edad75` | 23 | 1,050 | 2,148 | 48,837 | 0 |
| All faults and orders | 22 | 4102 | `65edad75` | 27 | 1,183 | 2,315 | 90,095 | 0 |
| Loss of all log disks | 18 | 4106 | `65edad75` | 19 | 1,486 | 1,648 | 79,329 | 0 |
| Changes of membership | 17 | 4105 | `8f5ea7fb` | 30 | 1,368 | 1,540 | 68,406 | 0 |
| Acceptors out for longer than a lease | 20 | 4108 | `8f5ea7fb` | 5 | 1,089 | 1,604 | 52,453 | 0 |
| Spent budgets and new cohorts | 6 | 4103 | `65edad75` | 19 | 445 | 2,879 | 41,631 | 1 |

The last run **failed** because its walk did not resume: the scripted operator had omitted `site confirm-patients` after a declaration. It was not repeated. A first trial of the recorder was stopped, and not checked.

The checker was corrected after four false alarms, and the table has the corrected results for the same records. It had blamed the product for a diff that the test had damaged and for a row that the recorder had skipped,
counted the cost of `start-run` as a forfeit, and demanded a best version before any was measured. The repeated runs needed no correction.
Of 26 planted errors it caught 25 in one record, missing an update without a charge, and all 26 in another.

A separate trial found that [a kill ended a new pin](bugs/kill-ended-a-new-pin.md).

## Upgrades and the operator's procedures

A second harness enrols 22 private members with 0.6.0, keeps one acceptor down, upgrades ten sites and sets depth 20. It then injects a killed and a suspended holder, a partition, four killed acceptors,
a wipe, a downgrade, a reboot of all and `recover --force`. After the rest of the rollout it compares saves, reads, ledgers and budgets, and runs `audit` at every site.

| Run | Commit | Saves | Result |
|---|---|--:|---|
| Upgrade, repeated | `66739572` | 1,409 | Passed at the first try, with 4,039 answers. Saves paused for at most 16 s, when all sites rebooted |
| Upgrade, without `recover` | `65edad75` | 2,043 | **Failed.** The checker read a ledger that still lacked 14 of its newest 27 rows. It now waits up to 30 s for them |
| Upgrade, and the loss of all log disks | `8f5ea7fb` | 1,415 | **Failed.** With eight sites wiped and one absent, 13 had their state and 14 are needed. The walk paused as documented for 287 s, and lost no save. The default run now omits this fault |
| Random procedures | `65edad75` | 1,079 | **Failed.** The harness could not delete a state directory and left that site down, which `doctor` reported. It had also discarded the charges that it then missed, and now skips that count after a restore of all sites |
| Random procedures, with absent sites | `65edad75` | 1,290 | Passed |
| Ledgers of 500,000 rows | `65edad75` | | Passed |
| Shared notes, a new enrolment and a lost CA | `8f5ea7fb` | | Passed |
| Restores and imports with spent budgets | `8f5ea7fb` | | Passed |

This test found that [renamed budget files lost their companions](bugs/renamed-budget-files-lost-their-companions.md).

## The last fixes

| Fix | Commit | Trial | Result |
|---|---|---|---|
| [Suspended node](bugs/suspended-node-killed-its-worker.md) | `5c8bb9bc` | 5 members and a deadline of 6 s. The node is stopped for 12 s, once alone and once with its worker | The worker survived both, and a node of `8f5ea7fb` killed it in both. A hung worker was killed after 7.5 s, or 12.1 s if its node was stopped for 5 s |
| [Renamed budget files](bugs/renamed-budget-files-lost-their-companions.md) | `99b75228` | Two consortia on one notes directory, with `budget.a` and `budget.b`, renamed three times | Each kept its spending, and neither used the other's companions. If only `budget.b` and its companions are renamed, the node ignored those and created new ones, which was fixed afterwards |
| [Missed token](bugs/missed-token-diff-was-deleted.md) | `99b75228` | 18 members at depth 6. Nine times, a site is cut off for 8 s just before its turn | Seven saved a missed update. Their disks could always rebuild its weights, so none depended on the fixed label |
| [Delayed vote](bugs/delayed-vote-outlived-its-committee.md) | `99b75228` | 10 members. 17 times, one acceptor cannot write while four others reboot | The committee was replaced each time. All 995 saves were kept, and the ledgers agree. The votes themselves were not observed |

## Promises

| State | Promises |
|---|---|
| Checked | One token and one history. No saved update is lost or applied twice, and each is on the promised disks. An export is the sum of the diffs, and answers equal those of stock PEFT. Reads never go back. Pins, retention, withdrawal, rollback and new runs. Bounded turns, outside a site's own faults and those of four or more sites. The walk resumes by itself. Budgets are charged and never refunded, and cohorts stay apart. No note text is in a log, a status or the state directory. A rolling upgrade and a downgrade |
| In part | Replacement of acceptors, unnoticed rollbacks (up to three), full disks, the limits on the depth, reservations, wasted visits, `recover`, manifests, certificates, `audit`, shared budgets and hung trainers |
| Not checked | The order of fsyncs: a power loss here is SIGKILL and a cleared runtime directory. Forks, lost weights, the conditions of a first start, link timeouts, verdicts on damaged models, slow sites, the bound on updates, constant-time private steps, pacing, consent, orders of a protocol level and alerts. The importer, real models, sign-on, the access log, serving engines, security and all figures at scale |
