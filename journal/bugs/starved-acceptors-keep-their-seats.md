# Acceptors that are short of CPU time keep their seats, and saves are late (open)

- **Found by** [runs of 2,000 sites](../faults-at-full-size.md#2000-sites-both-engines-at-once), in which saves were 5 to 20 s late for 100 s, and downloads of checkpoints timed out.
- **Reproduced** with 20 simulated sites at depth 12 and [fixed costs of CPU time](../simulated-cpu-time.md). Five of seven acceptors get 13% of what they need, and every other site has enough.
  From 15 to 30 s later, the slowest update between two healthy sites waited 7 to 13 s for its save, with each of 8 seeds, and four or five of the starved sites still had their seats.
- **Cause:** An acceptor is replaced if its log is behind the commits. When every quorum needs a starved acceptor, the commits are as late as those logs, so most of them never seem behind.
  Nothing compares the acceptors with the sites that could replace them.
- **Controls,** at 20% of the need. With five starved sites outside the log, such updates waited at most 3.4 s (3 seeds). With three starved acceptors, each of 3 seeds had a report of a lag within 10 s, and two had replaced all three within 20 s.
- **A wrong guess:** that the cause is the limit of a lag, which grows with the time of a commit. With a fixed limit, saves were as late with each of 6 seeds, and all five kept their seats. The real runs with the old limits agree.
- **A wrong measure:** the oldest unsaved update. It is mostly one whose receiver is starved, which no change of acceptors would help.
- **Not shown:** that the real runs had this cause. There two or three machines lost cores, but every acceptor needed most of a core. No fix was built after the one that those runs rejected.
- **Tests:** `test_saves_are_timely_again_while_most_acceptors_are_starved` and `test_no_download_of_a_checkpoint_is_repeated` in `tests/simulator/test_starved_acceptors.py`, both expected failures.
