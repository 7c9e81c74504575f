# Two consortia on one site's notes stopped each other

**Found.** An independent test of the budget, in three ways.

**The second node started before its members.** A node that has never run counts as restored, so it wrote an unconfirmed
entry of zero cost, which stopped the first consortium's node. A node now writes no entry until it is verified, has a
cost, or knows that its spending is unknown. The first node then sees what it would see if the second had not been
started, which was always safe: an enrolment that has ever released is named in the other's reservation, and is waited
for under that name.

**The first consortium was paused.** The second waits until the first has named it in a witnessed reservation. That
request was not urgent, and a paused walk commits only urgent ones. It is urgent now. The condition for a release is
unchanged.

**A refusal of one second stopped the site until a restart.** The worker reported unknown spending as a spent budget,
after the step, when the node's own refusal had already ended. Nothing cleared the worker's again. It is now an ordinary
failed visit, and only the node's refusal keeps the site off the route. The same race existed for a new cohort, where a
second attempt after 5 s had covered short visits only. A refusal is now ignored if its cause may have ended since the
visit started. Readiness permits nothing: every charge is still checked in the worker, and every release in the node.

**Cost.** A node that shares its notes can cause one more record at each start.

**Test.** `test_enrolment_that_has_not_reached_its_members_stops_no_other` and
`test_paused_consortium_records_a_second_enrolment` in `tests/training/test_shared_spending.py`,
`test_unknown_spending_is_not_reported_as_a_spent_budget` in `tests/workers/test_repeated_failures.py`, and the first
test of `tests/workers/test_private_trainer.py`.
