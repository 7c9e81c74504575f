# An old FHIR identifier of another system merged unrelated patients

**Found.** An independent test of note imports. Ten patients whose legacy numbers overlapped the
current ones became one unit, and removing one erased all.

**Cause.** A link had only values, so the check of identifier systems did not see it.

**Fix.** A link across systems takes part in that check. If its value is a known number without a
system, the run asks.

**Cost.** Such a link to a number from a table or from 0.4.0 needs `--moved-notes same-patient`
once.

**Test.** `tests/notes/test_identifier_forms.py`.
