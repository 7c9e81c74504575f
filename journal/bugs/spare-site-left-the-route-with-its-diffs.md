# A spare site left the route although it had stored every received diff

**Found by** the simulator's check of P5 in `test_slow_backup_link_causes_no_regeneration`, after an unrelated change of timing. Seed 8 of that test failed in the same way before the change.

**Symptom.** In a consortium of 12, a site behind a backup link was passed over for 29 turns, against a bound of 28.

**Cause.** A site leaves the route while the diffs that it receives with the token pile up. A site that had just stopped following the log counted every pending save as a missing diff,
also those whose diffs were on its disk. It only lacked one set of weights, which further turns would not have delayed.

**Fix.** It counts the saves whose diffs it has not stored.

**Cost.** Such a site may take two more tokens before it leaves the route.

**Test.** `test_spare_site_that_has_stored_its_received_diffs_stays_on_the_route` in `tests/engine/test_full_logs.py`.
