# A reinstated document was lost if the Patient file sorted last

**Found.** An independent test of the import fixes, with `--patient-system` and documents without `meta.lastUpdated`.

**Cause.** The first pass could not resolve the subject, so it recorded no time, and the older retraction applied.

**Fix.** The time of a row that would fail the run is recorded too. The second pass either applies it or fails.

With `--skip-bad-rows` such a row may be skipped, and its time would hide an earlier retraction, so a further pass
records it once all Patients are known.

**Cost.** With both options, a run with a history reads its JSON files three times.

**Test.** `test_entry_times_apply_if_the_patient_file_is_last` in `tests/notes/test_fhir_histories.py`.
