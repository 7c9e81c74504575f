# A removal took the patient to whom an only note was refiled

**Found.** A reading of the code during the first fixes to note imports. Removing either number erased
both patients.

**Cause.** No export tells a refiled only note from a resolved duplicate registration.

**Fix.** The import still merges. The removal asks for `--moved-notes`, and carries out its other
requests. A new directory inherits the doubt, and the site's list carries the answer to a backup.

The first attempt took any listed misfiled note for that answer, and a random history then lost a true
merge after a restore. The answer now has its own kind of entry.

**Cost.** That patient stays in use until the answer. See also
[merges of 0.4.0](earlier-merge-by-one-note.md) and [listed removals](listed-removal-follows-unconfirmed-merge.md).

**Test.** `tests/notes/test_misfiled_notes.py`.
