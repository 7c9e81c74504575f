# A second change of a record number in one run was missed

**Found.** An independent test of note imports. The notes had no identifiers, and a removal left all
texts.

**Cause.** The first copy counted as a second holder, which made each text a template.

**Fix.** A holder who copied the texts in an earlier file of the run does not count.

**Cost.** Only one such holder is discounted, so import more than two changes of one number in
separate runs.

**Test.** `tests/notes/test_misfiled_notes.py`.
