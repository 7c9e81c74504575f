# A removal file with fewer columns erased a text for all patients

**Found.** An independent test of note imports. One row erased the notes of 30 patients.

**Cause.** The file resembled no known table, and a removal ignores unknown columns, so the row had
no patient.

**Fix.** A removal asks before it ignores a column that names patients or notes in any known table.

**Cost.** Such a file needs its column options.

**Test.** `tests/notes/test_removal_scope.py`.
