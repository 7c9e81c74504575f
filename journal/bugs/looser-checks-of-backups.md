# The checks of backups had become looser than in 0.6.0

**Found by** a review of the changed tests.

| Check | What it had lost | Now |
|---|---|---|
| `models/diff_backups.pml` | Late and stale receipts | A round may use any receipt that was ever sent, also by a process whose end it has noticed. Two mutants count those |
| | Any loss suspended the assertion, and no repair had to end | Only the loss of a counted disk does, and the counted disks alone must rebuild the weights. From every state, the repair must end that. Four mutants break it |
| | A bound on the number of files | None |
| The new learner | The assertion that a snapshot replaces its backups | One test asserts a new copy of each diff, and another the snapshot where the log lacks the diffs |
| Two rotations | Requests for weights were restored before the wipe | They stay blocked. Without snapshots they pass only after the replacement has kept every save, since its first round needs one |
| Lost receipts | No save was required | Saves are required when all receipts of diffs are lost, two thirds of all, or the first of each step |
| The rejoin of ten members | Its success | The trace continues through a complete round |

**Not restored.** In 0.6.0 a receiver saved although *every* receipt was lost. That was the [bug](save-without-a-backup.md): no round may count a backup of which it knows nothing.

**One change of the system.** While writing these tests we saw that a lost receipt of complete weights cost a timeout and a further download. Such a receipt is now repeated up to four times, until its step is witnessed
(`test_lost_receipt_costs_no_further_snapshot`).

**A test that raced.** `test_lost_diff_costs_no_update_before_the_last_snapshot` cut the power 40 saves after the 256th, which could be in the round that starts the download. It now cuts it at the next round.

**Repairs under the default design.** A later review found that `tests/engine/test_backup_repairs.py` ran only with `diffs`. Its cases now run with `snapshots` too, where they apply. None of the four that had failed there showed a hole:

- A diff that took long to store was deleted once the same disk had a later witnessed snapshot, as it should be. The test now drops the snapshots that are pushed to that site.
- In a paused walk, two disks had the last weights, so the two cases found no sole backup. A new test loses both. It fails if the coordinator requests neither snapshots nor backups.
- The test of requests that go beyond the nearest sites needs a `WeightsBackupRequest`, and none is sent while snapshots arrive. It runs only with `diffs`.

The model is again searched with two sites, two records and a replacement, but without a lost disk. With one, the search had not ended after two minutes.
