# A deletion within the second of the document's last change was skipped

**Found.** An independent reading of the import, confirmed by a run. The text stayed, with exit status 0.

**Cause.** A deletion at 09:00:00 counted as older than the version of 09:00:00.500.

**Fix.** A deletion's time without a fraction stands for the end of its second. A retraction already prevailed
over a version with an equal time.

**Cost.** A document that is created again within that second stays out until its next version, unless the same
history Bundle lists it above the deletion.

**Test.** `test_deletion_in_whole_seconds_covers_its_second` in `tests/notes/test_fhir_histories.py`.
