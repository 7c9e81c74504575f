# A source without identifiers stored a retracted text again

**Found.** An independent test of note imports. The text was trained on, with exit status 0.

**Cause.** A retraction by identifier recorded only that identifier.

**Fix.** It also records the erased text's digest and patient. A new note with both and no identifier
asks for `--double-entries`. Skipping it would lose the original of a retracted double entry.

**Cost.** One question for each such text, and one statement for each new note without an identifier.
Only a text that this release has erased is recorded.

**Test.** `tests/notes/test_retractions.py`.
