# Repeating old exports withdrew the owner of corrected notes

**Found.** An independent test of note imports. Two notes had been misfiled under a patient who was
later removed. The same nightly job then erased their owner.

**Cause.** The first night's row moved each note to the withdrawn patient and erased it, before the
second night's row moved it back.

**Fix.** Such rows wait for the end of the run, and a later file or version cancels them. If none
does and the misfiling was corrected before, the run asks.

**Cost.** Those rows stay in memory until the end of the run.

**Test.** `tests/notes/test_misfiled_notes.py`.
