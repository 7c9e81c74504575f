# A restored site could pass epsilon while members were absent

**Found.** An audit of the budget's backup; it had been documented as a limit.

**Cause.** A site released as soon as it had caught up with one neighbor. Totals were compared across
processes, so new releases could offset lost ones. A cost followed its proposal in a second message.

**Fix.** A site with evidence of a restore waits for an answer from every member, and after a recovery
for a declaration. The budget files keep that state over restarts. A reboot can hide a disk image, so the
site reserves one visit and one report until each member has been reachable. Waiting after every reboot was
rejected: among 600 members one is always down. A proposal now carries its cost. `docs/privacy.md` had the
operator declare before the restore, which overwrote the declaration; it now says after.

**Cost.** One absent member keeps a restored site from training until it returns or is removed, or the
operator declares. Every recovery counts as lossy here. A proposal grows by about 400 bytes. An image
that hides more than one visit and report, all known to absent members only, can still pass the limit.

**Test.** `tests/node/test_budget_backup.py` and `tests/node/test_budget_histories.py`.
