# A second change of a record number in one run was missed

**Found.** An independent test of note imports. The notes had no identifiers, and a removal left all
texts.

**Cause.** The first copy counted as a second holder, which made each text a template.

**Fix.** A holder who copied the texts in an earlier file of the run does not count. A random test
then found two units after two merges in one run, and three changes were missed too. So each copy also
counts against the text's previous holder, and the changes are resolved in the order of the files.

**Cost.** The run names that holder, so it asks for `--same-text`. Patients with the same templates
in consecutive files may be asked about once.

**Not fixed.** An old export with some of the texts, under a former number that the directory never saw,
adds a unit if the run also names the current number. It equals a new patient with templates.

**Test.** `tests/notes/test_misfiled_notes.py`.
