# A backup without a marker counted as the original

**Found by** independent tests of backups and of upgrades.

**Symptom.** Four of five sites restored a copy of `state/` from before their first start, or from
release 0.2.0. None logged `restore_detected`; 52 saves were dropped without a pause, and the ledger forked.

**Cause.** The fingerprint of the marker files was stored at a node's first write, and a database
without one counted as an original.

**Fix.** The fingerprint is stored when the database is created. A directory of an earlier release
that has none must prove itself by file times. A tool that keeps times leaves files modified before
their creation. One that does not leaves a count file written within moments of its creation. For an
enrolment of an earlier release, the count file must have been created while the database was being
written, which no sequential copy does. The [last-run files](left-state-directory.md) add a second check.

**Cost.** An acceptor that copies `state/` elsewhere before the consortium's first start now causes a
`parallax recover`. So can an unmarked directory on a file system without creation times, or an earlier
release's enrolment that finished within one tick of the kernel's clock. `multihost run` declares its
copies of never-started sites originals.

**Tests.** `test_copies_of_a_directory_without_a_run_are_restores`, `test_extracted_backup_counts_as_a_restore`.
