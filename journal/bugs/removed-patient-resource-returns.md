# A removed FHIR Patient returned under a new record number

**Found.** An independent test of note imports. The resource kept its id, and had only new documents.

**Cause.** With `--patient-system`, the id of a Patient was not stored.

**Fix.** The store keeps the digest of each id with that of its number. If that number is withdrawn
and the id has another, the run asks. It merges nothing by itself, because some sources reuse ids.

**Cost.** One row for each Patient. A source that reuses ids is asked once after a removal. A number
that changes before the removal still needs a link, an `old` identifier or a shared note.

**Test.** `tests/notes/test_identifier_forms.py`.
