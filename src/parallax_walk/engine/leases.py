"""Renewing an acceptor's majority lease, and granting the leases of other sites."""

import math
from collections import Counter

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import LeaseGrant, LeaseRequest
from parallax_walk.engine.routing.network import CONTROL_SIZE
from parallax_walk.protocol.leases import LEASE_DURATION_S, Grant, may_grant_lease

# The share of the members that a renewal asks first, nearest first.
FIRST_REQUEST_SHARE = 0.6
MAX_RESEND_FACTOR = 6


class LeaseKeeper:
    def __init__(self, context: Context, replica: Replica) -> None:
        self._context = context
        self._replica = replica
        # The time of the last request to each site, and the number of requests since its grant.
        self._requested_at: dict[int, float] = {}
        self._request_counts: Counter[int] = Counter()
        context.network.subscribe(LeaseRequest, self._receive_request)
        context.network.subscribe(LeaseGrant, self._receive_grant)

    def poll(self) -> None:
        context, replica = self._context, self._replica
        lease, now = context.lease, context.get_time()
        if not replica.is_acceptor_site:
            lease.extend_grace_period(now)
            if context.site not in dict(replica.latest.chain.tail.child_acceptors):
                return
        if lease.expires_at - now > timeouts.LEASE_RENEWAL_MARGIN_S:
            return
        view = context.topology.get_view()
        lease.update_expiry(view.members, view.reachable)
        remaining_s = lease.expires_at - now
        if remaining_s > timeouts.LEASE_RENEWAL_MARGIN_S or not view.has_majority:
            return
        sites = sorted(view.reachable)
        if remaining_s > timeouts.LEASE_RENEWAL_MARGIN_S - timeouts.LEASE_FIRST_REQUEST_TIMEOUT_S:
            sites.sort(key=lambda site: context.network.get_cost_s(site, CONTROL_SIZE))
            del sites[1 + int(FIRST_REQUEST_SHARE * len(view.members)) :]
        self._send_requests(sites, now)

    def _send_requests(self, sites: list[int], now: float) -> None:
        """Ask those of `sites` whose grant is too old to end this renewal."""
        context = self._context
        min_grant_time = now + timeouts.LEASE_RENEWAL_MARGIN_S - LEASE_DURATION_S
        due_sites = [
            site
            for site in sites
            if context.lease.get_grant_time(site) <= min_grant_time
            and now >= self._get_resend_time(site)
        ]
        if due_sites:
            self._requested_at.update(dict.fromkeys(due_sites, now))
            self._request_counts.update(due_sites)
            request = LeaseRequest(self._replica.anchor.generation, context.holder.boot_id, now)
            context.network.multicast(due_sites, request)

    def _get_resend_time(self, site: int) -> float:
        """Wait longer after each request, since an overloaded site answers all of them late."""
        factor = min(max(1, self._request_counts[site] - 1), MAX_RESEND_FACTOR)
        return self._requested_at.get(site, -math.inf) + factor * timeouts.LEASE_RESEND_INTERVAL_S

    def _receive_request(self, origin: int, request: LeaseRequest) -> None:
        if may_grant_lease(self._context.manifest.generation, request.generation):
            grant = Grant(request.requested_at, self._replica.state.identity.has_lost_state)
            self._context.network.send(origin, LeaseGrant(request.boot_id, grant))

    def _receive_grant(self, origin: int, message: LeaseGrant) -> None:
        context, now = self._context, self._context.get_time()
        if message.boot_id == context.holder.boot_id and message.grant.requested_at <= now:
            context.lease.add_grant(origin, message.grant)
            del self._request_counts[origin]
            if not context.lease.is_valid(now):
                context.request_poll()
