# Clipped gains held a better import

An independent test of versions imported an adapter that gained about 4.5 on 60% of private notes and lost about 2.5 on the others.
It was 1.57 better than the base model, and was held as 0.29 worse.

To save budget, a patient's change was clipped to the range from -1 to 5, which can reverse the sign of the mean.

**Fix.** Every site now clips to at least 5 in both directions. [A second, narrow estimate](narrow-clip-hid-damage.md) keeps small
consortia publishing. A modelled version with that mix of changes is published at its first check, from 3 sites of 100 patients to 600 sites.

**Failed attempts.** Widening the range only for imports and after a failed check left small sites with the wrong sign. Comparing with the
baseline's recorded loss was rejected, because easier notes would then let damage pass.

**Cost.** A report on a sample costs up to 2.8 times as much, within the same caps.

Test: `test_large_gains_outweigh_smaller_rises` in `tests/evaluation/test_private_release.py`.
