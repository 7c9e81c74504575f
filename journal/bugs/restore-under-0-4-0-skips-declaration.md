# A site that was restored under 0.4.0 was not asked to declare

**Found by** an independent test of the fixes. Under 0.4.0, all sites were restored from 93% spent to 20%, and recovered. After the upgrade
they spent the difference again, to about 150 to 170% in total, without a warning.

**Cause.** Release 0.4.0 refunded the releases, and cleared `has_lost_state` when the site rejoined. `_verify_history` therefore saw
charges and an intact state directory, as at a site that was never restored.

**Fix.** After a recovery by a release before 0.5.0, every site counts as restored until it declares. Its files and the members then
store the generation, so it declares once. Later recovery records keep that recovery's generation in `legacy_generation`, for a site that
returns only after them. `status` and `doctor` name this cause, unless a restore was detected.

**Failed attempt.** An upgrade step alone asked for the declaration, and nothing enforced it.

**Cost.** In such a consortium, intact private sites also stop at the upgrade until they declare 0. The recovery record and the budget
history each have one more field.

**Tests.** `tests/node/test_budget_after_legacy_recovery.py`.
