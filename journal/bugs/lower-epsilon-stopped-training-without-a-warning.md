# A lower `epsilon` stopped all training without a warning

**Found by** an independent test of the fixes. Lowering `epsilon` from 8 to 6.5 turned a spent share of 24% into 161%, and the walk paused.

**Cause.** The figure follows the documented rule, and Opacus's accountant gives the same. The filter's order rises from 4 to 5, where
steps with little noise cost about six times as much: the share is already 122% at `epsilon` 7.5. `set` warned only of higher limits.

**Fix.** `set` warns of a lower `epsilon` or `delta`, before the push. The accounting is unchanged. It is conservative: at order 4 the
same releases would take 43% of the lower limit.

**Cost.** The authority does not know the spending, so it also warns if nothing is spent.

**Test.** `test_lower_privacy_limit_warns_that_training_can_stop` in `tests/admin/test_consortium_commands.py`.
