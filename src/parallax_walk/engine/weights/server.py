"""Answering other sites' requests for weights."""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from itertools import product

from parallax_walk.adapter.codec import encode_weights
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import WeightsChunk, WeightsMissing, WeightsRequest
from parallax_walk.engine.weights.cache import CachedWeights, WeightCache
from parallax_walk.engine.weights.diff_inbox import DiffInbox
from parallax_walk.engine.weights.fetcher import Fetcher
from parallax_walk.engine.weights.files import WeightFiles
from parallax_walk.errors import ParallaxError
from parallax_walk.overlay.router import LEDGER_PRIORITY, PUBLICATION_PRIORITY, TOKEN_PRIORITY

# That of complete weights which a site stores only as a further copy.
COPY_PRIORITY = LEDGER_PRIORITY - 1
# After preparing such a copy, a site refuses further ones for this multiple of the time it took.
# That time includes the wait for a thread and a CPU, so an overloaded site prepares fewer.
COPY_REST_RATIO, MAX_COPY_REST_S = 3.0, 10.0
# A request can overtake the proposal that announces its weights.
MIN_WAIT_S = 0.15
MAX_WAIT_S = 1.8
MAX_WAITING_REQUEST_COUNT = 64
# Each load replays up to hundreds of diffs. Beyond this many at a time, only the token's requests
# start another. The others wait, until their senders have given them up.
MAX_LOAD_COUNT = 2
# The request of a site that has just started can overtake its advertisement by up to this time.
ROUTE_TIMEOUT_S = 10.0
# A redirect costs a round trip, so it replaces only a wait that is longer than this.
MIN_REDIRECT_WAIT_S = 0.1
MIN_REDIRECT_UPLINK_RATIO = 2.0
# Sites with many links get a version first, and also relay the control messages of a recovery.
# They limit their concurrent uploads of it, but refuse only sites that have other neighbors to ask.
MIN_VERSION_UPLOAD_LIMIT, LINKS_PER_VERSION_UPLOAD = 2, 5
MIN_REFUSED_LINK_COUNT = 3

LoadCallback = Callable[[CachedWeights | ParallaxError], None]


@dataclass(slots=True)
class Upload:
    """A reply to a site with a faster uplink. `ends_at` is an estimate from the declared rate."""

    destination: int
    weights_hash: bytes
    priority: int
    ends_at: float


