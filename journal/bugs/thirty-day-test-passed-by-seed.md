# The 30-day test passed by its seeds

**Found** by an independent review of the evaluation tests. The test requires a recent version after 30 days in 90% of the runs, and had 20 seeds.
For seven sites with examples the true rate was about 90%, and for plain text 93%.

**Cause.** The modelled walk stays just within the limit of its best version, so publication depends on the precision and the number of late measurements.

**Fix.** Cheap measurements wait up to 1.6 times as long, which leaves more budget. The change has more of a report's weight. A site changes to its training
patients above 1.1 times the intended noise instead of 1.5, and takes a larger sample of examples whenever that is cheaper. On seeds that the test does
not use, the rates are 94% or more. The test has 100 to 500 seeds, the same limit of 90%, and 97% instead of 95% for the last version.

**Failed attempt.** Measuring again soon after an undecided check reached 94%, but spent 8% of the training budget against a limit of 6%.

**Cost.** Fewer measured versions, up to twice the scoring time for examples, and 5.6% instead of 5% of the training budget of such sites in 30 days.

**Test:** `test_after_thirty_days_budget_is_left_and_slow_damage_is_not_served`.
