"""Repeating a starting site's ancestry requests, answering them, and spreading a fork's proof."""

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.ledger.stored_rows import read_requested_rows
from parallax_walk.engine.messages import AncestryRequest
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.inputs import CheckAncestry
from parallax_walk.protocol.messages import AncestryReply, ForkProof
from parallax_walk.protocol.outputs import RequestAncestry
from parallax_walk.protocol.records import LedgerRow


class ForkChecks:
    def __init__(self, context: Context, replica: Replica, neighbors: Neighbors) -> None:
        self._context = context
        self._replica = replica
        self._neighbors = neighbors
        self._requested_at = self._proof_sent_at = float("-inf")
        context.network.subscribe(AncestryRequest, self._receive_request)
        replica.subscribe(RequestAncestry, self._send_request)

    def poll(self) -> None:
        replica, now = self._replica, self._context.get_time()
        if not replica.is_caught_up:
            statuses = self._neighbors.list_statuses()
            replica.apply_input(CheckAncestry({s: item.committed.anchor for s, item in statuses}))
        if replica.fork is not None and now - self._proof_sent_at >= timeouts.NOTICE_INTERVAL_S:
            self._proof_sent_at = now
            proof = ForkProof(replica.fork)
            self._context.network.send_to_neighbors(self._neighbors.list_live(), proof)

    def _send_request(self, request: RequestAncestry) -> None:
        now = self._context.get_time()
        if now - self._requested_at >= timeouts.SURVEY_RESEND_INTERVAL_S:
            self._requested_at = now
            message = AncestryRequest(request.slot)
            self._context.network.send_to_neighbors(request.neighbors, message)

    def _receive_request(self, origin: int, request: AncestryRequest) -> None:
        """Answer also without rows, because the sender waits for every neighbor."""
        disk, writer, slot = self._context.host.disk, self._replica.writer, request.slot

        def send_rows(result: list[LedgerRow] | ParallaxError) -> None:
            reply = AncestryReply(slot, [] if isinstance(result, ParallaxError) else result)
            self._context.network.send_to_neighbors([origin], reply)

        def read_rows() -> None:
            disk.run_io(lambda: read_requested_rows(disk.store, [range(slot, slot + 2)]), send_rows)

        if writer.is_hung or not 0 < slot <= self._replica.anchor.slot:
            send_rows([])
        elif writer.storage_error is not None:
            read_rows()
        else:
            # The newest rows may still be in the writer's queue.
            writer.call_when_stored(read_rows)
