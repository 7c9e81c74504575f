# Checks had become looser than in 0.6.0

**Found by** a review of the checks' changes since cd6ee57b.

**Cause.** Allowances were added where a stricter check or another seed had failed.

| The check accepted | Now | What that showed |
|---|---|---|
| Any pass and age for 30 s after a change of acceptors or a manifest | Neither is an excuse | [A late tail was used a round later](late-tail-was-used-a-round-later.md) |
| Any pass and age while no quorum was reachable | The declared rates of all links count | |
| Passes of a site whose visit was short against the links' delays | Only a visit of over eight times the median, as in 0.6.0 | |
| A debt after a cut of one link, or a lost frame | Only after a suspension, an outage of all links, delayed frames or a failing machine | |
| The whole debt of a site that ever had a fault on a link | The exclusion ends 30 s after the fault, or when a measured rate must have expired. Delays that recur without an advertised fault still allow the whole debt, as documented | |
| A congestion of 27 s, and an advertisement within 135 s on one seed | Both ends advertise within 45 s, and no path moves, on four seeds | [Advertised late](congested-link-advertised-late.md) |
| Two failing seeds for a holder with slow uploads | None of four without privacy. With privacy, only if its result waited for a reservation | Open: 6 of 71 seeds take 46 to 159 s. Without privacy, none of 41 took over 33 s |
| A slow relay for 30 s, on two seeds | 90% of the rate from 20 s, on four seeds | Open: 2 of 8 seeds have 90% from 10 s, and one run had 42%. The one that 0.6.0 required had passed by its seed |
| Eight tries, and 2 to 12 unplanned sites, for a short notice | One try, and 2 to 5. The next holder waits 0.2 s for the advertisement | |
| No liveness check after a forged `grid_multiple` | A plain test, since that bug is fixed | |

The checker of copies, the eligibility of sites, the release check's waits and the added wait in `test_live_versions.py` were compared by reading, and accept nothing more than before.
The test of a blackout without the receiver's region no longer restores the receivers of later records, whose witnessed weights could be lost with all of their disks. It was left so.

**Tests.** `tests/simulator/test_slowness_checker.py` and `test_exclusions.py` plant bugs behind these allowances.

## A second review

Someone who had written none of them read the changes since cd6ee57b to the simulator's checkers, the release check, two models and the changed tests of the engine and the simulator, and ran 29 of those cases as 0.6.0 had them.
24 pass unchanged. One fails because it deletes files without telling the checker, and four are in the first three rows. These changes accept more than before, and had no review yet:

| Check | Change | Verdict |
|---|---|---|
| `test_charge_that_hangs_after_the_last_state_write_ends_the_visit` | Only one visit hangs, and the saves get up to 1.2 s more | The old form fails today, and was wrong: a first failure excludes no site, so a second hung turn can precede the saves. That happens with 3 of 20 seeds in 0.6.0, and with 6 today. The token leaves after 28.2 to 28.5 s in both, and the new form limits that |
| `test_receivers_take_turns_and_all_save_once_the_keepers_return` | Other messages are lost, and downloads are counted until 1 s after the first | The old trigger starts no download any more. The limit of half of the sites and the saves of all steps are unchanged |
| `test_receiver_stores_the_weights_itself_if_only_four_acceptors_have_them` | Any receiver may download | The old form named a site that need not be a receiver. The checker counts five copies for each save |
| `test_planted_bug_fails_its_scripted_case` | Up to 12 seeds for each bug | It can hide no failure of the system. The first seed catches all 17 bugs of 0.6.0 |
| `test_site_too_slow_for_a_tail_gets_none_and_trains_also_after_an_election`, `test_no_read_goes_back_and_no_step_repeats_after_a_lossy_recovery`, `test_backups_need_no_request_unless_author_and_receiver_are_log_sites` | A wait for the premise, a witnessed record as the lost one, and one periodic snapshot | The old forms pass too. Each change admits only documented behavior |
| `test_walk_avoids_a_site_whose_links_stall_briefly` | An expected failure on several seeds | The seed of 0.6.0 still passes, and the bug is a known issue |
| Most of `test_diff_backups.py` | Runs with `diffs`, which is not the default design | With `snapshots`, 21 of 26 cases pass. The other five require a rebuild from diffs, a copy of a diff or a pause for a lost one, which the snapshot makes unnecessary |
| The liveness check | A stall may last one deadline for each of up to four skips by hung trainers. It expects no progress where a restored disk can have missed a recovery | The first counts only injected faults. The second is the recorded cost of a safety fix |

Only the [only-disk test](save-depended-on-a-chain-of-diffs.md) had lost a requirement.
