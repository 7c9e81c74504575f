# A congested link was advertised after up to 100 s

**Found by** restoring the limit of 45 s in the test of a brief congestion.

**Symptom.** Both directions of a link carried 1.5 kB/s. Its ends advertised that after 51 to 72 s (four simulated seeds), and with two of the seeds the path then moved to a backup link for 120 s, although the link had recovered.

**Cause.** A round trip counted only when it had ended, and it waited in the queue that it should reveal. An echo's hold time counts twice, to allow for the neighbor's clock.
While that neighbor received nothing, its growing hold time gave round trips of down to -39 s.

**Fix.** A status that has no echo after 28 s counts as a late round trip. That is the longest interval between two statuses, on a clock of half the speed, plus the 4 s of the limit.
Two echoes of the same status differ only by their hold times, so no field is added, and a neighbor with 0.6.0 is measured too. Twelve seeds now take 31 to 38 s, and none moves the path.

**Cost.** Two dictionary operations for each status.

**Test.** `test_brief_congestion_is_advertised_and_moves_no_path_to_a_backup_link` and `test_link_is_congested_before_its_first_late_echo_arrives` in `tests/engine/test_congested_links.py`.
