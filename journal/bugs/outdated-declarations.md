# A declaration outlived its epsilon or its files

**Found.** An independent test of the operator's tools. A declaration before the start used the epsilon of the
backup's manifest: 70% became 33%, or 47% became 115%. One that was in a backup also served a second restore, up to 157%.

**Cause.** The command stored a final cost at once, with nothing that tied it to a limit or to one restore.

**Fix.** A declaration is pending until the node has rejoined, and has the limit and the ctime of a marker file. The node
rejects it if either differs, or if it had seen it before a restore, and then asks for another. Converting the percentages
under the newest limit would be a guess: they can also be from before the change.

**Cost.** A second declaration in those cases, and after a `chown` or a backup by hard links while one is pending.

**Test.** The three `test_declaration_..._is_rejected` tests in `tests/node/test_budget_backup.py`.
