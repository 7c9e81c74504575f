"""Confirms that a quorum of the acceptors has this site's spending on disk.

Each voter of that quorum has stored it before accepting a record that closes the term. Costs
precede all later messages, so the acceptors of later terms have it too. A later confirmation
therefore returns it to this site, even if the site's own disk has gone back.
"""

import math
from collections.abc import Callable

from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import SpendingReply, SpendingRequest
from parallax_walk.engine.routing.spending_table import SpendingTable
from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.chain import TermId, get_term_id
from parallax_walk.protocol.records import Voter
from parallax_walk.protocol.state import get_remaining_lease_s
from parallax_walk.storage.layout import get_spending_key

RETRY_INTERVAL_S = 0.5


class SpendingQuorum:
    def __init__(self, context: Context, replica: Replica, table: SpendingTable) -> None:
        self._context = context
        self._replica = replica
        self._table = table
        # Whether a quorum has answered the last call of `request_confirmation`.
        self.is_confirmed = False
        # Called after a confirmation, and after a member's first reply.
        self.on_progress: Callable[[], None] = lambda: None
        self._request_id: int | None = None
        self._open_terms: dict[Voter, TermId] = {}
        self._sent_at, self._sent_term = -math.inf, get_term_id(replica.anchor)
        # The members that have replied since this process started.
        self._answered_sites = {context.site}
        self._asked_site = context.site
        # The newest request of each site whose spending is not on this site's disk yet.
        self._pending_requests: dict[int, SpendingRequest] = {}
        context.network.subscribe(SpendingRequest, self._receive_request)
        context.network.subscribe(SpendingReply, self._receive_reply)

    def request_confirmation(self) -> None:
        self._request_id, self._sent_at = self._context.create_id(), -math.inf
        self.is_confirmed, self._open_terms = False, {}
        self._context.request_poll()

    def list_unanswered(self) -> list[int]:
        """Return the members that have not answered `request_replies`."""
        return sorted(self._context.topology.static_view.members - self._answered_sites)

    def request_replies(self) -> None:
        if sites := self.list_unanswered():
            self._send_request(sites)

    def request_next_reply(self) -> None:
        """Ask one unanswered member, in rotation, so that simultaneous reboots cause no burst."""
        if sites := self.list_unanswered():
            self._asked_site = next((site for site in sites if site > self._asked_site), sites[0])
            self._send_request([self._asked_site])

    def poll(self) -> None:
        if self._request_id is None or self.is_confirmed or not self._replica.is_active:
            return
        anchor, now = self._replica.anchor, self._context.get_time()
        term = get_term_id(anchor)
        voters = {voter for voter, open_term in self._open_terms.items() if open_term <= term}
        if has_quorum(anchor, voters):
            self.is_confirmed = True
            self.on_progress()
        elif term != self._sent_term or now - self._sent_at >= RETRY_INTERVAL_S:
            self._sent_at, self._sent_term = now, term
            self._send_request([voter.site for voter in set(anchor.child_acceptors) - voters])

    def _send_request(self, sites: list[int]) -> None:
        spending = self._table.get_own_spending().select_newest_run()
        request = SpendingRequest(self._context.holder.boot_id, self._request_id or 0, spending)
        self._context.network.multicast(sites, request)

    def _receive_request(self, origin: int, request: SpendingRequest) -> None:
        self._table.merge_received({origin: request.spending})
        self._pending_requests[origin] = request
        self._send_replies()

    def _send_replies(self) -> None:
        replica, writer = self._replica, self._replica.writer
        is_voter = (
            replica.is_active and get_remaining_lease_s(replica.state, replica.environment) > 0
        )
        voter_id = replica.state.identity.voter_id if is_voter else None
        open_term = get_term_id(replica.state.acceptor.chain.tail)
        for site, request in list(self._pending_requests.items()):
            if writer.is_value_stored(get_spending_key(site)):
                del self._pending_requests[site]
                spending = self._table.get_spending(site)
                reply = SpendingReply(
                    request.boot_id, request.request_id, spending, voter_id, open_term
                )
                self._context.network.send(site, reply)
        if self._pending_requests:
            writer.call_when_stored(self._send_replies)

    def _receive_reply(self, origin: int, reply: SpendingReply) -> None:
        self._table.merge_received({self._context.site: reply.spending})
        if reply.boot_id != self._context.holder.boot_id:
            return
        if reply.request_id == self._request_id and reply.voter_id and not self.is_confirmed:
            self._open_terms[Voter(origin, reply.voter_id)] = reply.open_term
            self._context.request_poll()
        if origin not in self._answered_sites:
            self._answered_sites.add(origin)
            self.on_progress()
