# The follower loaded a withdrawn version again, or left it loaded

**Found by** an independent test of the clients, with a mock of vLLM.

- A follower that restarted while its site was down, or with a refused key, loaded the version that it had unloaded as withdrawn.
- While `min-step.db` was damaged, a withdrawal in the site's list had no effect.

**Cause.** Each poll needed all three sources in a fixed order: a site for the genesis hash, then the user's store, then the lists. A failure of one skipped the rest,
and vLLM was then updated from an empty set of withdrawals.

**Fix.** Each source takes effect without the others. The follower's own state has the genesis hash, which is enough to read the store, and now also its withdrawn steps.

**Cost.** One optional field in the follower's state, which release 0.6.0 ignores.

**Tests.** The last three in `tests/serving/test_follower_sites.py`.
