# A site without room for weights served an older version

**Found by** an independent test of disk faults. After four more publications, reads with `min_step=0` went from step 368 to 277.

**Cause.** Retention counted versions that the site could not store, so its newest file left the list.

**Fix.** The newest stored version stays listed until a later one is stored.

**Cost.** None.

**Test.** `test_site_without_room_for_weights_keeps_serving_its_newest_version` in `tests/engine/test_disk_faults.py`.
