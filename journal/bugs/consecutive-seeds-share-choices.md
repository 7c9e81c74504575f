# Consecutive seeds gave the same samples

- **Found by:** an independent reading of the API.
- **Symptom:** Ten requests with `n` = 8 and the seeds 0 to 9 held only 17 independent samples, not 80.
- **Cause:** Choice i used the seed plus i.
- **Fix:** The choices' seeds are a large constant apart.
- **Cost:** Choices after the first differ from those that release 0.4.0 gave for the same seed. To get choice i of
  seed s again, request the seed s + i with `n` = 1.
- **Test:** `test_consecutive_seeds_share_no_choice` in `tests/serving/test_completions.py`.
