# A late report raced the test of a spent budget

**Found by** a full CI run: `test_spent_budgets_pause_the_walk_and_survive_a_wipe` read a spent share of 0.93359
after a restart, and 0.93322 before it.

**Cause.** The node was right. The walk pauses when the budgets are spent, but its last versions are still
checked. A site whose held-out notes give too much noise pays for a report from its training budget.
That charge, 0.00037, could fall between the test's two reads. It showed in three runs that polled the status: one
had it before the first read, one between the reads, and one not at all.

**Fix.** The test raises `evaluation.max_loss_increase`, so the held-out notes suffice. Reports still run, and every
assertion is unchanged. In two polled runs, all 16 sites charged only their held-out budget for reports.

**Failed attempt.** A long `publish_interval_s` changes nothing, because an idle walk stages its last version at once.

**Cost.** None in the product.
