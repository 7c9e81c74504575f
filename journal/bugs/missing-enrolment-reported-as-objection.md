# A site without an enrolment was said to reject the privacy settings

**Found by** an independent test, as a lead. The status said that a site "does not accept the manifest's privacy settings" when it
had lost its enrolment file, or was still asking the others for it. Changing the settings would not have helped.

**Cause.** Unknown limits and exceeded limits had the same cause of abstention.

**Fix.** Unknown limits have their own cause, `no_enrolment`.

**Cost.** None.

**Test.** `test_lost_enrolment_is_not_reported_as_an_objection`.
