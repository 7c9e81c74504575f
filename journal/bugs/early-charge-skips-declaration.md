# A new site's early charge replaced its declaration

**Found by** an independent test of privacy, as a lead, and shown by a unit test.

**Cause.** A survey or step can be charged between catching up and the next comparison of the budget files. Any charge counted as
earlier contact with the walk, so the site then waited only for replies.

**Fix.** Only a verified run or a charge of an earlier release is such evidence. The promise check now reads the budget file,
which also has the reports, before a new site's declaration and at the end of the run.

**Cost.** A site that was charged but never verified before a recovery with a possible loss declares.

**Tests.** `test_charge_before_the_first_exchange_after_catching_up_replaces_no_declaration` and
`tests/testbed/test_declaration_check.py`.
