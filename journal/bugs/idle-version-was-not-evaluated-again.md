# An idle walk's last version was not evaluated again

**Found** by an independent test of restores. `recover` staged the restored weights before the sites had declared their spending, so all abstained.
With the training budgets spent, no update followed, and the base model was served for good.

**Cause.** An idle walk repeated a verdict without evidence only after a change of the loss source.

**Fix.** It is also repeated, with exponential backoff up to 10 minutes, while sites abstain for unusable notes or budgets, or for missing consent. Reports of the
earlier attempt are dropped. If exactly one site paid for an attempt, the pacing by steps does not apply to that version, and the site sends the same report again.

**Cost.** Two records for each attempt. Records have one appended field.

**Tests:** `test_idle_version_is_measured_again_after_one_site_has_paid` and
`test_last_version_of_an_idle_walk_is_published_once_the_budgets_are_usable`.
