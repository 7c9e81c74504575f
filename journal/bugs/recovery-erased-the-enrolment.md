# A site that had declined "privacy off" trained after a recovery

**Found by** an independent test of the operator's tools. All sites returned to backups from before one site's
enrolment, and that site was rebuilt without its files. After `recover` it released four updates without noise.

**Cause.** A site counted as new if no member had its guarantee and the token had none of its steps. The restore had
erased both. The site decided as soon as it had caught up, during the pause before the recovery.

**Fix.** A site enrols with its current manifest only once a quorum has confirmed its ledger, and only if no recovery
since it was added may have lost updates. Otherwise it asks for the enrolment file or for its own limits.
The first manifest's guarantee was rejected as a substitute: the site may have enrolled under a stricter one.

**Cost.** A site that was added before such a recovery and first starts after it must set its limits in `node.toml`,
[if privacy has been weakened](replacement-site-never-trained.md) since it was added.

**Test.** `test_site_whose_visits_a_restore_erased_does_not_enrol_again` in `tests/node/test_consent.py`.
