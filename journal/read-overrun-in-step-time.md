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
keeps its thread and its snapshot until the worker ends. A disk that stalls on a second unit of a sample can
still overrun: it counts as a slow machine, because [omitting more gave wrong results](stalled-disk-gives-empty-sample.md).

**Test.** `test_sample_whose_reading_overran_is_not_used` and
`test_disk_that_stalls_on_one_note_does_not_show_in_the_duration`. An expected failure after it shows many stalls.
