# One system's answers were applied to another

**Found.** An independent test of note imports. A second system's status codes inverted the first's,
and the nightly job erased 200 of 220 notes. FHIR forgot `--note-id-column ''`, and reused
identifiers without patients passed as amendments.

**Cause.** The store kept one set of answers. Without a patient, shared words decided whether a text
was an amendment.

**Fix.** Answers are stored for each source, which is its columns and its prefix. A question that
has had two answers is asked in every run until `--replace-answers` settles it, because two systems
may have the same header. A changed text without a patient needs `--trust-note-ids`. Refusing the
second answer was rejected: it would stop a run whose options are right.

**Cost.** Store format 4. An answer of release 0.4.0 that more than one table can have given is
asked for once more.

**Test.** `tests/notes/test_source_answers.py` and `tests/releases/test_notes_0_4_0.py`.
