# FHIR references named the wrong resource, or none

**Found.** An independent test of note imports. A URL of another server merged or erased the local
resource with that id. A merge whose other Patient was absent was skipped, and a removed patient
returned.

**Cause.** The host of a reference was dropped, and an unresolved link was an ordinary bad row.

**Fix.** Both fail the run. Without a `fullUrl` the local host is unknown; a merge by URL then
counts as local, and so does a replacement unless the document is another patient's. If none is
stored, the retraction keeps the successor's patient, and the comparison is made when one arrives.

**Cost.** Such exports need a correction or `--skip-bad-rows`.

**Test.** `tests/notes/test_retractions.py` and `tests/notes/test_identifier_forms.py`.
