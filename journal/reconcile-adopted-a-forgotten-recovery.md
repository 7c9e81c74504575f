# `reconcile` deleted the kept copy's history

**Found by** an independent test of recovery. The authority and four sites were restored to before two recoveries, recovered once and
trained on. When the fifth site returned, `reconcile` and `push` made all sites adopt its stale generation 2 and delete their weights.

**Cause.** The merge fenced the walk only if both copies had started the same generation number.

**Fix.** It fences whenever both copies have recovered since their common manifest. Fenced sites delete nothing, and `recover` then
chooses the newest weights.

**Cost.** One more `recover` in that case.

**Test.** `test_unrelated_recoveries_of_different_generations_are_fenced` in `tests/admin/test_reconciliation.py`.
