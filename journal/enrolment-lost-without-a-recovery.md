# A rebuilt site enrols again if no copy of its enrolment survives

**Found by** an independent test of the enrolment fixes. In each case a site declined "privacy off", lost its enrolment file, and
then released updates without noise:

1. It had run only during a pause, and the three members that stored its guarantee were restored. No recovery was needed.
2. It had run only release 0.4.0, which kept no copies, and had made no update.
3. The authority was restored with all sites, to before privacy was first tightened and then weakened.

**Cause.** A site without an entry waits only after a lossy recovery or a new index, and only if the manifest shows a weakening.
In the third case no file shows one.

**Open.** Waiting whenever the manifest shows a weakening would close the first two. It was not tried: it also stops founders
whose privacy settings were changed before their first start, and every site that 0.4.0 enrolled and that has not started.

**Tests.** The two expected failures in `tests/node/test_consent.py`.
