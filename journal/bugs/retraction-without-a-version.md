# No later version followed a retraction without a version

**Found.** An independent test of note imports. Every later version of the note was skipped, with
exit status 0.

**Cause.** The retraction was stored without a version, so no row counted as later.

**Fix.** The store keeps the erased version, and the run asks about a later one. If the note was
never stored, or release 0.4.0 erased it, the run asks about any version that no retracted row
follows. A first fix counted the next export's versions of such a note as retracted, and lost them.
A second also asked if the retracted row had that text in the same file, which stopped nightly exports
that sort empty versions first.

**Cost.** One question, also for an old export of a note that release 0.4.0 erased. An export that
repeats the retraction of a kept note needs `--deleted-notes` in each run.

**Test.** `tests/notes/test_retractions.py`.
