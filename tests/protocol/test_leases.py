"""The majority lease of an acceptor among nine members."""

from parallax_walk.protocol.leases import LEASE_DURATION_S, Grant, MajorityLease, may_grant_lease

MEMBERS = frozenset(range(9))


def create_lease(request_times, restored=(), reachable=MEMBERS):
    lease = MajorityLease()
    for site, requested_at in request_times.items():
        lease.add_grant(site, Grant(requested_at, site in restored))
    lease.update_expiry(MEMBERS, reachable)
    return lease


def test_lease_runs_from_the_oldest_request_of_the_newest_majority():
    lease = create_lease({site: 100.0 + site for site in range(6)})
    assert lease.is_valid(100.9 + LEASE_DURATION_S)
    assert not lease.is_valid(101.0 + LEASE_DURATION_S)


def test_minority_and_other_sites_grant_no_lease():
    assert not create_lease(dict.fromkeys([0, 1, 2, 3, 9], 0.0)).is_valid(0.0)
    assert not create_lease(dict.fromkeys(range(4), 0.0), reachable={0, 1, 2, 3}).is_valid(0.0)


def test_restored_site_counts_only_once_every_reachable_member_has_granted():
    request_times = dict.fromkeys(range(5), 0.0)
    assert not create_lease(request_times, restored=[4]).is_valid(0.0)
    assert create_lease(request_times, restored=[4], reachable=set(range(5))).is_valid(0.0)


def test_delayed_grant_does_not_replace_a_newer_one():
    lease = create_lease({0: 5.0})
    lease.add_grant(0, Grant(1.0, False))
    assert lease.get_grant_time(0) == 5.0


def test_fenced_site_grants_no_lease():
    assert [may_grant_lease(1, generation) for generation in range(3)] == [False, True, True]


def test_grace_period_admits_votes_but_no_reads():
    lease = MajorityLease()
    assert lease.is_lapsed(0.0)
    lease.extend_grace_period(0.0)
    assert (lease.is_lapsed(1.0), lease.is_valid(1.0)) == (False, False)
    assert lease.is_lapsed(LEASE_DURATION_S)
