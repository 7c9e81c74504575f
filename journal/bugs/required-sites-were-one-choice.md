# The status called a sufficient set of sites required

**Found by** an independent test of the operator's tools. With five of nine sites stopped, the dashboard said "Required sites, all 4",
and starting one site resumed the walk. The runbook would have advised a needless `recover`.

**Cause.** A site cannot see which sites run behind its stopped neighbors. It names a set that ends the pause in the worst
case, and that set was presented as necessary.

**Fix.** A pause knows whether its set is the only one. If not, `has_alternative_sites` is true, and the reason, `parallax status` and the
dashboard say that fewer or other sites may be enough. The runbook advises `recover` only once every site that can return is up.

A second test showed "any 2" of four acceptors as the only choice, where one of them and any other member sufficed. That is now
marked too.

**Cost.** None.

**Tests.** `test_pause_at_a_cut_off_site_says_that_fewer_sites_may_end_it` in `tests/engine/test_lost_acceptors.py`.
