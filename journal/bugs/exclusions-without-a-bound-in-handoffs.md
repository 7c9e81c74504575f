# A site could be off the route for any number of turns, also without a fault of its own

**Found by** a review of the checks, which compared them with those of 0.5.0. A restored check then showed the second case.

**Symptom.** After 7 s of delayed frames a site was excluded for 127 s, about 4,500 turns against a bound of 33. A site whose suspensions had ended
stayed off the route for minutes. A healthy site behind a congested link between two others was excluded for 179 s, and one that waited for a witness round after a restart for 60 s.

**Cause.** An exclusion was limited only in the walk's time. Every charged delay led to one, although a regeneration or a wait for weights can be another
site's fault. A measured rate, which lasts 120 s, was charged in every turn, although no delay was observed.

**Fix.** An exclusion ends after max(1,024, 8N) records, and that of a slow disk after half as many. A delay outside the site's own visit excludes it only
while it advertises a fault, or if it recurs at that site alone. A measured rate is charged only within 15 s of evidence, and the wait to read a reservation never.
[The design entry](../exclusion-bounds.md) has the options.

**Cost.** The walk state has one more field while a site has a debt, which 0.6.0 passes on. Where turns take under 0.6 s, a trainer that always hangs takes more
than 5% of the time. Sites behind one congested link keep their turns, so that link slows the whole walk until paths avoid it.
Two sites that begin to delay every turn together, and show no fault, both stay on the route.

**Tests.** `tests/simulator/test_exclusions.py`, `tests/walk/test_penalties.py`, `test_turn_that_a_distant_link_delays_is_no_failed_visit_and_excludes_no_site`,
and the returns within 15 s in `tests/simulator/test_suspended_site.py`.
