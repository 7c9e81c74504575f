# One misfiled note erased a patient whose number changed in the same export

**Found.** An independent test of note imports. The note was a removed patient's.

**Cause.** A new number with such a note is withdrawn, and the notes that moved to it then withdrew
their patient.

**Fix.** The run asks if that number also has a stored patient's notes. A new number without any is
still withdrawn, as the manual promises.

**Cost.** Denying the merge can take two runs.

**Test.** `tests/notes/test_misfiled_notes.py`.
