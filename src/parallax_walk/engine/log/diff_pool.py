"""The staged diffs in a site's memory: receiving, checking, fetching and serving them."""

import math
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial

from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.diff_summary import DiffSummary, summarize_diff
from parallax_walk.engine.log.messages import DiffMissing, DiffReceipt, DiffRequest, StagedChunk
from parallax_walk.engine.routing.network import BOTTLENECK_QUEUE_LENGTH
from parallax_walk.engine.routing.throughput import MIN_PROBE_INTERVAL_S, split_into_probe_train
from parallax_walk.engine.weights.assembly import Assembly
from parallax_walk.engine.weights.bulk_tree import plan_bulk_paths
from parallax_walk.engine.weights.files import WeightFiles
from parallax_walk.errors import CorruptDataError, ParallaxError
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY, Branch, create_tree
from parallax_walk.protocol.records import Record, compute_hash
from parallax_walk.protocol.saves import get_diff_hash

# Each of the two groups of diffs may take this much memory, plus that of two sets of weights.
MEMORY_BUDGET_BYTES = 64 << 20
# Beyond that, this many diffs for each visit of the depth may wait for the token, because those of
# slow sites and of sites that have passed wait longer. They take at most the second multiple of it.
WAITING_DIFFS_PER_VISIT, MAX_BUDGET_RATIO = 3, 16
# A diff waits for the token, and once it is in the log, for the acceptors that lag behind.
WAITING_TIMEOUT_S, LOGGED_TIMEOUT_S = 300.0, 10.0
MAX_ASSEMBLY_COUNT = 256
# The number of open requests rises with each quick reply within this range, and falls at a timeout.
MIN_REQUEST_COUNT, MAX_REQUEST_COUNT = 2, 64
ASSEMBLY_TIMEOUT_S, EXPIRY_INTERVAL_S = 30.0, 1.0
# A named diff is fetched if no diff has come for the first time, or this one not for the second.
QUIET_TIMEOUT_S, OVERTAKEN_TIMEOUT_S = 0.15, 1.0
REQUEST_TIMEOUT_S, RETRY_INTERVAL_S = 0.5, 1.0
# Each timeout of a request doubles all timeouts. They decay in each second without a fetch.
MAX_TIMEOUT_FACTOR, TIMEOUT_DECAY = 16.0, 0.8
# A check that failed on this machine, as for lack of memory, is repeated on demand after this time.
CHECK_RETRY_INTERVAL_S = 0.25
# A site that joins the log gets all diffs that wait for the token at once. Only this many of them
# are checked at a time, which leaves a thread for those that records name, and for the weights.
MAX_EARLY_CHECK_COUNT = 2


@dataclass(slots=True)
class PooledDiff:
    blob: bytes
    added_at: float = 0.0
    # The number of diffs that its queue had taken before it.
    sequence_number: int = 0
    # None until a check has given a verdict. An error of this machine is none.
    summary: DiffSummary | CorruptDataError | None = None
    # The earliest time of the next check. It is infinite while one runs.
    check_at: float = -math.inf
    # The sites that await a receipt.
    receipt_sites: list[int] = field(default_factory=list)


@dataclass(slots=True)
class _Incoming:
    updated_at: float
    assembly: Assembly = field(default_factory=Assembly)


@dataclass(slots=True)
class _Fetch:
    # The start of the wait for the author's copy, or for the reply of `source`.
    started_at: float
    required_at: float
    source: int | None = None
    asked_sites: set[int] = field(default_factory=set)
    # Whether every source has been asked once.
    has_failed: bool = False
    # The sources whose last reply was that they lack the diff.
    lacking_sites: set[int] = field(default_factory=set)


class _DiffQueue:
    """Diffs by hash, oldest first, within a limit of size and of age.

    A diff is normally used before `get_window_length()` further ones have been added.
    """

    def __init__(
        self, context: Context, timeout_s: float, get_window_length: Callable[[], int]
    ) -> None:
        self._context = context
        self._timeout_s = timeout_s
        self._get_window_length = get_window_length
        self.diffs: dict[bytes, PooledDiff] = {}
        self._size = self._added_count = 0

    def add_diff(self, diff_hash: bytes, diff: PooledDiff) -> None:
        self.diffs[diff_hash], diff.added_at = diff, self._context.get_time()
        diff.sequence_number, self._added_count = self._added_count, self._added_count + 1
        self._size += len(diff.blob)
        self.evict_diffs()

    def pop_diff(self, diff_hash: bytes) -> PooledDiff | None:
        diff = self.diffs.pop(diff_hash, None)
        self._size -= len(diff.blob) if diff else 0
        return diff

    def evict_diffs(self) -> None:
        min_time = self._context.get_time() - self._timeout_s
        max_size = MEMORY_BUDGET_BYTES + 4 * self._context.manifest.model.parameter_count
        while self.diffs:
            diff_hash, oldest = next(iter(self.diffs.items()))
            if oldest.added_at > min_time:
                if self._size <= max_size:
                    return
                if self._added_count - oldest.sequence_number <= self._get_window_length():
                    if self._size <= max_size + (MAX_BUDGET_RATIO - 1) * MEMORY_BUDGET_BYTES:
                        return
                    # The oldest is needed next, so evicting it would lose each diff before its use.
                    diff_hash = next(reversed(self.diffs))
            self.pop_diff(diff_hash)


