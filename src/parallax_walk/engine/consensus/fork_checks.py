"""Repeating a site's ancestry requests, answering them, and spreading a fork's proof."""

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.election_history import ElectionHistory
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import AncestryRequest
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.inputs import CheckAncestry
from parallax_walk.protocol.messages import AncestryReply, ForkProof
from parallax_walk.protocol.outputs import RequestAncestry
from parallax_walk.protocol.records import LedgerRow

# A few, because some rows have no certificate.
ANCESTRY_ROW_COUNT = 4


class ForkChecks:
    def __init__(self, context: Context, replica: Replica, neighbors: Neighbors) -> None:
        self._context = context
        self._replica = replica
        self._neighbors = neighbors
        self._elections = ElectionHistory(context, replica)
        self._requested_at = self._proof_sent_at = float("-inf")
        context.network.subscribe(AncestryRequest, self._receive_request)
        replica.subscribe(RequestAncestry, self._send_request)

    def poll(self) -> None:
        replica, now = self._replica, self._context.get_time()
        anchors = {site: item.committed.anchor for site, item in self._neighbors.list_statuses()}
        if any(anchor.election_slot > replica.anchor.slot for anchor in anchors.values()):
            replica.apply_input(CheckAncestry(anchors))
        if replica.fork is not None and now - self._proof_sent_at >= timeouts.NOTICE_INTERVAL_S:
            self._proof_sent_at = now
            proof = ForkProof(replica.fork)
            self._context.network.send_to_neighbors(self._neighbors.list_live(), proof)

    def _send_request(self, request: RequestAncestry) -> None:
        context, now = self._context, self._context.get_time()
        if now - self._requested_at >= timeouts.SURVEY_RESEND_INTERVAL_S:
            self._requested_at = now
            message = AncestryRequest(request.slot)
            context.network.send_to_neighbors(request.neighbors, message)
            distant_sites = sorted(context.topology.get_view().durable - {*request.neighbors})
            if distant_sites and self._replica.state.unconfirmed_hash == self._replica.anchor.hash:
                context.network.send(context.random.choice(distant_sites), message)

    def _receive_request(self, origin: int, request: AncestryRequest) -> None:
        """Answer also without rows, so that the sender asks other sites."""
        disk, writer, slot = self._context.host.disk, self._replica.writer, request.slot

        def send_rows(result: list[LedgerRow] | ParallaxError) -> None:
            rows = [] if isinstance(result, ParallaxError) else result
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
