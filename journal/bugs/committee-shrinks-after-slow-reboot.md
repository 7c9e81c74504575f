# The committee shrank after a reboot with a slow disk

**Found by** an independent test of disk faults. Four of five sites rebooted with slow disks, and an update was saved
with one vote. After one such reboot and one failure, four healthy sites of five stayed paused.

**Cause.** A site advertises voter id 0 until its new id is stored. `create_committee` left such sites out, and the
quorum follows from the committee's length. No protocol rule checked that length.

**Fix.** No site is left out: it keeps its previous id, or gets id 0, which never votes and counts as rebooted in a
resumption. Acceptors do not vote for a committee below min(7, members), and a resumption does not adopt one that
was only proposed. One that an acceptor of 0.4.0 already accepted may be committed, so a later ballot still completes it.
Refusing the whole message was rejected for that reason: it would also have blocked the surveys of `recover`.

A holder keeps the current committee while the next would have fewer known ids than a quorum. Otherwise adding a fourth site
to three would pause the walk until that site first starts.

**Cost.** None known.

**Tests.** `tests/simulator/test_committees.py`. The simulator checks the size of every chosen or recovered committee.
