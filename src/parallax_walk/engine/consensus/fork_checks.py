"""Repeating a site's ancestry requests, answering them, and spreading a fork's proof."""

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.election_history import ElectionHistory
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.ledger.stored_rows import CERTIFICATE_INTERVAL
from parallax_walk.engine.messages import AncestryRequest
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.inputs import CheckAncestry
from parallax_walk.protocol.learning import is_descent_hidden
from parallax_walk.protocol.messages import AncestryReply, ForkProof
from parallax_walk.protocol.outputs import RequestAncestry
from parallax_walk.protocol.records import LedgerRow

# The rows that are searched for a certificate.
ANCESTRY_ROW_COUNT = 2 * CERTIFICATE_INTERVAL


class ForkChecks:
    def __init__(self, context: Context, replica: Replica, neighbors: Neighbors) -> None:
        self._context = context
        self._replica = replica
        self._neighbors = neighbors
        self._elections = ElectionHistory(context, replica)
        self._requested_at = self._proof_sent_at = float("-inf")
        context.network.subscribe(AncestryRequest, self._receive_request)
        context.network.subscribe(AncestryReply, self._receive_reply)
        replica.subscribe(RequestAncestry, self._send_request)

    def poll(self) -> None:
        replica, now = self._replica, self._context.get_time()
        distant = self._neighbors.distant_anchor
        if distant is not None and not self._context.topology.is_running(distant[0]):
            self._neighbors.distant_anchor = None
        witnessed = replica.witnessed.anchor
        if self._neighbors.has_election_after(witnessed.slot):
            replica.apply_input(CheckAncestry(self._neighbors.get_anchors()))
        if replica.fork is None and self._may_be_stale():
            self._send_request(RequestAncestry((), witnessed.slot))
        if replica.fork is not None and now - self._proof_sent_at >= timeouts.NOTICE_INTERVAL_S:
            self._proof_sent_at = now
            proof = ForkProof(replica.fork)
            self._context.network.send_to_neighbors(self._neighbors.list_live(), proof)

    def _may_be_stale(self) -> bool:
        """Return whether the anchor does not advance, and a neighbor cannot catch up."""
        known = self._context.topology.advertisements
        idle_s = self._context.get_time() - self._replica.committed_at
        return idle_s > timeouts.MIN_SILENCE_TIMEOUT_S and any(
            site in known and known[site].is_stale for site in self._neighbors.statuses
        )

    def _receive_reply(self, origin: int, reply: AncestryReply) -> None:
        topology, entries = self._context.topology, reply.committed.entries
        is_distant = origin in topology.advertisements and origin not in self._neighbors.statuses
        if is_distant and entries and is_descent_hidden(self._replica.state, entries[0].record):
            self._neighbors.distant_anchor = topology.get_holder(origin), entries[0].record
            self._context.request_poll()

    def _send_request(self, request: RequestAncestry) -> None:
        context, now = self._context, self._context.get_time()
        if now - self._requested_at >= timeouts.SURVEY_RESEND_INTERVAL_S:
            self._requested_at = now
            message = AncestryRequest(request.slot)
            neighbors = [site for site in request.neighbors if site in self._neighbors.statuses]
            context.network.send_to_neighbors(neighbors, message)
            distant_sites = sorted(context.topology.get_view().durable - {context.site, *neighbors})
            is_unconfirmed = self._replica.state.unconfirmed_hash == self._replica.anchor.hash
            if distant_sites and (is_unconfirmed or not neighbors):
                context.network.send(context.random.choice(distant_sites), message)

    def _receive_request(self, origin: int, request: AncestryRequest) -> None:
        """Answer also without rows, so that the sender asks other sites."""
        disk, writer, slot = self._context.host.disk, self._replica.writer, request.slot

        def send_rows(result: list[LedgerRow] | ParallaxError) -> None:
            rows = [] if isinstance(result, ParallaxError) else result
            rows = rows[:4] + [row for row in rows[4:] if row.signed_certificate][:1]
            election_id = self._elections.get_election_id(slot)
            reply = AncestryReply(slot, rows, self._replica.committed, election_id)
            if origin in self._neighbors.statuses:
                self._context.network.send_to_neighbors([origin], reply)
            else:
                self._context.network.send(origin, reply)

        def read_rows() -> None:
            self._context.disk.run_read(
                lambda: disk.store.read_rows(slot, ANCESTRY_ROW_COUNT), send_rows
            )

        if writer.is_hung or not 0 < slot <= self._replica.anchor.slot:
            send_rows([])
        elif writer.storage_error is not None:
            read_rows()
        else:
            # The newest rows may still be in the writer's queue.
            writer.call_when_stored(read_rows)
