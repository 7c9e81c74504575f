# Seven faults in the fixes for restorations, retractions and new directories

**Found.** An independent test of those fixes. The worst merged a restored patient with another
removed one.

**Cause.** Equal texts alone merged the two. A forced lift counted as a reinstatement. A restored
patient's leftover entries hid an amendment and raised a question. A repeated undated retraction
erased a kept note. A retracted former note prevented a merge, and `:443` made another host.

**Fix.** A number that a removal named is merged only with an answer. Only a later version
reinstates. A restored note takes a later version, and its patient's leftover entries ask nothing.
The repeated retraction asks. Skipped rows count as seen, and default ports are ignored.

**Cost.** An export that repeats such a retraction needs `--deleted-notes` in each run.

**Test.** `tests/notes/test_restorations.py`.
