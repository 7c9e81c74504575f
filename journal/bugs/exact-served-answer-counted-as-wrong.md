# An exact served answer counted as wrong

- **Found by:** an independent test of the clients.
- **Symptom:** With `repetition_penalty` 1.1, `parallax evaluate` reported 0% while the node served the expected text.
- **Cause:** Accuracy compares token ids. The penalty lowers the prompt's tokens, so the model can end with another
  stop token, or write the same text in other tokens.
- **Fix:** Any stop token matches the expected one. Other tokens for the same text remain a known issue: scoring has
  logits only after the expected tokens, so it would have to generate, in a time that does not depend on the notes.
- **Failed attempts:** None. Generation was not tried. Without the penalty, wrong answers would count as exact again.
- **Cost:** Accuracies that were recorded earlier keep their values.
- **Test:** `test_any_stop_token_ends_an_exact_answer`, and the expected failure
  `test_other_tokens_with_the_expected_text_are_exact`, in `tests/evaluation/test_answer_matching.py`.
