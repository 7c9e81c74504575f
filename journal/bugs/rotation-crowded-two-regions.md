# The rotation put four acceptors into two of six regions

**Found by** an independent test of region outages, with nine sites in six regions. Losing two regions just after a rotation paused the walk.

**Cause.** The rotation limited the load of one region, and not that of a pair. It could replace the only site of a region.

**Fix.** It skips an acceptor whose replacement would raise the load of two regions above three.

**Cost.** The only site of such a region stays an acceptor.

**Test.** `test_rotation_leaves_at_most_three_acceptors_in_two_of_six_regions` in `tests/simulator/test_committees.py`.
