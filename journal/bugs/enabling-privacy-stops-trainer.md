# Turning privacy on could stop a site's training

**Found by** an independent test of the budget. The trainer said that the files lacked committed steps, until a restart.

**Cause.** The position of a visit without privacy reached the files only at the next poll. A private visit within that second found it missing.

**Fix.** A private visit first waits for an exchange if such a position is new.

**Cost.** One exchange when privacy is turned on.

**Test.** `test_files_have_the_last_plain_step_before_a_private_visit_starts`.
