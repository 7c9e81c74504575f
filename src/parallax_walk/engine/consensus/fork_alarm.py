"""Passing the proof of a fork from neighbor to neighbor, so that both histories stop."""

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import ForkProof
from parallax_walk.engine.routing.neighbors import Neighbors


class ForkAlarm:
    """A fork that was found in rows without certificates stops only the site that found it."""

    def __init__(self, context: Context, replica: Replica, neighbors: Neighbors) -> None:
        self._context = context
        self._replica = replica
        self._neighbors = neighbors
        self._sent_at = float("-inf")
        context.network.subscribe(ForkProof, self._receive_proof)

    def poll(self) -> None:
        fork, now = self._replica.state.fork, self._context.get_time()
        if fork is not None and now - self._sent_at >= timeouts.NOTICE_INTERVAL_S:
            self._sent_at = now
            self._context.network.send_to_neighbors(self._neighbors.list_live(), ForkProof(fork))

    def _receive_proof(self, origin: int, proof: ForkProof) -> None:
        if self._replica.state.fork is not None:
            return
        for row in (proof.fork.own_row, proof.fork.other_row):
            if (
                row.certificate is None
                or row.record.manifest_serial > self._context.manifest.serial
            ):
                return
            self._context.verify_certificate(row.record, row.certificate)
        self._replica.report_fork(proof.fork.own_row, proof.fork.other_row)
