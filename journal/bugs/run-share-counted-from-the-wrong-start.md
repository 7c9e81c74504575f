# A run's share was counted from the wrong start

**Found.** Independent tests of the budget and of the operator's tools.

- A second consortium with `budget_share=0.5` made no visit after the first had spent 60%.
- A run with a share of 0.2 spent 80% of the remainder after `epsilon` was raised from 8 to 16.
- A budget file that moved to a new consortium gave 70 weak visits instead of the 40 planned.

**Cause.** A first run's range always began at 0. A later run stored its start as a share of the limit of that time.
And the file compared the new token's positions, which count from 0, with the old token's, so it counted no visit.

**Fix.** A run's start is the budget file's own cost at that time, stored at every reserved order, plus what the other
enrolments have spent by now. The others' part needs no storing, so it also works for a first run that 0.6.0 began. It
only grows, so the run never spends more than its share of what was left. A first run without a share still plans over
the visits of all enrolments. At its first verification in a new consortium, a file stores its costs as the start of the
first run, and an offset for the positions. Resetting the positions was no option, because copies merge by the maximum.

**Privacy.** Nothing here is read by the filter. `_add_charge` checks the total against the limit first, and the run's
range can only refuse further charges. The range and the visit count are computed from public costs.

**Cost.** Two optional fields in the budget file, whose format stays 4. Release 0.6.0 ignores and drops them, and still
finds its own field. A start that 0.6.0 stored is converted under the limit that holds at the first visit after the
upgrade. Storing a start takes 0.4 s after 1,000 visits, once per run and split.

**A lost file** at first lost the start too: see [that bug](lost-file-forgot-the-start-of-a-share.md).

**Test.** `tests/training/test_run_budget.py`, and the fixture of 0.6.0 in `tests/releases/test_budget_file.py`.
