# A history stored the notes of a removed patient under their new number

**Found.** An independent test of FHIR histories. The earlier version of the Patient, in the same history, had the
removed number.

**Cause.** Only the number that an earlier run had seen for the id was compared, and a removed number was never
recorded for it.

**Fix.** The run asks for `--moved-notes` if exactly one of the numbers of two versions is removed. A denial is kept
in the site's list. A history also records a removed number for an id that has none.

**Cost.** One question for each such pair of numbers.

**Test.** `test_removed_number_of_one_version_asks` and the next test in `tests/notes/test_fhir_patients.py`.
