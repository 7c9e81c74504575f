# The spending was called unknown although the members knew it

**Found.** An independent test of privacy, after a restore with a spent held-out budget, and after steps
without privacy.

**Cause.** A split above its limit stopped the announcement of the data position. Steps without privacy were
recorded in the local files only, and not while a copy was unwritable.

**Fix.** The position is always announced, also for steps without privacy.

**Cost.** A walk without privacy floods one small message per update.

**Test.** `test_position_is_announced_while_the_held_out_budget_is_exceeded` and
`test_steps_without_privacy_are_not_missing_after_a_restore`.
