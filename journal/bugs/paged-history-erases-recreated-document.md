# A history of two pages erased a recreated document

**Found.** An independent test of note imports. The earlier deletion was on the second page, and had no
time.

**Cause.** The deletion took the Bundle's time, and only its own page was searched for a later version.

**Fix.** The run asks for `--deleted-notes` if an earlier page has the document. Pages belong together
if they have one time or a `next` link. Trusting their order was rejected, because page10 sorts before
page2.

**Cost.** That question, in each run that has these pages.

**Test.** `tests/notes/test_fhir_histories.py`.
