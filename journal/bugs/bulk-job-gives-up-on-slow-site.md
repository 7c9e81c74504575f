# A bulk job gave up on a site that kept answering

**Found by** an independent test of the API.

**Symptom.** With long prompts, a job ended with an outage error while its site answered other rows. A job that started while no site was up ended at once.

**Cause.** The site timed out the requests at the back of its queue, and a retry went to the back again. Each row had its own deadline, and the first request had none.

**Fix.** The deadline is the job's, and any answer resets it. That alone would let one row starve while later answers pile up unwritten, so each
round of failures also halves the number of rows in progress, down to the first unanswered one. It grows again once no failed row is open.

**Cost.** A mistyped URL gives a warning and 10 minutes of retries, instead of an immediate error.

**Tests.** `test_job_gives_up_only_if_no_row_is_answered` and `test_job_waits_for_its_first_site` in `tests/serving/test_bulk_jobs.py`.
