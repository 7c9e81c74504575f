# A repeated retraction erased a copy that an answer had kept

**Found.** An independent test of the notes fixes. The source without identifiers then asked again each
night.

**Cause.** `--double-entries keep` left no record, and the retraction matched the copy by its text.

**Fix.** The store marks the kept copy, and a known retraction skips it.

**Cost.** One row for each such copy.

**Test.** `tests/notes/test_retractions.py`.
