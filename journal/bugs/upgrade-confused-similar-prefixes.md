# After the upgrade, one prefix took the notes of another

**Found.** An independent test of the notes fixes. The export of clinic1 erased the 100 notes of
clinic10.

**Cause.** Conversion guessed zero-padded forms, and clinic1 with 057 is clinic10 with 57.

**Fix.** Under a prefix, a guess counts only if the row's own form matched nothing and the stored
note agrees in patient or text. A guessed withdrawal counts only after such a match in the same run.

`data remove --note-id` has no patient or text to compare. It takes a padded form only once an import
has shown that width under its prefix. Until then it exits 1 and asks for the zeros.

**Cost.** A source that changes its padding at the upgrade may not be recognized, as in 0.4.0.

**Test.** `tests/releases/test_notes_0_4_0.py`.
