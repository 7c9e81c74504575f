# Long prompts that filled the cache delayed another key

- **Found by:** a review of the fix for [long completions](long-completions-fill-cache.md), then a test.
- **Symptom:** A request of over 512 tokens got no time until other keys' prompts were read.
- **Cause:** Only batches that were decoding could be suspended.
- **Fix:** For a key without a batch, a batch is also suspended while it reads its prompts, but only
  once, so that it finishes. Log-probabilities of its prompts are not recorded twice.
- **Cost:** A part of a prompt is read twice. Further keys wait in order behind the suspended batch.
- **Test:** `test_batches_that_read_their_prompts_do_not_exclude_another_client` and
  `test_cache_released_within_the_prompt_scores_each_token_once` in `tests/inference/test_scheduler.py`.
