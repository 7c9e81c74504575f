# A Bundle's summary label erased all its documents

**Found.** An independent test of note imports. One restricted document made a Bundle restricted.
Its 50 normal documents were erased, and later exports did not restore them.

**Cause.** Every entry inherited the label, although FHIR Bundles commonly repeat that of their most
restricted entry.

**Fix.** If entries account for the Bundle's labels, each document's own label counts. A document
without a label is ambiguous, and fails the run.

**Cost.** An export with such unlabelled documents needs labels, or `--skip-bad-rows`.

**Test.** `tests/notes/test_retractions.py`.
