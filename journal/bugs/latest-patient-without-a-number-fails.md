# A history failed if the latest Patient version had no record number

**Found.** An independent test of FHIR histories. Release 0.4.0 imported it.

**Cause.** Only the latest version was read.

**Fix.** The Patient keeps the last number in its server's histories. The run still fails if another Patient now has
that number.

**Cost.** Every version of a Patient in a history stays in memory during the run.

**Test.** `test_version_without_a_number_keeps_the_last_one` in `tests/notes/test_fhir_patients.py`.
