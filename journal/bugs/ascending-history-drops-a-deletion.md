# A history that was sorted oldest first lost its deletions

**Found.** An independent test of note imports. The deleted text was stored, with exit status 0.

**Cause.** A deletion below an entry of its document counted as older, whatever their times were.

**Fix.** It applies if `response.lastModified` is later than every version above it.

**Cost.** None. Without times, a history is still read as FHIR prescribes, newest first.

**Test.** `test_timed_deletion_holds_in_either_order` in `tests/notes/test_fhir_histories.py`.
