# No later version followed a retraction without a version

**Found.** An independent test of note imports. Versions 3 and 4 were skipped as outdated.

**Cause.** Every version compared as equal to the missing one.

**Fix.** The store keeps the erased version, and a later one asks for `--deleted-notes`. Storing it
without a question would let a late export undo the retraction.

**Cost.** If no version was stored, or 0.4.0 made the retraction, the versions in the next run that
has the note count as retracted. Asking there would stop every full export of a history.

**Test.** `tests/notes/test_retractions.py`.
