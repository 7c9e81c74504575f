# After a restore, `push` advised canceling a finished rollback

**Found by** an independent test under load. All sites were restored to before a rollback's target was published.
`push` advised `rollback --cancel`, after which `recover` served the rolled-back version.

**Cause.** The advice assumed a wrong target. Without the order, a recovery cannot know of the rollback.

**Fix.** The message says to run `recover` first after a restore. It has no cost.

**Test.** `tests/admin/test_rollback_target.py`.
