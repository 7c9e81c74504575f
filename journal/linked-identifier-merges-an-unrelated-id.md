# A link by identifier merged the patient whose id had that value

**Found.** An independent test of note imports. Removing one of the two then erased the notes of both.

**Cause.** Identifier systems were compared only if both patients were named by identifier.

**Fix.** A link between an id and an identifier is decided after the last row. It asks if its target is known, and
otherwise merges nothing. It holds without a question if the Patient shows that its id is a value of that system.

**Cost.** One question for each identifier system whose values overlap the ids.

**Test.** `test_linked_identifier_that_equals_an_id_is_asked_about_once` and the next test in
`tests/notes/test_fhir_references.py`.
