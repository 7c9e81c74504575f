# An idle walk's retries drained a site's held-out budget

**Found** by an independent test of the privacy budget. With a walk paused at step 2 and only one site with notes, that site spent 31% of its held-out budget in 150 s.

**Cause.** Only the pacing by steps kept a retry from being paid again, and at a low step it rounds to no delay.

**Fix.** A node keeps its last private comparison, and sends it again if the same step is evaluated against the same versions. A verdict with only one comparison also stores
that report in its record, so it survives a restart of its site.

**Cost.** Records have one appended field.

**Tests:** `test_idle_version_is_measured_again_after_one_site_has_paid` and `test_retry_repeats_the_report_that_the_site_has_paid_for`.
