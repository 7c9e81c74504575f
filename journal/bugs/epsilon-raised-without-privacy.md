# Raising epsilon while privacy was off counted as no weakening

**Found by** an independent test of privacy. `set` gave no warning, and a rebuilt site trained at an epsilon that it had declined.

**Cause.** The comparison ignored `epsilon` and `delta` while privacy stayed off, but a site takes its limits from them.

**Fix.** They are compared in that case too.

**Cost.** A site that first starts after such a change sets its limits in `node.toml`.

**Tests.** `test_limit_that_is_raised_while_privacy_is_off_is_a_weakening`.
