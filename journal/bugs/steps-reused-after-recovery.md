# Steps went back and were reused after a lossy recovery

**Found by** an independent check of clients' histories. A reader went from step 55 to 7, 47 steps named two sets of
weights, and `parallax query` failed until the walk passed its stored step. Both read checkers excused this.

**Cause.** The new generation continued from the newest surviving record, and no disk knew of the later steps.

**Fix.** Unless a loss is ruled out, steps continue at an offset plus the update count of the weights. The
recovery record publishes the newest surviving version again in that range, so every stored `min_step` is met at once.
The offset is 10^6 times the seconds since 2025. Versions store it, so that rates, lookahead depth, measurements and checkpoints
can subtract it. If the clock is behind a known step, multiples of 10^12 are added. The checkers' exemptions are gone.

**Failed attempt.** An offset of generation × 10^12. Restoring the authority and all sites from the same backups a second time
repeated the generation, and so its steps. No disk can tell those two recoveries apart, but the clock can. Fixed ranges by
the clock do not fit: 2^53 has room for only 9,000.

**Limit.** If every disk has forgotten a recovery, the next one relies on its node's clock being later.

**Cost.** Steps have 14 digits after such a recovery, and 15 from 2028. Each version in a record grows by up to 9 bytes.

**Tests.** `tests/simulator/test_reads_across_recovery.py` and `tests/engine/test_renumbered_steps.py`.
