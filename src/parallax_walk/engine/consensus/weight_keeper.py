"""Holding the weights of a certificate on disk for the witness round that is about to start."""

from collections import deque

from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.recipients import has_log
from parallax_walk.engine.messages import KeepWeights, WeightsKept
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.witnessing import MAX_OPEN_ROUND_COUNT

# A log that reaches the weights of a round this long after it still reports them.
LATE_REPLY_TIMEOUT_S = 30.0


class WeightKeeper:
    """It stores only weights that arrive anyway, so an acceptor on a slow link fetches none."""

    def __init__(self, context: Context, replica: Replica, weights: WeightStore) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        # Each request with the coordinator that still awaits the reply, or else None.
        self._requests: dict[KeepWeights, int | None] = {}
        # The unanswered requests of finished rounds, oldest first: hash, coordinator and deadline.
        self._late_requests: deque[tuple[bytes, int, float]] = deque(maxlen=MAX_OPEN_ROUND_COUNT)
        context.network.subscribe(KeepWeights, self._receive_request)
        replica.add_witness_listener(self._drop_requests)

    def list_pinned_hashes(self) -> list[bytes]:
        return [request.weights_hash for request in self._requests]

    def poll(self) -> None:
        if self._late_requests:
            self._answer_late_requests()
        for request, coordinator in self._requests.items():
            if coordinator is None:
                continue
            if self._weights.is_stored(request.weights_hash):
                self._requests[request] = None
                self._context.network.send(coordinator, WeightsKept(request.weights_hash))
            elif not self._weights.is_disk_slow:
                self._weights.store(request.weights_hash)

    def _answer_late_requests(self) -> None:
        """The newest stored weights contain all earlier updates, so one reply is enough."""
        requests, reply = self._late_requests, None
        while any(self._weights.is_stored(item[0]) for item in requests):
            reply = requests.popleft()
        if reply is not None:
            self._context.network.send(reply[1], WeightsKept(reply[0]))
        while requests and requests[0][2] < self._context.get_time():
            requests.popleft()

    def _receive_request(self, origin: int, request: KeepWeights) -> None:
        self._requests[request] = origin
        if len(self._requests) > MAX_OPEN_ROUND_COUNT:
            del self._requests[next(iter(self._requests))]
        self.poll()

    def _drop_requests(self, witnessed: list[Record]) -> None:
        """The replica pins the weights of the witnessed record itself."""
        requests, rank = self._requests.items(), witnessed[-1].rank
        self._requests = {item: site for item, site in requests if item.rank > rank}
        if has_log(self._context, self._replica.latest.chain):
            deadline = self._context.get_time() + LATE_REPLY_TIMEOUT_S
            self._late_requests.extend(
                (item.weights_hash, site, deadline)
                for item, site in requests
                if item.rank <= rank and site is not None
            )
