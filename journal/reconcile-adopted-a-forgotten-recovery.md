# `reconcile` deleted the kept copy's history

**Found by** an independent test of recovery. The authority and four sites were restored to before two recoveries, recovered once and
trained on. When the fifth site returned, `reconcile` and `push` made all sites adopt its stale generation 2 and delete their weights.

**Cause.** The merge fenced the walk only if both copies had started the same generation number.

**Fix.** It fences whenever both copies have recovered since their common manifest. Fenced sites delete nothing, and `recover` then
chooses the newest weights.

**Cost.** One more `recover` in that case.

**Open.** A second test showed that sites still adopt the higher generation's record at the push. If that recovery is also the later
one, `recover` keeps its history and reports no loss. Otherwise the weights are right, and the versions of both are listed. `reconcile`
warns of this. A fix needs a recovery record that names the abandoned generations, and has not been tried
(`test_history_of_the_copy_with_fewer_recoveries_is_kept`).

**Test.** `test_unrelated_recoveries_of_different_generations_are_fenced` in `tests/admin/test_reconciliation.py`.
