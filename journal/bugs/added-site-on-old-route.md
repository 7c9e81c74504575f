# Adding a site crashed the next holder

**Found by** simulator seed 46002247 of 0.4.0, and then an independent test on real nodes, as an `IndexError`.

**Cause.** A manifest that added a site arrived during a visit. The update kept the serial under which it was trained,
but its route named the new site. A receiver without the new manifest accepted the record, and looked that site up.

**Fix.** A turn plans its route among the members at its start, and a record with an outdated serial does not change the
committee. The next holder's `membership` record brings the site in. A stopping holder now writes that record before its skip.
Raising the update's serial was no option, because a replay takes the training settings from it.

**Cost.** The new site joins the route one record later.

**Test.** `test_site_that_is_added_during_a_visit_is_not_on_the_route_of_that_update` in `tests/simulator/test_committees.py`.
