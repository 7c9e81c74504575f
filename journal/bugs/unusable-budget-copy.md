# An unusable budget copy froze the node, or went unreported

**Found.** Independent tests of storage, privacy and deployment, with a hung and an unmounted share.

**Cause.** The event loop read the copies, and the status never tried to write them.

**Fix.** A daemon thread compares the files with the spending table each second, with a timeout of 20 s.
Results wait for it. It tests writing at the start and after a failure. Its error is in the status and the
metrics, and keeps work from both workers. `doctor` checks each copy, with a timeout. A site with too
few notes had a like fault: each retry interrupted its alert. A trainer with an error is now never reported ready.

**Cost.** A private update waits for one job on that thread before it leaves.

**Test.** `test_unusable_copy_is_named_and_stops_only_the_releases` in `tests/node/test_budget_backup.py`.
