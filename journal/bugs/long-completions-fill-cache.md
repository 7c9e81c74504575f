# Long completions left another key no inference time

- **Found by:** an independent test of the API.
- **Symptom:** Beside six keys with 8 completions of 2,048 tokens each, a 4-token query timed out.
- **Cause:** A key's first row could take all free cache tokens, and a batch held its tokens until
  it ended.
- **Fix:** 2,048 tokens are reserved for short queries. A longer request that does not fit joins a
  queue, for whose first entry running batches are suspended. A suspended batch frees its cache,
  joins the queue, and computes the cache again. To avoid thrashing, it must first have decoded for
  as long as its cache took to compute. A seeded sample repeats its original steps, so its answer is
  bit-identical. Overcommitting was rejected: the cache is bounded by GPU memory.
- **Cost:** While the cache is oversubscribed, up to half of the time goes to recomputation, and
  streams pause. Batches that are still reading their prompts needed [another fix](long-prompts-fill-cache.md).
- **Test:** `test_full_cache_does_not_exclude_another_client` and the two after it in
  `tests/inference/test_scheduler.py`.
