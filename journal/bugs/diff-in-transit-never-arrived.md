# A diff that was appended in transit never arrived, and the walk stood still

**Found by** `test_site_that_cannot_send_weights_costs_at_most_two_regenerations`, shortly after [holders began to append diffs in transit](../diff-quorum.md). No release had the bug.

**Symptom.** Every recipient discarded one site's chunks. That site appended an update, no later record was committed, and all sites passed for minutes.

**Cause.** A neighbor answered the probe behind the chunks whether or not it had kept them. The acceptors suspected the token only if the author of a missing diff was unreachable,
and a holder resigns only once 128 records are uncommitted.

**Fix.** A neighbor that is a recipient answers only if it has the intact diff. One that only relays cannot know, so acceptors also start an election once no source has delivered
an uncommitted diff, and nothing was committed for as long as a holder would wait. The author's next diffs need their receipts.

That still stopped saves for up to 19 s, twice. The wait was the holder's, which must outlast an overload, and the discarded result counted as staged, so it was appended once more.
An acceptor now suspects the token after 4 s if so many acceptors have *answered* that they lack the diff that no quorum can have it, and the author has not delivered it either.
An overload delays answers, but causes no such answer for a diff that had its receipts. A discarded result that never had them waits for them.

That wait was 2 s at first. A review of the promises objected that a diff which is merely 3 s late then caused an election, where a silent holder is given 4 s.

**Cost.** Behind a mere relay, such a fault stops saves once, for about 4 s. Before diffs were appended in transit, the site only passed, and the longest gap was 0.4 s.
A diff that is over 4 s late on every path, the author's own reply included, still causes an election. The discarded results are used again.
Late and lost cannot be told apart, so the only alternatives are a longer stall of all saves, or waiting for receipts, which costs [about a tenth of the rate](../diff-quorum.md#what-it-gains).

**Slow links.** Twenty simulated sites at depths 3 and 8 ran for 10 s after one site's links had become slow. When a diff of 20 kB took 2 to 6 s on its uploads, none of 25 seeds had an election, with either timeout or in 0.6.0.
When the links carried only 1 to 4 kb/s each way, heartbeats stalled too: 16 seeds had 27 elections with either timeout, and 17 in 0.6.0.

**Tests.** That test, and `test_walk_resumes_if_a_diff_that_was_appended_in_transit_reaches_no_acceptor` in `tests/engine/test_diffs_in_transit.py`. `test_diff_that_reaches_no_acceptor_stops_saves_for_at_most_five_seconds` covers the gap, and `test_diff_that_is_three_seconds_late_causes_no_regeneration` the late diff.
