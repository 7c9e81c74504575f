# A trial on synthetic notes spent the budget of the real patients

**Found.** An independent test of the budget. A site trained on `[notes.synthetic]` until that budget was spent, and then
imported 2,000 patients. It never trained on them, and `site confirm-patients` made that final.

**Cause.** The trial's costs had no cohort, like those of releases before 0.6.0, and such costs count for every patient.

**Fix.** A node with synthetic notes gives its verified, unspent budget a reserved cohort value, which its files and
reservations then carry. A node with a notes directory ignores the costs of each file or reservation that has this value.

Starting cohort 1 at the switch was rejected. Enrolments on one directory share the cohort, so a second consortium that
came from a trial would have erased what the first had spent on the same patients.

**Privacy.** The value is on a record only if all its costs are synthetic:

- It is set only on a history without costs and without a cohort.
- A node with a directory sets a real cohort before it samples, and so does 0.6.0. A real cohort wins every merge, and
  the costs of both sides then count. So returning to synthetic notes refunds nothing.
- A merge with costs that have no cohort removes the value, and a declaration above 0 suspends it.
- Each copy is judged by itself. A restored file of the trial therefore hides nothing in a later reservation.

**Cost.** Synthetic costs still count after a directory was used, or if 0.6.0 charged them: that file equals one in which
0.5.0 charged patients. No format changes.

**Test.** `tests/node/test_synthetic_trial.py`.
