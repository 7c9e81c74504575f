# Adding a site just after a removal stalled saves for 92 s

**Found by** the simulator's schedule 310596. Acceptors that had the newer manifest rightly refused a record that shrank the committee. With lookahead the token moved on,
so no holder was silent, and only its full window ended the stall.

**Cause.** There were two reasons to refuse a record, and the watchdog knew only the other one.

**Fix.** The vote and the watchdog ask the same function, so such a record starts an election at once.

**Test.** `test_site_that_is_added_right_after_a_removal_stalls_no_small_consortium`.
