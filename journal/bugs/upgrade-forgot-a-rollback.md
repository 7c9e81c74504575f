# The upgrade forgot a rollback

An independent test of versions upgraded a 0.4.0 consortium with pinned texts that was retraining after `rollback 0`. Every
version was then held, the walk paused, and `status` advised returning to the version that had been rolled back.

After a change of the loss source, `best` can become the baseline unless it is from before `Review.rollback_step`. Older records
lack that field, and the upgrade changes the pinned source. If such a record has applied a rollback order, the baseline's step, or else
the staged step, now serves as an upper bound. The stored format is the same.

Test: `test_version_that_release_0_4_0_rolled_back_sets_no_limit` in `tests/evaluation/test_loss_sources.py`.
