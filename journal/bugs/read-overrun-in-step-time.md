# A read that overran its reserve showed in the step's time

**Found.** A review of the journal.

**Cause.** The step used the sample whose reading had overrun, so its duration said something about it.

**Fix.** Steps, surveys and reports discard such a sample and draw again under the doubled reserve. That
alone still showed that a slow note exists. So a thread now reads the sample on its own connection. If one unit's
reads take a quarter of the time that is reserved for the disk, that thread is abandoned, and the caller continues
with the next unit. The stalled unit then equals one without notes, which the accounting covers.

Sending only noise at the end of the reserve was rejected: one unit would remove all other rows, far beyond the
clipping norm. Handing each read to a thread would add two context switches per note to the reserve.

**Cost.** A thread and a connection per sample, and one more reading after an overrun. A read that never returns
keeps its thread and its snapshot until the worker ends.

**What remains.** A sample omits up to three units, and beyond the first at most a sixteenth. A disk that stalls on more overruns. Some such limit is necessary:
a step that ends on time whatever stalls also does so if every read stalls, and nothing may then set it apart from a healthy one. That site would spend its lifetime
budget on noise and report on empty samples, which [an attempt without a limit showed](stalled-disk-gives-empty-sample.md).

**Failed attempt: failing closed.** A prototype gave up at the end of the reserve and released nothing. With 64 units it took 0.30 s whether three or four of them
stalled, but finished 20 of 20 samples with three and none with four. Members see whether a visit yields an update, so the same bit leaks, and the site loses its turn.
Every fixed limit has such a pair of stores. A random limit, as for overflow, would need one unit to change the number of stalled units by a bounded amount.
A disk gives no such bound: one unit's notes decide on which pages all later notes lie.

Reading before the turn, and skipping the turn if the sample is not ready, changes nothing either. A prepared visit already reads ahead, and a stall that ends before the token arrives is
hidden. One that outlasts it shows as a skip instead of a delay. The limit is therefore stated in the manual: a delay is a power of two times the reserve, and belongs to a sample that is never used.

**Test.** `test_sample_whose_reading_overran_is_not_used`, `test_disk_that_stalls_on_one_note_does_not_show_in_the_duration` and
`test_disk_that_stalls_on_a_few_notes_of_a_large_sample_does_not_overrun`.
`test_overrun_reveals_only_a_power_of_two_and_nothing_about_the_used_sample` asserts the bound that holds for more stalls.
