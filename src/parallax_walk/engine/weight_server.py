"""Answering other sites' requests for weights."""

from parallax_walk.adapter.codec import encode_weights
from parallax_walk.engine.context import Context
from parallax_walk.engine.diff_inbox import DiffInbox
from parallax_walk.engine.messages import WeightsMissing, WeightsRequest
from parallax_walk.engine.weight_cache import CachedWeights, WeightCache
from parallax_walk.engine.weight_files import WeightFiles
from parallax_walk.errors import ParallaxError

# A request can overtake the proposal that announces its weights.
MIN_WAIT_S = 0.15
MAX_WAIT_S = 1.8
MAX_WAITING_REQUEST_COUNT = 64


class WeightServer:
    def __init__(
        self, context: Context, cache: WeightCache, files: WeightFiles, inbox: DiffInbox
    ) -> None:
        self._context = context
        self._cache = cache
        self._files = files
        self._inbox = inbox
        self._waiting: list[tuple[int, WeightsRequest, float]] = []
        context.network.subscribe(WeightsRequest, self._receive_request)

    @property
    def is_busy(self) -> bool:
        return bool(self._waiting)

    def poll(self) -> None:
        if self._waiting:
            self._waiting = [item for item in self._waiting if not self._try_answer(*item)]

    def _receive_request(self, origin: int, request: WeightsRequest) -> None:
        if len(self._waiting) < MAX_WAITING_REQUEST_COUNT:
            self._waiting.append((origin, request, self._context.get_time()))
            self._context.request_poll()

    def _try_answer(self, origin: int, request: WeightsRequest, received_at: float) -> bool:
        for weights_hash in request.weights_hashes:
            if entry := self._cache.get(weights_hash):
                self._answer_from_memory(origin, request, entry)
                return True
        for weights_hash in request.weights_hashes:
            if weights_hash in self._files:
                self._answer_from_disk(origin, request, weights_hash)
                return True
        waited_s = self._context.get_time() - received_at
        # A diff is of no use without its base, for which this site may be asking `origin`.
        is_coming = any(
            self._inbox.get_lineage(item)[-1] in self._cache for item in request.weights_hashes
        )
        if waited_s < (MAX_WAIT_S if is_coming else MIN_WAIT_S):
            return False
        self._context.network.send(origin, WeightsMissing(request.request_id))
        return True

    def _answer_from_memory(
        self, origin: int, request: WeightsRequest, entry: CachedWeights
    ) -> None:
        weights_hash = entry.weights.weights_hash
        if entry.diff is not None and entry.base_hash in request.base_hashes:
            self._send_blob(origin, request, weights_hash, entry.base_hash, entry.diff)
            return
        base = next(filter(None, map(self._cache.get, request.base_hashes)), None)
        base_hash = base.weights.weights_hash if base else None
        self._context.host.run_compute(
            lambda: encode_weights(entry.weights, base.weights) if base else entry.get_snapshot(),
            lambda blob: self._send_blob(origin, request, weights_hash, base_hash, blob),
        )

    def _answer_from_disk(self, origin: int, request: WeightsRequest, weights_hash: bytes) -> None:
        def send_snapshot(blob: bytes | ParallaxError) -> None:
            self._send_blob(origin, request, weights_hash, None, blob)

        def finish_load(result: CachedWeights | ParallaxError) -> None:
            if isinstance(result, ParallaxError):
                send_snapshot(result)
            else:
                self._answer_from_memory(origin, request, result)

        if self._files.has_snapshot(weights_hash):
            self._files.read_snapshot(weights_hash, send_snapshot)
        else:
            self._files.load(weights_hash, finish_load)

    def _send_blob(
        self,
        origin: int,
        request: WeightsRequest,
        weights_hash: bytes,
        base_hash: bytes | None,
        blob: bytes | ParallaxError,
    ) -> None:
        network = self._context.network
        if isinstance(blob, ParallaxError) or not blob:
            network.send(origin, WeightsMissing(request.request_id))
            return
        tree = network.plan_multicast({origin: request.priority}, len(blob))
        chunks = network.split_blob(tree, blob, weights_hash, base_hash, request.request_id)
        network.send_on_tree(tree, None, chunks)
