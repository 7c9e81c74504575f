# `recover` reported a failure before the walk's first start

**Found by** an independent test of the fix for [early backups](backup-before-first-start.md).

**Symptom.** A site directory was copied before the first start. `recover` succeeded, but waited 300 s and exited with 1.

**Cause.** It waited for a commit. An unstarted walk makes none without trainers, and the copied site had to declare its spending first.

**Fix.** After a minute for trainers that are still loading, the command succeeds, prints the reason and names the declaration.

**Cost.** None.

**Tests.** `test_recovery_before_the_first_start_succeeds_without_trainers` in `tests/admin/test_recover_command.py`.

A later test of the operator's tools found that a started walk was reported as resumed with no word of the declarations that its
sites awaited. `recover` now names them: `test_lossy_recovery_with_privacy_names_the_declaration`.
