"""Holding the weights of a certificate on disk for the witness round that is about to start."""

from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import KeepWeights, WeightsKept
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.witnessing import MAX_OPEN_ROUND_COUNT


class WeightKeeper:
    """It stores only weights that arrive anyway, so an acceptor on a slow link fetches none."""

    def __init__(self, context: Context, replica: Replica, weights: WeightStore) -> None:
        self._context = context
        self._weights = weights
        # Each request with the coordinator that still awaits the reply, or else None.
        self._requests: dict[KeepWeights, int | None] = {}
        context.network.subscribe(KeepWeights, self._receive_request)
        replica.add_witness_listener(self._drop_requests)

    def list_pinned_hashes(self) -> list[bytes]:
        return [request.weights_hash for request in self._requests]

    def poll(self) -> None:
        for request, coordinator in self._requests.items():
            if coordinator is None:
                continue
            if self._weights.is_stored(request.weights_hash):
                self._requests[request] = None
                self._context.network.send(coordinator, WeightsKept(request.weights_hash))
            elif not self._weights.is_disk_slow:
                self._weights.store(request.weights_hash)

    def _receive_request(self, origin: int, request: KeepWeights) -> None:
        self._requests[request] = origin
        if len(self._requests) > MAX_OPEN_ROUND_COUNT:
            del self._requests[next(iter(self._requests))]
        self.poll()

    def _drop_requests(self, witnessed: list[Record]) -> None:
        """The replica pins the weights of the witnessed record itself."""
        requests = self._requests.items()
        self._requests = {item: site for item, site in requests if item.rank > witnessed[-1].rank}
