# An evaluation used privacy settings that had been replaced

**Found by** an independent test of privacy, as a lead, and shown by a unit test.

**Cause.** The evaluator kept its manifest while it waited for replies, samples and a quorum, which can take over a minute. It
could then charge under a higher `epsilon` than the current one, or report without noise.

**Fix.** It starts again if the privacy settings differ just before the worker gets the request. A measurement that the worker has
started ends under its settings.

**Cost.** None.

**Tests.** `test_privacy_settings_that_changed_before_the_charge_apply_to_it`.
