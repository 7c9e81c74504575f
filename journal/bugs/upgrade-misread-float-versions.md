# Versions that 0.4.0 stored as floats hid later changes

**Found.** An independent test of the notes fixes. Amendments and retractions after the time
20270105120000.000 were skipped.

**Cause.** The float lost its zeros, no longer parsed, and was compared with seconds since 1970.

**Fix.** The zeros are restored, and rounding is tolerated. A float counts as a timestamp only in a
plausible range; otherwise a comparison with a time asks for the format.

**Cost.** Against such a float, times within 10 ms are equal.

**Test.** `tests/releases/test_notes_0_4_0.py`.
