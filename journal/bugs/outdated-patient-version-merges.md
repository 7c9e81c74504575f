# An outdated version of a FHIR Patient merged two people

**Found.** An independent test of note imports. A history had a mistaken link and its correction.
Removing one patient then erased both.

**Cause.** The links and record numbers of every version were read.

**Fix.** In the history Bundles of a run, only the latest version of a Patient counts. Its links wait
for the last page.

**Cost.** A link that an earlier run imported, or that is outside a history, remains a permanent merge.

**Test.** `tests/notes/test_fhir_histories.py`.
