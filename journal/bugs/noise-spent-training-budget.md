# Noise made small sites spend training budget

**Found** by an independent review that ran the 30-day test on other seeds. In 12 of 400 runs of seven sites, noise made plain text look like
examples in one report. The next report then needed the precision of examples, and took 0.6% of the training budget.

**Fix.** That next report stays on the held-out patients. Only a second report of examples moves a site to its training patients.
The fix was once undone, because its field in the record exposed [another fault](queued-replies-timed-out.md).

**Cost.** If the examples are real, one report is noisier.

**Test:** `test_one_report_of_examples_does_not_move_sites_to_the_training_budget`.
