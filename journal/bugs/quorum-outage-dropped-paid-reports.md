# A quorum outage dropped paid reports

**Found** by an independent test of the privacy budget. If no quorum stored a report's cost within 60 s, the site dropped the report. An idle walk's last
version then stayed unpublished.

**Cause.** The drop counted as a failed evaluation, after which an idle walk did not retry.

**Fix.** An idle walk also retries after failures. The node keeps the paid report, and sends it once a quorum has its cost. It still drops
a report that was charged to an outdated budget file.

**Cost.** Two records every 10 minutes while evaluators keep failing on an idle walk's last version.

**Tests:** `test_idle_version_is_evaluated_again_after_its_evaluators_failed` and `test_unconfirmed_report_is_kept_unless_its_budget_was_outdated`.
