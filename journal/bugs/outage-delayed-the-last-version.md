# The last version waited up to 10 minutes after an outage

**Found** by an independent test of versions. One of three sites was down for 17 minutes, and the paused walk's last version stayed held after its return.

**Cause.** The delay before an idle walk's next attempt was the version's age, which includes an outage in which no attempt could finish. A site's return did not shorten it.

**Fix.** The delay doubles with the number of attempts. It is one publication interval once a site that was listed without a report is back.

**Cost.** Records have one appended field. A site that is up and never reports causes an attempt per interval, as in a running walk, and no charge.

**Tests:** `tests/simulator/test_idle_retries.py`.
