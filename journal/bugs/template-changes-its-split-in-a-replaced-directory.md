# A note with a template text changed its split in a replaced directory

**Found.** An independent model-based test of imports. A note returned after a retraction with another patient's
split. Reading the cause showed that a withheld note with a repeated text also entered its patient's split.

**Cause.** A new directory inherits splits by text. That prevailed over the split retained for the note itself, and
left out the texts of several notes.

**Fix.** The note's own split prevails, and the new directory retains it for withheld notes with a repeated text.

**Cost.** One row for each such note.

**Test.** `test_returning_note_keeps_its_split_despite_an_inherited_text` and the next test in
`tests/notes/test_template_texts.py`.
