# No node could write its state with SQLite 3.34

**Found by** an independent test of deployments.

**Symptom.** With the SQLite of RHEL 9 and Debian 11, every write failed, and `doctor` exited with 0.

**Cause.** `ON CONFLICT DO UPDATE` without a conflict target needs 3.35.

**Fix.** The statement names its target. Creating a state directory now runs it, so `site init` would
fail first. There is no cost.

**Test.** `tests/storage/test_sqlite_syntax.py` searches every string of the source for newer syntax.
