# The dashboard's tiles cut off long steps

**Found by** a review of the clients. After a lossy recovery a step has 14 digits, which overflowed its tile.

**Cause.** A number has no place to wrap.

**Fix.** The figures wrap anywhere.

**Test.** `test_no_table_or_alert_is_cut_off` in `tests/serving/test_dashboard.py`, which now has such a step and checks the tiles.
