# A site that first started without a majority recorded no enrolment

**Found by** an independent test of the enrolment fixes. The site declined "privacy off", got the new manifest file, and lost
only its state directory. It then released ten updates without noise. Release 0.4.0 did not.

**Cause.** The enrolment file was written only once the other sites had confirmed that they know no earlier one.

**Fix.** The node writes it at once, marked as unconfirmed. Later starts keep the stricter of it and their manifest.

**Cost.** None.

**Test.** `test_unconfirmed_enrolment_outlasts_the_state_directory` in `tests/node/test_consent.py`.
