# Accuracy applied `min_new_tokens` only to a conversation's first answer

- **Found by:** an independent test of the clients.
- **Symptom:** `parallax evaluate` reported 100% although the node could not serve the short second answer.
  `begin_suppress_tokens` had the same error.
- **Cause:** A row can have several answers, but its logits processors had the prompt length of the first.
- **Fix:** Each column uses the prompt length of its own answer.
- **Failed attempts:** None.
- **Cost:** For a model with penalties or bans, the processors are created for each token, so that a local evaluation's
  time does not show the number of answers. That time was not measured.
- **Test:** `test_bans_apply_to_each_answer_of_a_conversation` in `tests/evaluation/test_answer_matching.py`.
