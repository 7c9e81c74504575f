# A read that overran its reserve showed in the step's time

**Found.** A review of the journal.

**Cause.** The step used the sample whose reading had overrun, so its duration said something about it.

**Fix.** Steps, surveys and reports discard such a sample and draw again under the doubled reserve. This is
partial: the delay still shows that some sample was slow, and a used sample is one that was fast enough.
Refusing the step would show as much, and no fixed reserve covers a stall of unbounded length.

**Cost.** One more reading after an overrun.

**Test.** `test_sample_whose_reading_overran_is_not_used`, and the expected failure after it.
