# A seeded answer changed when others queried

**Found by** an independent test of clients. In bfloat16, a pinned and seeded answer differed at tokens
up to 4 nats apart.

**Cause.** A shared batch rounds the logits differently. The draw is a position in the cumulative
distribution, so a small shift selects the neighboring token id, however unlikely that is.

**Fix.** A completion with a seed and a temperature above 0 gets a batch of its own. Gumbel noise per
token was considered: it makes changes rarer, but they still occur between tokens that are no near tie.

An independent test of the fix found that eight seeded choices filled their key's four batches, and delayed
its other queries by a minute. They now hold up only seeded samples that are as long. It also found other
text at a site with more threads, so a seeded prompt is read in chunks of a fixed size.

**Cost.** Such completions lose the throughput of batching, also among the choices of one request. Not measured.

**Test.** `tests/inference/test_generation.py::test_seeded_sample_does_not_depend_on_other_requests`.
