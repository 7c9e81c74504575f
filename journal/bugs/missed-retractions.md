# Retractions were missed

**Found.** An independent test of note imports. A JSON retraction without `text`, four FHIR forms, a
PATCH and a deleted Patient changed nothing, and `--allow-security-label` undid any retraction.

**Cause.** Each reader gave up on a row at its first missing part. The store did not record why a
note was retracted.

**Fix.** Omitted JSON fields count as null. A replacement is read before the successor's text. A
label's retraction has its own row, and an allowed label lifts only that. A PATCH, a deleted
Patient, and a superseded text that shares only an identifier fail the run.

**Cost.** Those three need an operator.

**Test.** `tests/notes/test_retractions.py`.