class DiffPool:
    """Nothing here is a promise: a diff that is evicted or lost in a restart is fetched again."""

    def __init__(self, context: Context, files: WeightFiles) -> None:
        self._context = context
        self._files = files
        # The diffs that no record has named yet, and the others.
        self._waiting = _DiffQueue(context, WAITING_TIMEOUT_S, self._count_expected_diffs)
        self._logged = _DiffQueue(context, LOGGED_TIMEOUT_S, lambda: 0)
        self._incoming: dict[tuple[int, bytes], _Incoming] = {}
        self._fetches: dict[bytes, _Fetch] = {}
        # The diffs that no record has named and whose checks have not started, as an ordered set.
        self._unchecked_hashes: dict[bytes, None] = {}
        self._check_count = 0
        # When a chunk last came from each site, and from any.
        self._chunk_times: dict[int, float] = {}
        self._chunk_time = self._expired_at = float("-inf")
        # On a full link every request times out, and its reply makes the queue longer.
        self._timeout_factor, self._max_request_count = 1.0, MIN_REQUEST_COUNT
        self.is_log_current = False
        context.network.subscribe(StagedChunk, self._receive_chunk)
        context.network.subscribe(DiffRequest, self._receive_request)
        context.network.subscribe(DiffMissing, self._receive_missing)

    @property
    def is_busy(self) -> bool:
        return bool(self._fetches)

    def get_diff(self, diff_hash: bytes) -> PooledDiff | None:
        return self._logged.diffs.get(diff_hash) or self._waiting.diffs.get(diff_hash)

    def can_serve_diff(self, record: Record) -> bool:
        diff = self.get_diff(get_diff_hash(record) or b"")
        return bool(diff or self._files.get_bases().get(record.weights_hash))

    def add_diff(self, diff_hash: bytes, blob: bytes, receipt_site: int | None = None) -> None:
        """Check `blob`, which has `diff_hash`, and then send a receipt to `receipt_site`."""
        if (diff := self.get_diff(diff_hash)) is None:
            queue = self._logged if diff_hash in self._fetches else self._waiting
            queue.add_diff(diff_hash, diff := PooledDiff(blob))
        if receipt_site is not None:
            diff.receipt_sites.append(receipt_site)
        if diff.summary is not None or diff_hash in self._fetches:
            self._check_diff(diff_hash, diff)
        else:
            self._unchecked_hashes[diff_hash] = None
            self._start_early_checks()

    def _start_early_checks(self) -> None:
        while self._unchecked_hashes and self._check_count < MAX_EARLY_CHECK_COUNT:
            del self._unchecked_hashes[diff_hash := next(iter(self._unchecked_hashes))]
            if diff := self.get_diff(diff_hash):
                self._check_diff(diff_hash, diff)

    def _count_expected_diffs(self) -> int:
        context = self._context
        depth = context.manifest.training.get_lookahead_depth(context.witnessed.update_count)
        return WAITING_DIFFS_PER_VISIT * min(depth + 1, len(context.manifest.sites))

    def _check_diff(self, diff_hash: bytes, diff: PooledDiff) -> None:
        context = self._context

        def finish_check(result: DiffSummary | ParallaxError) -> None:
            if not isinstance(result, DiffSummary | CorruptDataError):
                diff.check_at = context.get_time() + CHECK_RETRY_INTERVAL_S
                return
            diff.summary = result
            for site in diff.receipt_sites:
                context.network.send(site, DiffReceipt(diff_hash, self.is_log_current))
            diff.receipt_sites.clear()
            if self._fetches.pop(diff_hash, None):
                context.request_poll()

        def finish_job(result: DiffSummary | ParallaxError) -> None:
            self._check_count -= 1
            finish_check(result)
            self._start_early_checks()

        if diff.summary is not None:
            finish_check(diff.summary)
        elif context.get_time() >= diff.check_at:
            diff.check_at, count = math.inf, context.manifest.max_parameter_count
            self._check_count += 1
            context.host.run_compute(partial(summarize_diff, diff.blob, count), finish_job)

    def mark_logged(self, diff_hash: bytes) -> None:
        if diff := self._waiting.pop_diff(diff_hash):
            self._logged.add_diff(diff_hash, diff)

    def require_diff(
        self, diff_hash: bytes, record: Record, list_sources: Callable[[], Iterable[int]]
    ) -> PooledDiff | None:
        """Return the checked diff of `record`, or work toward that. Callers repeat the call."""
        diff, now = self.get_diff(diff_hash), self._context.get_time()
        if diff is not None and diff.summary is not None:
            return diff
        fetch = self._fetches.get(diff_hash) or self._fetches.setdefault(
            diff_hash, _Fetch(now, now)
        )
        fetch.required_at = now
        if diff is not None:
            self._check_diff(diff_hash, diff)
        elif self._is_overdue(fetch, diff_hash, record):
            self._send_request(fetch, DiffRequest(diff_hash, record.weights_hash), list_sources)
        return None

    def has_failed(self, diff_hash: bytes) -> bool:
        """Return whether no source of `require_diff` has delivered the diff."""
        return diff_hash in self._fetches and self._fetches[diff_hash].has_failed

    def list_lacking_sites(self, diff_hash: bytes) -> set[int]:
        """Return the sites that are known to lack a diff whose fetch has failed."""
        if not self.has_failed(diff_hash):
            return set()
        return self._fetches[diff_hash].lacking_sites | {self._context.site}

    def send_diff(
        self, diff_hash: bytes, blob: bytes, priorities: Mapping[int, int], needs_receipt: bool
    ) -> list[Branch]:
        """Return the tree on which the chunks were sent."""
        network = self._context.network
        if len(priorities) > 1:
            view, slow_s = network.topology.get_view(), len(blob) / network.slowest_bytes_per_s
            paths = plan_bulk_paths(view, network.site, priorities, len(blob), slow_s)
            tree = create_tree((path, priorities[path[-1]]) for path in paths)
        else:
            tree = network.plan_multicast(priorities, len(blob))
        pieces = network.split_blob(tree, blob, is_urgent=False)
        if len(pieces) == 1 and self._get_planned_interval_s() >= MIN_PROBE_INTERVAL_S:
            pieces = split_into_probe_train(pieces[0])
        chunks = [
            StagedChunk(diff_hash, index, len(pieces), needs_receipt, piece)
            for index, piece in enumerate(pieces)
        ]
        network.send_on_tree(tree, None, chunks)
        return tree

    def _get_planned_interval_s(self) -> float:
        """Unlike the measured time between updates, this does not grow in an overload."""
        record = self._context.witnessed
        depth = self._context.manifest.training.get_lookahead_depth(record.update_count)
        return record.typical_visit_ms / 1000 / (depth + 1)

    def poll(self) -> None:
        now = self._context.get_time()
        if now - self._expired_at < EXPIRY_INTERVAL_S:
            return
        self._expired_at = now
        if not self._fetches:
            self._timeout_factor = max(1.0, TIMEOUT_DECAY * self._timeout_factor)
        self._waiting.evict_diffs()
        self._logged.evict_diffs()
        # No record may name a diff without receipts, so nothing else would repeat a failed check.
        self._unchecked_hashes = {key: None for key in self._unchecked_hashes if self.get_diff(key)}
        for diff_hash, diff in self._waiting.diffs.items():
            if diff.summary is None and diff.receipt_sites:
                self._unchecked_hashes[diff_hash] = None
        self._start_early_checks()
        fetches, incoming = self._fetches.items(), self._incoming.items()
        self._fetches = {k: x for k, x in fetches if now - x.required_at < 2 * RETRY_INTERVAL_S}
        self._incoming = {k: x for k, x in incoming if now - x.updated_at < ASSEMBLY_TIMEOUT_S}

    def _is_overdue(self, fetch: _Fetch, diff_hash: bytes, record: Record) -> bool:
        context, now, source = self._context, self._context.get_time(), fetch.source
        reachable = context.topology.get_view().reachable
        if source is not None:
            progress_at = max(fetch.started_at, self._chunk_times.get(source, fetch.started_at))
            transfer_s = context.network.estimate_transfer_s(source, record.diff_size)
            timeout_s = self._timeout_factor * (REQUEST_TIMEOUT_S + 3 * transfer_s)
            return source not in reachable or now - progress_at > timeout_s
        if fetch.asked_sites or fetch.has_failed:
            return now >= fetch.started_at
        incoming = self._incoming.get((record.author, diff_hash))
        progress_at = max(fetch.started_at, incoming.updated_at if incoming else fetch.started_at)
        network, queued_s = context.network, 0.0
        transfer_s = record.diff_size / network.slowest_bytes_per_s
        if record.author in reachable and network.depends_on_backup_link():
            # Every site behind that link would otherwise add a copy of its own to the queue.
            path_s = network.get_cost_s(record.author, record.diff_size)
            transfer_s, queued_s = max(transfer_s, path_s), BOTTLENECK_QUEUE_LENGTH * path_s
        # The author's copy may be queued behind other diffs.
        overtaken_at = progress_at + self._timeout_factor * OVERTAKEN_TIMEOUT_S + queued_s
        idle_s = now - max(progress_at, min(self._chunk_time, overtaken_at))
        timeout_s = self._timeout_factor * (QUIET_TIMEOUT_S + 2 * transfer_s)
        return idle_s > (timeout_s if record.author in reachable else QUIET_TIMEOUT_S)

    def _send_request(
        self, fetch: _Fetch, request: DiffRequest, list_sources: Callable[[], Iterable[int]]
    ) -> None:
        context = self._context
        if fetch.source in context.topology.get_view().reachable:
            self._timeout_factor = min(2 * self._timeout_factor, MAX_TIMEOUT_FACTOR)
            self._max_request_count = MIN_REQUEST_COUNT
            fetch.lacking_sites.discard(fetch.source)
        fetch.source = None
        request_count = sum(item.source is not None for item in self._fetches.values())
        if request_count >= self._max_request_count:
            return
        candidates = context.topology.get_view().reachable - fetch.asked_sites - {context.site}
        fetch.source = next((site for site in list_sources() if site in candidates), None)
        fetch.started_at = context.get_time()
        if fetch.source is None:
            fetch.asked_sites.clear()
            fetch.has_failed, fetch.started_at = True, fetch.started_at + RETRY_INTERVAL_S
        else:
            fetch.asked_sites.add(fetch.source)
            context.network.send(fetch.source, request)

    def _receive_chunk(self, origin: int, chunk: StagedChunk) -> None:
        self._chunk_times[origin] = self._chunk_time = now = self._context.get_time()
        key = origin, chunk.diff_hash
        incoming = self._incoming.get(key) or self._incoming.setdefault(key, _Incoming(now))
        if len(self._incoming) > MAX_ASSEMBLY_COUNT:
            del self._incoming[next(iter(self._incoming))]
        incoming.updated_at, incoming.assembly.count = now, chunk.count
        incoming.assembly.add_chunk(chunk.index, chunk.data)
        if not incoming.assembly.is_complete:
            return
        self._incoming.pop(key, None)
        blob = b"".join(incoming.assembly.prefix)
        fetch = self._fetches.get(chunk.diff_hash)
        if fetch and fetch.source == origin and now - fetch.started_at < REQUEST_TIMEOUT_S:
            self._max_request_count = min(self._max_request_count + 1, MAX_REQUEST_COUNT)
        if compute_hash(blob) == chunk.diff_hash:
            self.add_diff(chunk.diff_hash, blob, origin if chunk.needs_receipt else None)
        else:
            self._context.log_event(events.DiffRejected(cause="a diff does not match its hash"))
            self._receive_missing(origin, DiffMissing(chunk.diff_hash))

    def _receive_request(self, origin: int, request: DiffRequest) -> None:
        def send_reply(blobs: list[bytes] | ParallaxError) -> None:
            if isinstance(blobs, ParallaxError) or compute_hash(blobs[0]) != request.diff_hash:
                self._context.network.send(origin, DiffMissing(request.diff_hash))
            else:
                self.send_diff(request.diff_hash, blobs[0], {origin: ACCEPTOR_PRIORITY}, False)

        if diff := self.get_diff(request.diff_hash):
            send_reply([diff.blob])
        elif self._files.get_bases().get(request.weights_hash):
            self._files.read_blobs([request.weights_hash], send_reply)
        else:
            self._context.network.send(origin, DiffMissing(request.diff_hash))

    def _receive_missing(self, origin: int, message: DiffMissing) -> None:
        fetch = self._fetches.get(message.diff_hash)
        if fetch is not None and fetch.source == origin:
            fetch.source = None
            fetch.lacking_sites.add(origin)
            self._context.request_poll()
