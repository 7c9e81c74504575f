# `reconcile` could not merge two recoveries

**Found by** an independent test of the operator's tools. The authority and most sites were restored from
before a recovery and recovered again. When the last site returned, all stopped, and `reconcile` failed.

**Cause.** Both copies had started the same generation with different records, and no manifest could
replace a recovery record without starting a later generation.

**Fix.** `reconcile` fences that generation, which may now replace the record. `parallax recover` then starts the next.

**Cost.** One more recovery.

**Test.** `tests/admin/test_reconciliation.py::test_two_recoveries_of_one_generation_are_fenced`.
