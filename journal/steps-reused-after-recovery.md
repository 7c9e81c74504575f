# Steps went back and were reused after a lossy recovery

**Found by** an independent check of clients' histories. A reader went from step 55 to 7, 47 steps named two sets of
weights, and `parallax query` failed until the walk passed its stored step. Both read checkers excused this.

**Cause.** The new generation continued from the newest surviving record, and no disk knew of the later steps.

**Fix.** Unless a loss is ruled out, generation g continues at g × 10^12 plus the update count of its weights. The
recovery record publishes the newest surviving version again in that range, so every stored `min_step` is met at once.
Rates, lookahead depth, measurements and checkpoints use the step modulo 10^12. A margin above the newest known
step would give shorter numbers, but nothing bounds how old the backups are. The checkers' exemptions are gone.

**Limit.** The generation comes from the signed manifest. If the authority directory and every answering site's
`manifest_file` go back to before a recovery, its generation and steps can be used again. Every disk is then as it was
before the first recovery, so no rule that reads only disks can number the second one differently. Ranges by the clock
could, but 2^53 has room for 9,000, one a day for 25 years, which would still repeat within a day.
`test_recovery_after_a_restore_of_the_authority_and_all_manifests_repeats_no_step` is an expected failure.

**Cost.** Steps have 13 digits after such a recovery.

**Tests.** `test_no_read_goes_back_and_no_step_repeats_after_a_lossy_recovery` and `tests/engine/test_renumbered_steps.py`.
