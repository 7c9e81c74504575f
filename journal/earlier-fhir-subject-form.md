# A change of the FHIR subject form at the upgrade splits a patient

**Found.** A reading of the code during the first fixes to note imports.

**Cause.** Release 0.4.0 stored only the digest of a subject's value, and not whether it was an `id`
or an `identifier`.

**Fix.** None is possible without stopping ordinary jobs. A store that has patient 1 by `id` equals
one that has patient 1 by `identifier`. An export with the identifier 48210 is a changed form for
the first, and an ordinary new patient for the second. Only a question at every first export without
a known patient would catch it.

**Cost.** The manual says to keep the form in the first export. Every later change asks.

**Test.** `tests/releases/test_notes_0_4_0.py`.
