# Each retraction without an identifier reads all equal texts

- Found by: An independent test of the import fixes.
- Symptom: Replacing a directory of 80,000 equal texts took twice as long as before.
- Cause: `inherit_survivors` bypassed the index of the patient, and `select_note` tested every candidate.
- Fix: The query uses the index, and the selection stops at its first match.
- Open: Without patients, each retraction still lists all notes with its text.
- Test: None for the duration. The results are unchanged.
