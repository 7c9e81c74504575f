# The ledger could lack a row after the loss of the log

**Found by** the design of the backups, which had listed it as a limit.

**Symptom.** If all log disks were lost, the ledger could have a gap before a saved update: at a pass between two log sites, or at the end of a term.

**Cause.** The coordinator sent such a row to one site, once, and nothing waited for it.

**Fix.** The witness round carries these rows, and each member stores them in the write that precedes its reply. A coordinator that has itself missed the record cannot send it,
and records beyond the witnessed one are not covered.

**Cost.** About 1 kB on each link of the round's tree, for one record in five among 17 members and one in 5,000 among 600. Members of release 0.6.0 ignore the field.

**Tests.** `test_rows_of_passes_and_ends_of_terms_survive_the_log` in `tests/engine/test_loss_bound.py`.
