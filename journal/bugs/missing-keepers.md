# A few rounds without keepers stopped the walk for good

**Seen** once in a run of 300 real nodes on 16 cores at depth 96, without a fault. Saves stopped at 27 s, proposals at 36 s,
and the walk stood until the end at 60 s. No promise was broken. Whole weights took 13.6 MB per update, each acceptor spent
0.55 cores on loading and encoding them, and one grew to 3.2 GB.

**Trigger.** The coordinator committed past a record that it had not seen, found a hole in the backups, and reported no
keepers. The request for whole weights that should close such a hole expired during its download. Both are fixed in the
[backups](../diff-backups.md). A wrong guess was the lower priority of the compute threads, which had landed just before. Another
run with it was normal, but acceptors now keep their priority all the same.

**Amplification.** A receiver whose save has no keepers downloads the weights itself after about 6 s. At 20 updates a second
that is over 100 sites at once. Every request started a load of a snapshot and its diffs, without a bound, on the three threads
that also check diffs and build checkpoints. So the overload outlasted its cause.

**Fix.** Receivers wait longer by their index, so that about three download at a time, and a site prepares one such answer at
a time. One later round with keepers releases every waiting save. If keepers stay absent at a high rate, most saves are
therefore acknowledged late or not at all, although their updates are witnessed.

**Check.** On the same 300 nodes every round reported no keepers for 20 s. The saves a second in each 10 s were 20, 2, 2, 47 and 19,
the walk kept its rate, and the largest node ended at 0.5 GB. One run was made, and none with that injection before the fix.
