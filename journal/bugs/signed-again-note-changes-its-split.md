# A note without an identifier changed its split when it was signed again

- Found by: An independent test of the importer.
- Symptom: The note was retracted, its patient was linked to one of the other split, and it was signed again. It was then used in that other split.
- Cause: A retraction recorded the split of such a note only if it already differed from its unit's.
- Fix: Each retraction records it under the text and the record number, and a new note looks it up under every linked number.
- Cost: One row for each erased note without an identifier, as for those with one. Earlier retractions have none.
- Test: `test_note_without_an_identifier_keeps_its_split_through_a_retraction_and_a_link` in `tests/notes/test_restorations.py`.
