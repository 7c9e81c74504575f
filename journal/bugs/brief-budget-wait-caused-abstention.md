# A restored site abstained from the publication check while it waited for replies

**Found by** an independent test, as a lead. Six real nodes showed it in 12 of 12 restores during which one member was suspended for 5 s.

**How it showed.** The site reported that it "cannot use its notes or its budget file", although both worked, and the version was judged without it.

**Cause.** A site evaluates as soon as it has caught up, which precedes the last member's reply about its spending. Every refusal of the
budget became the same abstention, and an abstention is final for its verdict.

**Fix.** An evaluation first waits up to 10 s for replies about the spending or the enrolment. After a timeout, later evaluations do not
wait. Unknown spending has its own cause, `spending_unknown`. None of 12 such restores then gave an abstention.

**Cost.** While a member is down, a restored site's first report is 10 s late.

**Tests.** `test_restored_site_waits_for_replies_instead_of_abstaining` and the two tests after it, and
`test_refusal_between_catching_up_and_the_last_reply_counts_as_a_wait`.
