# A stalled disk gave an empty private sample

**Found by** an independent test of the privacy fixes, which blocked all reads of note text for a minute or more.
Reports said "no change", so a damaged version was published. A length survey found no readable note, and the site
stopped training, also after a restart. One draw left 897 threads blocked.

**Cause.** Every unit whose read [timed out](read-overrun-in-step-time.md) was omitted, each with its own thread. The
first draw overran and was discarded. The second skipped all those units at once, ended on time and was used.

**Fix.** A sample omits one unit, or up to three if that is at most a sixteenth of it, and never its only one.
All other reads are awaited, so a stalled disk overruns, and the sample is drawn again. No thread starts while that many
abandoned ones are blocked.

The reserve also used to grow to the length of the stall, for every later step. One overrun now doubles it. Only a
second in a row raises it to the measured time.

**Cost.** A disk that stalls on more units shows in the step's duration. A machine
that is always over twice as slow as the reserve reads one more sample, once per survey or evaluation.

**Test.** `test_sample_is_complete_after_a_stall_of_all_reads` and `test_reserve_only_doubles_after_one_long_stall`.
