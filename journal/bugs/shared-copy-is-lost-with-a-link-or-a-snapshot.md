# A note without an identifier was lost with the note that stood for it

- Found by: An independent test of the importer.
- Symptom: An undone link left one of two patients without their copy of a text, and a snapshot erased a note that
  another source still had.
- Cause: The store keeps one copy of a text for each unit, and forgot whom else it stood for.
- Fix: Separating two numbers copies the text for each whose source has it. A snapshot keeps a note that another source
  has without an identifier.
- Test: `tests/notes/test_wrong_erasures.py`.
- Cost: If the other source drops the note too, it is erased at the first source's next snapshot.
