# A short restart ended publication by distance

**Found** by an independent test of versions. One of two private sites with notes was down for 15 s while the walk was paused, and the last version
stayed held after its return. A running walk staged nothing until its next measurement.

**Cause.** Distance counts only with two sites' shares of examples. A site that was down left no abstention, so an idle walk did not retry,
and a running walk treated the hold like one for too large a distance.

**Fix.** If too few sites contribute, the verdict records the members without a report. The status names them, and an idle walk retries with backoff,
also for a measurement. A hold that lacks only shares is marked `is_close`, and a running walk keeps staging after it.

**Cost.** Held versions have one appended field.

**Test:** `test_close_version_is_published_after_a_site_with_notes_restarts`.
