# A change of the FHIR subject form at the upgrade splits a patient

**Found.** A reading of the code during the first fixes to note imports. A removed patient also returned.

**Cause.** Release 0.4.0 stored only the digest of a subject's value, and not whether it was an `id`
or an `identifier`.

**Fix.** Until a source has named a patient of 0.4.0, the other values of each new subject are looked up
too. A match that moved notes do not merge asks for `--moved-notes`. The store keeps the earlier form,
and links later patients without a question.

**Not fixable.** An export with only the new form. Release 0.4.0 writes byte-identical directories for the
subjects `Patient/1` and `identifier` 1 (compared from one copied directory). The same new document with
the identifier 48210 is a changed form for the first, and an ordinary night's new patient for the second.

**Cost.** One needless question if the first exports have only new patients, and another value of one
equals a stored number. The change is missed if a new value equals any number that 0.4.0 stored.

**Test.** `tests/releases/test_notes_0_4_0.py`.
