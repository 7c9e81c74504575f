# The reported accuracy ignored the model's repetition penalty

- **Found by:** an independent test of the clients.
- **Symptom:** With `repetition_penalty` 1.1 in `generation_config.json`, `parallax evaluate` reported 100% for an
  example that the node answered wrongly at temperature 0. A version's accuracy came from the same code.
- **Cause:** Scoring took the largest raw logit. Serving first applies the model's penalties and token bans.
- **Fix:** Scoring uses the logits processors of serving. A local evaluation applies them to every column, also of
  padding, so that its time does not depend on the notes. A version's evaluation without privacy stops at a row's
  first mismatch. A private one reports no accuracy, and no longer computes it. Losses are unchanged.
- **Failed attempts:** None.
- **Cost:** For a model with penalties or bans, one call per processor and token in a local evaluation; its time was
  not measured. Accuracies that were recorded earlier keep their values.
- **Test:** `tests/evaluation/test_answer_matching.py`.
