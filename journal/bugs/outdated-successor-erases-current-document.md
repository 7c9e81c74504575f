# An outdated successor erased a current FHIR document

**Found.** An independent test of note imports. The successor had since been entered in error, and the
history listed that first.

**Cause.** A replacement retracted every version, even if the replacing row was itself skipped as
outdated.

**Fix.** Such a row retracts only the versions up to its own.

**Cost.** Two lookups for each replacement.

**Test.** `tests/notes/test_fhir_histories.py`.
