# Brief congestion moved the walk to a backup link

**Found by** an independent test of links. Two groups of four real nodes shared a 1000 Mb/s link and a 0.5 Mb/s link. After 15 s of congestion
on the first, the walk saved 43 updates in 100 s instead of 545, with 3 regenerations.

**Cause.** Paths [avoided the link](congested-links-hid-the-token.md) for 120 s, whatever the rate of the detour. The link was still live, so timeouts did not allow for the queue on the backup link.

**Fix.** A congested link stays in use if its widest detour over uncongested links is more than 4 times slower by declared rates.

**Cost.** Such a link also stays in use under lasting congestion, as in 0.4.0. While any link is congested, each change of links costs one more pass over all links.

**Test.** `test_brief_congestion_moves_no_path_to_a_backup_link` in `tests/engine/test_congested_links.py`.
