# Replies that queued on a slow link timed out

**Found** when a new field in a record made the test of a slow site under lookahead fail. Without that field, 4 of 21 seeds also
exceeded its limit of 3 pending saves at some time, and two reached 8.

**Cause.** A site fetches the weights of several saves at once, and each request's timeout allowed for one transfer. A reply that waited
behind another was given up and requested again. It still crossed the link, but counted as silence, so further requests timed out, and the holder
stopped waiting for its saves.

**Fix.** A chunk of any reply, also to an abandoned request, counts as progress, and restarts the timeouts of later requests of its priority.
Earlier requests are finitely many, so every wait still ends. In 40 seeds at most 3 saves were pending, and in the worst
one timeouts fell from 32 to 2.

**Cost.** A lost reply is noticed only after the replies ahead of it have arrived.

**Test:** `test_saves_of_a_slow_site_do_not_pile_up_under_lookahead`, which now checks the limit throughout the run.

The same field broke the set-up of `test_version_list_of_another_history_is_not_merged`. It needed two histories to publish at different
steps, which 5 of 21 seeds do not. The test now adds such a version itself.
