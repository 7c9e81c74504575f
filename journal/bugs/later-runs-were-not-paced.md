# From the second run on, a few open sites were not paced

**Found.** An independent test of the budget. In run 2, the only open site of three had dozens of visits instead of four.

**Cause.** The pace scaled the data positions, which include all runs, to the update count of the current run. The lead of
a site shrank by that ratio.

**Fix.** In a later run the token counts visits in `visit_counts`, a field that 0.6.0 also increments. Whenever their sum
is not the run's update count, the holder scales them to it. That gives zeros at a run's first update, and also repairs a
run that 0.6.0 began. Whether a site has ever trained is still read from the positions. Otherwise the sites that were closed
when a run began would count as relays, and the others would spend their share alone.

**Privacy.** The pace only delays visits, and reads only the ledger.

**Cost.** The token of a paced later run carries a second compressed array of counts.

**Test.** `test_open_sites_do_not_run_ahead_in_a_later_run` in `tests/simulator/test_paced_walk.py`.
