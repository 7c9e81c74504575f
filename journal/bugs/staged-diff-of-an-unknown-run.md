# A wiped site logged an IndexError for a diff of a later run

**Found by** an independent test that wiped a site after `start-run`. The site started with its first manifest, and logged `job_failed`.

**Cause.** The check of a staged diff capped its number of weights at that of the largest known run, and then hashed blocks beyond the cap.
If the decoded blocks happened to end at the cap, it instead kept a wrong summary of a healthy diff.

**Fix.** Such a diff gets no verdict, and is checked again when it is needed, by when the manifest has arrived. **Cost.** None.

**Test.** `test_diff_of_an_unknown_larger_run_gets_no_verdict`.
