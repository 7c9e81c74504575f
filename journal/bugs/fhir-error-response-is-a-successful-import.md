# A FHIR error response was a successful import

**Found.** An independent test of note imports. A nightly download held only an OperationOutcome with the severity
`fatal`. The run exited 0, and missed that night's retractions.

**Cause.** Every OperationOutcome counted as a part of the export that stands for no note.

**Fix.** One with the severity `fatal` or `error` fails the run, also beside other pages.

**Cost.** The error file of a bulk export must be left out of the run, or needs `--skip-bad-rows`.

**Test.** `test_error_response_fails_the_run` in `tests/notes/test_fhir_references.py`.
