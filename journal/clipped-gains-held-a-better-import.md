# Clipped gains held a better import

An independent test of versions imported an adapter that gained about 4.5 on 60% of private notes and lost about 2.5 on the others.
It was 1.57 better than the base model, and was held as 0.29 worse.

To save budget, a patient's change was clipped to the range from -1 to 5, which can reverse the sign of the mean. Gains now also count
up to 5 while the base model is the baseline, as after an import, and in the measurement after the first failed check. Such a report
costs up to 2.8 times as much, within the same caps. The adapter now measures -1.57.

A site that cannot afford both ends still widens the upper one first, so it can hold such a version. Comparing with the baseline's
recorded loss was rejected, because easier notes would then let damage pass.

Test: `test_large_gains_outweigh_smaller_rises_in_an_import_or_after_a_hold` in `tests/evaluation/test_private_release.py`.
