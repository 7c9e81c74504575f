# A retraction with the note's text overrode `--deleted-notes keep`

**Found.** An independent reading of the import, confirmed by a run. The note stayed out, with exit status 0,
unless the file also had an earlier version with another text.

**Cause.** The rule that spares the question about such a note also ignored a given answer.

**Fix.** A given answer decides. Without one, the note stays retracted and nothing asks.

**Cost.** `--deleted-notes keep` also applies to these notes of its run.

**Test.** `test_answer_to_keep_a_note_prevails_over_a_retraction_with_its_text` in `tests/notes/test_retractions.py`.
