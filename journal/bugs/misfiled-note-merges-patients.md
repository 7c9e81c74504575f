# One misfiled note merged or withdrew an unrelated patient

**Found.** An independent test of note imports. Removing a patient with one note erased nine, and
applying the list to a backup withdrew a patient who had never asked for it.

**Cause.** Drafts, retractions and bad rows did not count as rows of the old number, and the absence
of such rows counted as proof of a merge. The list withdrew whoever had one note of a withdrawn
patient.

**Fix.** Every row counts. If only some notes move to a new number and nothing shows that the old
one is in use, the run asks, and the answer is not remembered. The list records notes that moved
without a merge. Where it still cannot tell, the patient's notes are kept but unused, and the next
import that names the patient asks.

**Cost.** More questions. Moving a patient's only note, in a run with no other row of that number,
is still a merge: it is how a duplicate registration is resolved, and no export tells the two apart.

**Test.** `tests/notes/test_misfiled_notes.py`.
The next new note under that number asks, and can undo the merge. So can a removal.

The first fix recorded only the number from which a note had moved. Five of 300 random histories
(`tests/notes/test_random_histories.py`) then lost the note or asked needlessly, because the backup had it
under an earlier number of that patient. The list now records every number.
One of the next 300 lost a note that had moved twice; repeating such moves now skips the withdrawn
patient.
