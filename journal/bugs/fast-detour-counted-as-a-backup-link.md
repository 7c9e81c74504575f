# A fast detour counted as a backup link

**Found by** an independent test of the core. A 1000 Mb/s link dropped to 24 kb/s among links of 200 Mb/s, and stayed in use.
The walk saved 95 updates instead of 232, with 3 regenerations.

**Cause.** The [rule for backup links](congestion-moved-paths-to-a-backup-link.md) compared only declared rates.

**Fix.** A detour that carries complete weights within 0.25 s is always used.

**Cost.** Brief congestion moves paths to such a detour for 120 s. With larger adapters, the congested link still stays in use.

**Test.** `test_congested_link_is_avoided_if_a_slower_detour_is_fast_enough` in `tests/engine/test_congested_links.py`.
