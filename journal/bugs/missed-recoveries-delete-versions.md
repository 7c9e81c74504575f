# Backups from before two recoveries lost every version

**Found by** an independent test of backups. After two recoveries without a loss, all sites were restored beside the
newest manifest, and the next recovery had only step 0.

**Cause.** A site that skipped a generation could not tell which of its versions were abandoned, and deleted all.

**Fix.** A recovery record lists the versions that stay, and sites adopt that list. They keep the files of other
versions [until the walk has passed them](later-record-deletes-weights.md) and report them, so the next
recovery lists them again.

**Cost.** Records have one more field. Older records are read as before.

**Test.** `test_backups_from_before_recoveries_keep_their_weights_and_versions`.
