# A retraction with the note's text overrides `--deleted-notes keep`

**Found.** An independent reading of the import, confirmed by a run. The note stays out, with exit status 0, unless
the file also has an earlier version with another text.

**Cause.** The rule that spares the question about such a note also ignores a given answer.

**Fix.** None. Letting a given answer decide was tried and reverted: an independent test showed that a truthful
`keep` for one note then stored the retracted text of others, which no question had named. Failing a run with
`keep` at such a note was tried too: one answer covers the whole run, so an export with one note of each kind then had
no correct answer. A fix needs an answer for a single note.

**Cost.** Such a note returns only with a later version, or with `--restore-withdrawn` until the retraction is
imported again.

**Test.** `test_answer_to_keep_a_note_stores_no_other_retracted_note` and the expected failure
`test_answer_to_keep_a_note_prevails_over_a_retraction_with_its_text` in `tests/notes/test_retractions.py`.
