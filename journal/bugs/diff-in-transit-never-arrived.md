# A diff that was appended in transit never arrived, and the walk stood still

**Found by** `test_site_that_cannot_send_weights_costs_at_most_two_regenerations`, shortly after [holders began to append diffs in transit](../diff-quorum.md). No release had the bug.

**Symptom.** Every recipient discarded one site's chunks. That site appended an update, no later record was committed, and all sites passed for minutes.

**Cause.** A neighbor answered the probe behind the chunks whether or not it had kept them. The acceptors suspected the token only if the author of a missing diff was unreachable,
and a holder resigns only once 128 records are uncommitted.

**Fix.** A neighbor that is a recipient answers only if it has the intact diff. One that only relays cannot know, so acceptors also start an election once no source has delivered
an uncommitted diff, and nothing was committed for as long as a holder would wait. The author's next diffs need their receipts.

That still stopped saves for up to 19 s, twice. The wait was the holder's, which must outlast an overload, and the discarded result counted as staged, so it was appended once more.
An acceptor now suspects the token after 2 s if so many acceptors have *answered* that they lack the diff that no quorum can have it, and the author has not delivered it either.
An overload delays answers, but causes no such answer for a diff that had its receipts. A discarded result that never had them waits for them.

**Cost.** Behind a mere relay, such a fault stops saves once, for 1.7 to 2.2 s (simulated, eight seeds). Before diffs were appended in transit, the site only passed, and the longest gap was 0.4 s.
A relay that stalls for 2 s with the only copies of a diff now causes an election. The discarded results are used again.

**Tests.** That test, and `test_walk_resumes_if_a_diff_that_was_appended_in_transit_reaches_no_acceptor` in `tests/engine/test_diffs_in_transit.py`. `test_diff_that_reaches_no_acceptor_stops_saves_for_at_most_five_seconds` covers the gap.
