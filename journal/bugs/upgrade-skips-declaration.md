# Sites that 0.4.0 resumed from backups without `recover` exceeded epsilon

**Found by** an independent test of privacy. Under 0.4.0, three sites spent 82%, and were restored from backups of their enrolment. That release
resumed from step 0 by itself. After the upgrade, each spent its whole budget again, about 175% in total, without a warning.

**Cause.** `_verify_history` assumed a restore only after a recovery by an earlier release, so a missing recovery counted as proof of none.

**Failed attempt.** No evidence of this restore exists. The backups predate the first start, so they have no ledger row, announced cost or
charge, and the walk that follows is a first walk. A sentence in the upgrade steps enforced nothing.

**Fix.** Every site that ran an earlier release declares once. The evidence of that is its state directory, a charge of run 0, or a total
that the members have. A verified run ends the need, and so does a later run, declaration or generation that the members know.

- `doctor` applies the rule before the upgraded node's first start. It had reported only what the node had written.
- The message about missing steps precedes the advice to declare 0, which had hidden it.
- Declaring 0 at the upgrade waives no steps that the token shows later. Otherwise the new step would disable that check at every site.

**Cost.** Intact private sites neither train nor report until they declare 0, so a private walk makes no update before the first declaration.
A consortium that turns privacy on after the upgrade declares then. A site that loses its files after declaring 0 and before its next release
may declare again. The state directory has one more key. A declaration that is too low remains undetectable.

**Tests.** `tests/node/test_budget_after_legacy_recovery.py` and `test_declaration_is_due_before_the_first_start_after_an_upgrade`. The release tests
check that the declaration of 0 leaves each release's charges counted exactly once.
