# A replacement across two linked patients was refused

**Found.** An independent test of the notes fixes. With `--skip-bad-rows`, the replaced text was stored.

**Cause.** The two patients were compared at the row, but links are applied at the end of a run.

**Fix.** A replacement of a URL across two patients is decided after the merges of its run.

**Cost.** None.

**Test.** `tests/notes/test_fhir_histories.py`.