class WeightServer:
    def __init__(
        self,
        context: Context,
        cache: WeightCache,
        files: WeightFiles,
        inbox: DiffInbox,
        fetcher: Fetcher,
    ) -> None:
        self._context = context
        self._cache = cache
        self._files = files
        self._inbox = inbox
        self._fetcher = fetcher
        self._upload: Upload | None = None
        # The estimated end time of each upload of a version.
        self._version_end_times: list[float] = []
        self._waiting: list[tuple[int, WeightsRequest, float]] = []
        # The newest requests of sites to which no route is known yet, each with its timeout.
        self._unrouted: deque[tuple[int, WeightsRequest, float]] = deque(
            maxlen=MAX_WAITING_REQUEST_COUNT
        )
        # The one request of COPY_PRIORITY for which this site is loading or encoding weights.
        self._copy_request: WeightsRequest | None = None
        self._copy_started_at = self._copy_refused_until = -math.inf
        # By hash, the callbacks that wait for weights which are being loaded.
        self._loads: dict[bytes, list[LoadCallback]] = {}
        context.network.subscribe(WeightsRequest, self._receive_request)

    @property
    def is_busy(self) -> bool:
        return bool(self._waiting or self._unrouted)

    def poll(self) -> None:
        for _ in range(len(self._unrouted)):
            origin, request, expires_at = item = self._unrouted.popleft()
            if self._context.get_time() > expires_at:
                continue
            if origin in self._context.topology.get_view().reachable:
                self._receive_request(origin, request)
            else:
                self._unrouted.append(item)
        if self._waiting:
            self._waiting = [item for item in self._waiting if not self._try_answer(*item)]

    def _receive_request(self, origin: int, request: WeightsRequest) -> None:
        context, is_version = self._context, request.priority >= PUBLICATION_PRIORITY
        if origin not in context.topology.get_view().reachable:
            self._unrouted.append((origin, request, context.get_time() + ROUTE_TIMEOUT_S))
        elif len(self._waiting) >= MAX_WAITING_REQUEST_COUNT or (
            is_version and not self._admit_version_upload(origin)
        ):
            context.network.send(origin, WeightsMissing(request.request_id))
        else:
            self._waiting.append((origin, request, context.get_time()))
            context.request_poll()

    def _try_answer(self, origin: int, request: WeightsRequest, received_at: float) -> bool:
        for weights_hash, base_hash in product(request.weights_hashes, request.base_hashes):
            if diff := self._cache.get_version_diff(weights_hash, base_hash):
                self._send_blob(origin, request, weights_hash, base_hash, diff)
                return True
        if request.priority == COPY_PRIORITY and any(
            item in self._cache or item in self._files for item in request.weights_hashes
        ):
            # Each answer takes a compute thread, which the diffs and checkpoints of a walk need.
            now = self._context.get_time()
            if self._copy_request is not None or now < self._copy_refused_until:
                self._context.network.send(origin, WeightsMissing(request.request_id))
                return True
            self._copy_request, self._copy_started_at = request, now
        for weights_hash in request.weights_hashes:
            if entry := self._cache.get(weights_hash):
                self._answer_from_memory(origin, request, entry)
                return True
        waited_s = self._context.get_time() - received_at
        for weights_hash in request.weights_hashes:
            if weights_hash in self._files:
                if not self._may_start_answer(request, weights_hash):
                    return waited_s > self._fetcher.get_stall_timeout_s(origin)
                self._answer_from_disk(origin, request, weights_hash)
                return True
        # The reply has begun, so its source is not waiting for `origin`.
        if (
            request.priority < PUBLICATION_PRIORITY
            and waited_s < self._fetcher.get_stall_timeout_s()
            and self._fetcher.is_receiving(request.weights_hashes)
        ):
            return False
        # A diff is of no use without its base, for which this site may be asking `origin`.
        is_coming = any(
            self._inbox.get_lineage(item)[-1] in self._cache for item in request.weights_hashes
        )
        if waited_s < (MAX_WAIT_S if is_coming else MIN_WAIT_S):
            return False
        self._context.network.send(origin, WeightsMissing(request.request_id))
        return True

    def _may_start_answer(self, request: WeightsRequest, weights_hash: bytes) -> bool:
        """Copies and versions have limits of their own."""
        return (
            len(self._loads) < MAX_LOAD_COUNT
            or weights_hash in self._loads
            or self._files.has_snapshot(weights_hash)
            or not TOKEN_PRIORITY < request.priority < COPY_PRIORITY
        )

    def _load_weights(self, weights_hash: bytes, callback: LoadCallback) -> None:
        """Requests for the same weights, as after a timeout, share one load."""

        def finish_load(result: CachedWeights | ParallaxError) -> None:
            for waiting_callback in self._loads.pop(weights_hash):
                waiting_callback(result)
            if self._waiting:
                self._context.request_poll()

        callbacks = self._loads.setdefault(weights_hash, [])
        callbacks.append(callback)
        if len(callbacks) == 1:
            self._files.load(weights_hash, finish_load)

    def _admit_version_upload(self, origin: int) -> bool:
        """Count an upload of a version to `origin`, or return False if the limit is reached."""
        context, now = self._context, self._context.get_time()
        view = context.topology.get_view()
        if len(view.edges[origin]) < MIN_REFUSED_LINK_COUNT:
            return True
        end_times = self._version_end_times = [
            item for item in self._version_end_times if item > now
        ]
        link_count = len(view.edges[context.site])
        if len(end_times) >= max(MIN_VERSION_UPLOAD_LIMIT, link_count // LINKS_PER_VERSION_UPLOAD):
            return False
        end_times.append(now + context.network.get_cost_s(origin, context.snapshot_size))
        return True

    def _answer_from_memory(
        self, origin: int, request: WeightsRequest, entry: CachedWeights
    ) -> None:
        weights_hash = entry.weights.weights_hash
        is_version = request.priority >= PUBLICATION_PRIORITY
        # The recipient of a version converts it chunk by chunk, which a sparse diff rules out.
        if entry.diff is not None and entry.base_hash in request.base_hashes and not is_version:
            self._send_blob(origin, request, weights_hash, entry.base_hash, entry.diff)
            return

        def encode_reply(result: CachedWeights | ParallaxError | None) -> None:
            base = result.weights if isinstance(result, CachedWeights) else None
            base_hash = base.weights_hash if base else None

            def send_reply(blob: bytes | ParallaxError) -> None:
                if is_version and base_hash is not None and not isinstance(blob, ParallaxError):
                    self._cache.add_version_diff(weights_hash, base_hash, blob)
                self._send_blob(origin, request, weights_hash, base_hash, blob)

            self._context.host.run_compute(
                lambda: encode_weights(entry.weights, base) if base else entry.get_snapshot(),
                send_reply,
            )

        base = next(filter(None, map(self._cache.get, request.base_hashes)), None)
        if base is None and (stored_hash := self._find_stored_base(request)):
            self._load_weights(stored_hash, encode_reply)
        else:
            encode_reply(base)

    def _find_stored_base(self, request: WeightsRequest) -> bytes | None:
        return next(filter(self._files.has_snapshot, request.base_hashes), None)

    def _answer_from_disk(self, origin: int, request: WeightsRequest, weights_hash: bytes) -> None:
        def send_snapshot(blob: bytes | ParallaxError) -> None:
            self._send_blob(origin, request, weights_hash, None, blob)

        def finish_load(result: CachedWeights | ParallaxError) -> None:
            if isinstance(result, ParallaxError):
                send_snapshot(result)
            else:
                self._answer_from_memory(origin, request, result)

        needs_weights = request.is_after_damage or self._find_stored_base(request)
        if self._files.has_snapshot(weights_hash) and not needs_weights:
            self._files.read_snapshot(weights_hash, send_snapshot)
        else:
            self._load_weights(weights_hash, finish_load)

    def _send_blob(
        self,
        origin: int,
        request: WeightsRequest,
        weights_hash: bytes,
        base_hash: bytes | None,
        blob: bytes | ParallaxError,
    ) -> None:
        network = self._context.network
        if request is self._copy_request:
            now = self._context.get_time()
            rest_s = min(COPY_REST_RATIO * (now - self._copy_started_at), MAX_COPY_REST_S)
            self._copy_request, self._copy_refused_until = None, now + rest_s
        if isinstance(blob, ParallaxError) or not blob:
            network.send(origin, WeightsMissing(request.request_id))
            return
        if (site := self._find_redirect_site(origin, request, weights_hash)) is not None:
            network.send(origin, WeightsMissing(request.request_id, site))
            return
        self._record_upload(origin, request, weights_hash, len(blob))
        tree = network.plan_multicast({origin: request.priority}, len(blob))
        pieces = network.split_blob(tree, blob, is_urgent=request.priority == TOKEN_PRIORITY)
        chunks = [
            WeightsChunk(request.request_id, weights_hash, base_hash, index, len(pieces), piece)
            for index, piece in enumerate(pieces)
        ]
        network.send_on_tree(tree, None, chunks)

    def _find_redirect_site(
        self, origin: int, request: WeightsRequest, weights_hash: bytes
    ) -> int | None:
        """Return the recipient of an upload of `weights_hash` that `request` would wait for."""
        upload = self._upload
        if (
            upload is not None
            and upload.weights_hash == weights_hash
            and upload.destination != origin
            and upload.priority <= request.priority < PUBLICATION_PRIORITY
            and upload.ends_at - self._context.get_time() > MIN_REDIRECT_WAIT_S
            and upload.destination in self._context.topology.get_view().reachable
        ):
            return upload.destination
        return None

    def _record_upload(
        self, origin: int, request: WeightsRequest, weights_hash: bytes, size: int
    ) -> None:
        context = self._context
        uplinks = context.topology.static_view.uplink_bytes_per_s
        rate = uplinks[context.site]
        if (
            request.priority < PUBLICATION_PRIORITY
            and uplinks[origin] >= MIN_REDIRECT_UPLINK_RATIO * rate
        ):
            # The upload shares the uplink with one that is still running.
            start = max(context.get_time(), self._upload.ends_at if self._upload else 0.0)
            self._upload = Upload(origin, weights_hash, request.priority, start + size / rate)
