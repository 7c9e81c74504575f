# Model cards understated the training after a recovery (partly open)

**Found by** an independent test of the clients. Backups were copied over all four sites, and `parallax recover` resumed from the newer weight files that had remained.
A retained version's card then had 72 optimizer steps instead of 201, and called them upper bounds. Every later card lacked the same steps.

**Cause.** The counts are the data positions of the walk state, which a recovery takes from the newest surviving record. A weight file's label has its step, but no author.

**Fix.** The recovery record lists how many updates its positions lack, in an appended field. Each card that was counted after it has `uncounted_update_count`, and its text calls the counts incomplete.
The count no longer goes back across such a recovery, whose parent need not have its weights.

**Not possible: the true counts.** In this case no disk names the authors. A budget file has its own site's position, but only with privacy, and only if it was not restored too.

**Still open.** Those sites train again from the earlier positions. Without privacy they repeat those batches once, on newer weights, as a further epoch would. No update is applied twice.
With privacy nothing repeats: samples and noise come from secret randomness, and every step is charged.
Advancing all positions by the largest possible number of steps was rejected. It would inflate every count, and a position beyond a site's charged steps is evidence of an outdated budget file.

**Tests.** `tests/simulator/test_uncounted_updates.py`, where the repetition is an expected failure.

**Cost.** A few bytes in a recovery record. A recovery that release 0.6.0 planned lists nothing, and a site of that release writes its cards as before.
