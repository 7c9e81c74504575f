# A link by identifier merged the patient whose id had that value

**Found.** An independent test of note imports. Removing one of the two then erased the notes of both.

**Cause.** Identifier systems were compared only if both patients were named by identifier.

**Fix.** A link between an id and an identifier is decided after the last row. The run asks about it.
It holds without a question if the Patient shows that its id is a value of that system.

**Failed attempt.** A link to an unknown target merged nothing and asked nothing. A removed patient's later notes
were then stored under the new number.

**Cost.** One question for each identifier system whose values are not ids. If they are ids, one in each run with a
new link.

**Test.** `test_linked_identifier_that_equals_an_id_is_asked_about_once` and the next test, and
`test_link_of_a_removed_patient_to_an_unknown_identifier_asks`, in `tests/notes/test_fhir_references.py`.
