# A recovery dropped pinned and retained versions

- **Found by:** independent tests of the operator's tools and of a record of requests.
- **Symptom:** A site that was down during a recovery deleted the version that its reader had pinned. After a restore of every database, a
  retained version got 404 although every disk had its file.
- **Cause:** Each site replaced its list by that of the plan, which has only what the answering sites' databases knew.
- **Fix:** A site carries its pinned and retained versions over, unless the recovery abandoned its side of a fork. After a lossy recovery it
  lists a retained file again, from the signed order and the file's label.
- **Cost:** A pinned or retained version can be from updates that the recovery lost. One that is listed from its file has no loss.
- **Test:** `test_pin_outlives_a_recovery_that_its_site_has_missed` and `test_retained_version_outlives_a_restore_of_every_database` in
  `tests/evaluation/test_kept_versions.py`.
