# A diff that was appended in transit never arrived, and the walk stood still

**Found by** `test_site_that_cannot_send_weights_costs_at_most_two_regenerations`, shortly after [holders began to append diffs in transit](../diff-quorum.md). No release had the bug.

**Symptom.** Every recipient discarded one site's chunks. That site appended an update, no later record was committed, and all sites passed for minutes.

**Cause.** A neighbor answered the probe behind the chunks whether or not it had kept them. The acceptors suspected the token only if the author of a missing diff was unreachable,
and a holder resigns only once 128 records are uncommitted.

**Fix.** A neighbor that is a recipient answers only if it has the intact diff. One that only relays cannot know, so acceptors also start an election once no source has delivered
an uncommitted diff, and nothing was committed for as long as a holder would wait. The author's next diffs need their receipts.

**Cost.** Behind a mere relay, such a fault still stops saves for about 16 s, twice: the discarded result is proposed once more. Before, the site only passed.

**Tests.** That test, and `test_walk_resumes_if_a_diff_that_was_appended_in_transit_reaches_no_acceptor` in `tests/engine/test_diffs_in_transit.py`. An expected failure there shows the remaining gap between saves.
