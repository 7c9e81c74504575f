# The simulator did not know a member that was added and removed again

**Found by** a sweep of the simulator, as "no update in 60 s" at seed 46324772. After a blackout, the sites asked for `recover` because a member had been removed.

**Cause.** The site had been added and removed after the anchor's manifest. The engine is right to pause: if the rebooted disks are images, that site may hold a newer save.
The checker looked only at the members of the anchor's own manifest.

**Fix.** It counts the members of every later manifest too. That also withdraws its exemption for a resumption past such a site.

**Cost.** None. The engine is unchanged.

**Test.** `test_blackout_needs_recovery_if_a_site_was_added_and_removed_since_the_anchor` in `tests/simulator/test_committees.py`.
