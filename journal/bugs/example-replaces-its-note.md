# An example erased the note whose identifier it had

**Found.** An independent test of note imports. The run reported an amendment, with exit status 0.

**Cause.** Any other content under a stored identifier and patient counted as an amendment.

**Fix.** The run asks if a plain note would become an example, or the reverse.

**Cost.** Each amendment reads the stored text. A source with `--trust-note-ids` is not asked.

**Test.** `tests/notes/test_retractions.py`.
