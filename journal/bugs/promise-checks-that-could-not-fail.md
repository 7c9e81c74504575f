# Parts of the promise check could not fail

**Found by** a review of the promise check's history.

**How it showed, and the fix.** Each allowance had been made wider than its reason.

| Before | Now |
|---|---|
| The damage fault gave up after 25 s | It starts on a trained model, and a version must be held |
| An export could be 0.6 worse than the best, and any recovery reset the best | The manifest's limit of 0.2, plus two standard errors. Only a recovery with a possible loss resets it |
| Any exit after a state directory error passed | Only that of a starting process on a disk that the run has filled |
| A faulted site was exempt from the visit bound for its whole episode | Until its status shows working links, disk and trainer |
| A refund of held-out reports passed | Neither share may fall, except in the episode of a restore |
| A recovery that warned could resume from any weights | From the newest saved ones that were intact on an answering site's disk at any start since its restore |
| A partition exempted all sites from the visit bound, which ignored skips and counted removed sites | Only its smaller side. The bound counts turns and members, and a penalty ends after its rounds |
| A recovery could undo a rollback, miscount updates or vouch for its own version, and abandoned publications were not checked | Each is compared with the abandoned records |
| A missing pause after severe damage passed | No update may follow |
| A committee could have any size | Seven, or all members |

`restore_all_sites` restores file backups twice, so that the second restore predates a recovery. The ledger is now
rebuilt from the rows of all disks, including destroyed ones, so abandoned records are replayed and checked too.

**Test.** `tests/testbed/test_promise_checks.py` gives the checks a true record and altered ones.

`benchmarks/faults/fork_check.py` stopped forking once a blackout waited for every member. It now restores images from
before the first start, and its checks are unchanged.
