# A general shortage of CPU time replaced one healthy acceptor after another

- **Found by** a simulation that adds 10 ms to every callback of 12 sites, written for the reports of needless replacements on 600 nodes. Those reports had [another cause](../acceptor-changes.md).
- **Symptom.** An acceptor was replaced every 10 to 20 s, and each new learner downloaded complete weights from the overloaded sites.
- **Cause.** The coordinator collects the votes and runs the witness rounds, and so handled 2.6 times the frames of another acceptor. Its log fell behind first, and it was replaced as a slow site. The role then passed to the next acceptor, with the same result.
- **Fix.** A coordinator that has been behind for 1.5 s yields the role for 15 s, and keeps its log. Only if it lags for a further 5 s without the role does it count as slow. It advertises `is_lagging` with the extension `is_yielding`, so release 0.6.0 picks the same new coordinator, and may replace the site as before.
- **A second path** appeared once a report of repeated suspensions lasted 5 s. The coordinator's queue delayed its ticks, and it was replaced for those. Such suspensions now also make it yield, and count against it only if one comes over 5 s later.
- **Test.** `test_equal_load_replaces_no_acceptor` in `tests/simulator/test_cpu_shortage.py` has five seeds, and 60 passed in one run by hand, or 24 of 24 after the second change. `test_coordinator_that_also_lags_without_its_role_is_replaced` is in `tests/engine/test_diff_log.py`.
- **Cost.** A coordinator that is really slow loses its role 3.5 s earlier, and its seat 1.5 s later. One that is really suspended again and again keeps its seat at least 5 s longer, and up to 15 s. Each yield costs two advertisements.
- **A third path.** In a later run by hand, seeds 16 and 52 of the first 60 replaced an acceptor. [That is fixed too](late-log-fetched-complete-weights.md).
