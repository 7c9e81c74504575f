# Ordinary exports were refused or misread

**Found.** An independent test of note imports. Nanosecond times gave a traceback,
`--patient-system` failed on a bulk export, empty exports exited 1, XML was stored as a note, and
decomposed accents made another text.

**Cause.** Python's times have microseconds. Patients were looked up only within a Bundle. A total
or an empty wrapper counted as a lost note. XML was known only by its declaration. Digests are of
bytes.

**Fix.** Times are cast, a first pass collects the Patients, such rows no longer count, and XML is
known by its tags. A text is looked up in its composed and decomposed forms; normalizing it would
have changed stored digests.

**Cost.** With `--patient-system`, JSON files are read twice. Accented texts need more lookups.

**Test.** `tests/notes/test_prepare.py`, `test_identifier_forms.py` and `test_note_versions.py`.
