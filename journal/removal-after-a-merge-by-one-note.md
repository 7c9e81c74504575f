# A removal took the patient to whom an only note was refiled

**Found.** The developer of the first notes fixes, who left it open. Removing either number erased
both patients.

**Cause.** No export tells a refiled only note from a resolved duplicate registration.

**Fix.** The import still merges. The removal asks for `--moved-notes`, and carries out its other
requests. A new directory inherits the doubt, and the site's list carries the answer to a backup.

**Cost.** That patient stays in use until the answer. Merges made by 0.4.0 have no such record, and
a withdrawal that an import or the list spreads still takes every merged number.

**Test.** `tests/notes/test_misfiled_notes.py`.
