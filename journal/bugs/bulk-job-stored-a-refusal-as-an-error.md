# A bulk job stored one site's refusal as the error of every row

**Found by** an independent test of the clients. The job's key was replaced at one site, and the other site had a lower `api.max_completion_tokens`. All remaining rows got an `error`, and a rerun repeated none.
The same test ended a job by stalling the network for 40 s within a request.

**Cause.** A request counted as unanswerable if any site reported its size limit. And the node's 408 counted as final, like every status from 400 to 499.

**Fix.** A request is unanswerable only if every site reports its limit. Otherwise the job stops, and resumes at that row. A 408 is a temporary refusal.

**Cost.** A row that is too large for the only site that has the job's version stops the job, until the other URLs are left out.

**Test.** `test_refusal_by_the_only_site_with_a_sufficient_limit_is_no_error_of_the_row` in `tests/serving/test_bulk_jobs.py`.
