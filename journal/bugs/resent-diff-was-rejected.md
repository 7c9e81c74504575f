# An intact diff is rejected after a resend (open)

**Found by** an independent test of the core, which saw `diff_rejected` without any corruption. The cause below was found by reading, and not confirmed on those nodes.

**Cause.** The size of a chunk depends on the path. A recipient collects chunks by sender and diff, so the start of an interrupted transfer can be joined with the rest of a later one.
The result fails its hash, and the diff is requested or sent again. That costs time and a misleading event, and no wrong diff is used.

**Fix, not made.** Starting a new assembly when the count of chunks changes would cover most cases. Two splits with equal counts need an offset in each chunk.

**Test.** `tests/engine/test_resent_diffs.py`, an expected failure.
