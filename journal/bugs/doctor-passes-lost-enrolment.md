# `doctor` passed a site whose enrolment was lost

**Found by** an independent review of the operator's tools. The consent check said "ok" while the node refused to train.

**Cause.** Only a running node learns that no member has the enrolment, so `doctor` treated the site as a new one.

**Fix.** The check warns if the node has run, and neither the enrolment file nor node.toml states the site's limits.

**Cost.** A new site also gets the warning between its first start and its first contact with the walk.

**Test.** `test_doctor_warns_of_a_missing_enrolment_once_the_node_has_run`.
