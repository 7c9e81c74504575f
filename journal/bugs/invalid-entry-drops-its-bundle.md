# One invalid entry dropped the rest of its Bundle

**Found.** An independent reading of the import, confirmed by a run. With `--skip-bad-rows`, the other documents and
deletions were lost as one bad row.

**Cause.** The Bundle was validated as a whole, and an invalid Patient or deletion time ended its reading.

**Fix.** Each entry is validated and reported separately.

**Cost.** A Bundle still fails as a whole if its security label may be that of an invalid entry.

**Test.** `test_invalid_entry_hides_no_other_entry` in `tests/notes/test_fhir_references.py`.
