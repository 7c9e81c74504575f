# A failed early visit logged no `visit_failed`

**Found by** a rerun of an earlier reproduction, in which a site's length survey fails. The log had only `early_visit_dropped`, with the cause "the token did not arrive".

**Cause.** A failure was logged by the turn that took it. One that ends the trainer's readiness takes the site off the route, so the site has a turn only
if the token is already on its way. Otherwise the visit expired, and its error was never logged. The first guess, the commit that drops a visit when lookahead ends, was wrong: that drops nothing here.

**Fix.** A failed visit that is dropped logs `visit_failed` with its own cause. **Cost.** None.

**Test.** `test_failure_that_takes_the_site_off_the_route_is_logged_once`.
