# A recovery ignored an intact site that was far ahead

**Found by** an independent test of the fixes to recovery and forks.

**Symptom.** Four of five sites were restored from backups more than eight elections old, whose ledger rows
the fifth had expired. `recover` at a restored site resumed from step 6. The fifth, connected and at
step 75, was not mentioned, and then deleted its weights.

**Cause.** A survey drops a reply whose certificate the site may not adopt, and the planner treated
that site as absent.

**Fix.** The survey remembers such replies. The planner refuses, and names the site that can plan.
A lossy plan also names every reachable site that did not answer, such as one that cannot store the fence.

**Rejected.** Using the site's weights on the planner's own ledger. That would delete the intact ledger, and could mix two histories.

**Cost.** The operator repeats the command at another node.

**Tests.** `tests/engine/test_recovery_survey.py`.
