# A document that a history created twice raised the question about placeholder ids

**Found.** An independent test of the import fixes. The second version had another `masterIdentifier`.

**Cause.** Each POST counted as a sender's request, but a history has the ids that the server assigned.

**Fix.** The check leaves out histories.

**Cost.** None.

**Test.** `test_posted_id_in_a_history_is_no_placeholder` in `tests/notes/test_fhir_histories.py`.
