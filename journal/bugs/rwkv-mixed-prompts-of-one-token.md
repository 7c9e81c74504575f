# RWKV mixed batched prompts of one token

- **Found by:** an independent comparison of batched and plain reads of many architectures.
- **Symptom:** On a node of release 0.4.0, four prompts of one token each, in one request or from four keys, got other
  log-probabilities than alone. The greedy text could differ too. A start token counts, so most text prompts were safe.
- **Cause:** With a cache and one column, the RWKV of transformers broadcasts its state across rows. `SequenceBatch`
  requested a cache even if it could not pass it back to the model.
- **Fix:** It requests a cache only if the model's `forward` has the parameter under which it is passed.
- **Failed attempts:** None. In the same comparison, MiniMax raised an error when a row left a batch, because its
  cache does not reorder the linear attention state. `consortium init` runs such a batch and refuses the model, as in
  0.4.0, so no node serves it.
- **Cost:** None; the cache was never used.
- **Test:** `test_greedy_answer_does_not_depend_on_the_batch` in `tests/inference/test_generation.py`.
