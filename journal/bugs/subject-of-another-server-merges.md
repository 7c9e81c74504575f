# A subject on another FHIR server counted as the local patient

**Found.** An independent test of note imports. Removing Patient 17 erased the note of another server's
Patient 17.

**Cause.** Normalization drops the host of a reference.

**Fix.** If the entry has a `fullUrl`, the store records each id's server, and a second one asks.
Refusing every foreign subject was rejected, because a site may keep all patients on a separate server.

**Cost.** One row for each such patient. For a relative reference without a `fullUrl`, the server is unknown and nothing asks.

**Test.** `tests/notes/test_retractions.py`.
