# A bulk job ended with 404 before its first row

**Found by** an independent test of the clients. The job waited for its site, which answered the probe from its old version on returning, and then deleted it.

**Cause.** The probe that selects the version is not pinned, so it takes no lease.

**Fix.** A pinned probe follows. If it fails, the job selects again, three times at most. The first fix did that only after a 404, and an independent test of it hid the 404 behind a second site that was down.

**Cost.** One more request of one token for each new job.

**Test.** `test_new_job_selects_again_if_the_site_deletes_its_first_version` in `tests/serving/test_bulk_jobs.py`.
