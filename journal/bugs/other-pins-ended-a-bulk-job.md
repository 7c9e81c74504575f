# Eight other pins deleted the version of a bulk job

- **Found by:** an independent test of the API.
- **Symptom:** While a job was interrupted, another analyst sent one query to each listed version. The job then got 404 for good.
- **Cause:** A site kept eight pins, and lists more versions than that.
- **Fix:** It keeps [64, and drops single requests first](../weights-identity.md#pins).
- **Cost:** Readers can make a site keep 56 more files, and `doctor` asks for 32 more bytes of free space per weight.
- **Test:** `test_pin_of_a_job_outlives_any_number_of_single_pins` in `tests/evaluation/test_kept_versions.py`.
