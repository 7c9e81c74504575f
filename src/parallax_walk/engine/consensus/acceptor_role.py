"""When an acceptor votes and to whom, and filling the gaps of the chains that it is sent."""

import math

from parallax_walk.engine.consensus.coordinator import Coordinator
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.messages import GapRequest
from parallax_walk.engine.log.recipients import has_log, is_follower, is_log_site, list_log_sites
from parallax_walk.engine.messages import Propose
from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.inputs import AcceptLatest, RepeatVotes
from parallax_walk.protocol.voting import BATCH_DURATION_MS

# After this time without a vote, an acceptor does not wait for the end of a batch.
BATCH_TIMEOUT_S = 1.5 * BATCH_DURATION_MS / 1000
# Each record comes from another site, so short gaps are normal.
GAP_TIMEOUT_S = 0.2


class AcceptorRole:
    """With lookahead, the coordinator of the witness rounds also collects the votes."""

    def __init__(self, context: Context, replica: Replica, coordinator: Coordinator) -> None:
        self._context = context
        self._replica = replica
        self._coordinator = coordinator
        self._collector: int | None = None
        self._accepted_at = -math.inf
        # The first missing slot, and when it was first missed or last requested.
        self._gap = -1, 0.0
        context.network.subscribe(GapRequest, self._receive_gap_request)

    def poll(self) -> None:
        replica, chain, now = self._replica, self._replica.latest.chain, self._context.get_time()
        if chain.has_gap and is_follower(self._context, chain):
            self._request_gap(chain)
        if not chain.uncommitted_count or not is_log_site(chain, self._context.site):
            return
        is_batched = has_log(self._context, chain)
        collector = self._coordinator.find_coordinator() if is_batched else None
        if collector not in (None, self._collector) and self._collector is not None:
            replica.apply_input(RepeatVotes(collector))
        self._collector, accepted = collector, replica.state.acceptor
        is_batching = is_batched and now - self._accepted_at < BATCH_TIMEOUT_S
        replica.apply_input(AcceptLatest(collector, is_batching))
        if replica.state.acceptor is not accepted:
            self._accepted_at = now

    def _request_gap(self, chain: Chain) -> None:
        context, prefix, now = self._context, chain.get_linked_prefix(), self._context.get_time()
        first_slot = prefix.tail.slot + 1
        if self._gap[0] != first_slot:
            self._gap = first_slot, now
        elif now - self._gap[1] >= GAP_TIMEOUT_S:
            self._gap, later = (first_slot, now), chain.entries[len(prefix.entries) :]
            sites = {*list_log_sites(chain), later[0].record.author}
            sites.update(prefix.tail.next_holder[:1] if prefix.tail.next_holder else ())
            slots = {*range(first_slot, chain.tail.slot)} - {entry.record.slot for entry in later}
            context.network.multicast(sites - {context.site}, GapRequest(first_slot, max(slots)))

    def _receive_gap_request(self, origin: int, request: GapRequest) -> None:
        latest = self._replica.latest
        chain = latest.chain.keep_slots(request.first_slot - 1, request.last_slot + 1)
        if any(entry.record.slot == request.first_slot for entry in chain.entries) or (
            chain.anchor.slot > request.first_slot
        ):
            self._context.network.send(origin, Propose(Proposal(latest.ballot, chain), False))
