"""Obtaining weights by hash: from memory, pushed diffs, the disk or another site."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from parallax_walk.adapter.codec import create_snapshot
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import WeightsChunk, WeightsMissing, WeightsRequest
from parallax_walk.engine.routing.network import CONTROL_SIZE
from parallax_walk.engine.weights.assembly import Assembly
from parallax_walk.engine.weights.cache import CachedWeights, WeightCache, decode_and_verify
from parallax_walk.engine.weights.diff_inbox import LOST_SITE_TIMEOUT_S, DiffInbox
from parallax_walk.engine.weights.files import WeightFiles
from parallax_walk.engine.weights.initial import InitialWeights
from parallax_walk.errors import ParallaxError
from parallax_walk.overlay.router import PUBLICATION_PRIORITY, TOKEN_PRIORITY

STALL_TIMEOUT_S = 2.0
RETRY_INTERVAL_S = 0.25
# All sites fetch a version at about the same time, so in a large network a slow reply more likely
# means an overload, to which a second request adds. Each site beyond the count adds to the timeout.
VERSION_TIMEOUT_PER_SITE_S, SMALL_SITE_COUNT, MAX_VERSION_TIMEOUT_S = 0.03, 50, 15.0
MAX_BASE_COUNT, MAX_VERSION_BASE_COUNT = 2, 3
MAX_TRACKED_REQUEST_COUNT = 256
# The reply to one of this many requests that have timed out still counts.
MAX_LATE_REQUEST_COUNT = 8
# While no link changes, a source that owes a version gets no second request for this long.
REPEAT_TIMEOUT_S = 120.0
# A lower limit on the speed of encoding, used in timeouts.
ENCODED_BYTES_PER_S = 20e6

# Returns groups of sites that may have the weights. Earlier groups are asked first.
SourceFinder = Callable[[], Iterable[Iterable[int]]]


@dataclass(slots=True)
class Request:
    request_id: int
    source: int
    weights_hashes: list[bytes]
    # None for a base that is on disk.
    bases: dict[bytes, Weights | None]
    priority: int
    updated_at: float
    # The sites on the expected paths of the request and of its reply.
    path_sites: set[int]
    # When the request was sent, and the number of live links then.
    sent_at: float
    link_count: int
    assembly: Assembly = field(default_factory=Assembly)


@dataclass(slots=True)
class Fetch:
    """The attempts made for one purpose. It has at most one request or local job at a time."""

    required_at: float
    request: Request | None = None
    is_busy: bool = False
    # The requests for a version that timed out before their first chunk, oldest first.
    late_requests: list[Request] = field(default_factory=list)
    failed_sources: set[int] = field(default_factory=set)
    timeout_count: int = 0
    retry_at: float = float("-inf")
    # The weights in the last chunk received.
    incoming_hash: bytes | None = None
    # The site that the last source has named instead of answering.
    redirect_site: int | None = None
    # The weights whose snapshot goes to the disk instead of the memory cache.
    disk_hash: bytes | None = None
    # A reply did not verify. The source's file may be damaged, or its base on this disk.
    is_after_damage: bool = False
    # No neighbor has this version yet. The news that one has requests a poll.
    awaits_source: bool = False


class Fetcher:
    def __init__(
        self, context: Context, cache: WeightCache, files: WeightFiles, inbox: DiffInbox
    ) -> None:
        self._context = context
        self._cache = cache
        self._files = files
        self._inbox = inbox
        self._fetches: dict[str, Fetch] = {}
        # By request ID, oldest first. A reply uses the link also after its request was given up.
        self._sent_priorities: dict[int, int] = {}
        self._initial = InitialWeights(context)
        # The versions that nearly every site stores, newest first. A diff from one is smaller
        # than a snapshot: see journal/weight-transfers.md.
        self._version_hashes: list[bytes] = []
        context.network.subscribe(WeightsChunk, self._receive_chunk)
        context.network.subscribe(WeightsMissing, self._receive_missing)

    @property
    def is_busy(self) -> bool:
        return not all(fetch.awaits_source for fetch in self._fetches.values())

    def get_stall_timeout_s(self, source: int | None = None) -> float:
        """Return how long a transfer of complete weights may wait for its first byte."""
        context, size = self._context, self._context.snapshot_size
        transfer_s = context.network.estimate_transfer_s(
            context.site if source is None else source, size
        )
        return STALL_TIMEOUT_S + transfer_s + size / ENCODED_BYTES_PER_S

    def require(
        self,
        purpose: str,
        weights_hash: bytes,
        find_sources: SourceFinder,
        priority: int,
        is_for_disk: bool = False,
    ) -> CachedWeights | None:
        """Return the weights if they are in memory, and otherwise work toward that.

        Callers repeat the call in every poll. The hash of one `purpose` may change between calls.
        With `is_for_disk`, a received snapshot is verified and stored without entering the cache.
        """
        lineage = self._inbox.get_lineage(weights_hash)
        entry = self._cache.get(lineage[-1])
        if entry is not None:
            self._fetches.pop(purpose, None)
            return entry if len(lineage) == 1 else None
        now = self._context.get_time()
        fetch = self._fetches.get(purpose) or self._fetches.setdefault(purpose, Fetch(now))
        fetch.required_at, fetch.disk_hash = now, weights_hash if is_for_disk else None
        if fetch.is_busy or now < fetch.retry_at or self._is_request_alive(fetch, lineage):
            return None
        fetch.awaits_source = False
        stored_hash = next((item for item in lineage if item in self._files), None)
        is_genesis = lineage[-1] == self._context.manifest.genesis.weights_hash
        if stored_hash is not None:
            self._files.load(stored_hash, self._start_job(fetch, priority))
        elif is_genesis and priority < PUBLICATION_PRIORITY and self._initial.is_derivable:
            self._context.host.run_compute(
                lambda: CachedWeights(self._initial.derive_weights()),
                self._start_job(fetch, priority),
            )
        else:
            self._send_request(fetch, lineage, find_sources, priority)
        return None

    def observe_versions(self, staged_hash: bytes, published_hash: bytes) -> None:
        if self._version_hashes[:1] != [staged_hash]:
            hashes = dict.fromkeys((staged_hash, published_hash, *self._version_hashes))
            self._version_hashes = list(hashes)[:MAX_VERSION_BASE_COUNT]

    def is_receiving(self, weights_hashes: list[bytes]) -> bool:
        """Return whether a reply with one of `weights_hashes` is arriving or being decoded."""
        return any(
            fetch.incoming_hash in weights_hashes
            for fetch in self._fetches.values()
            if fetch.is_busy or (fetch.request and fetch.request.assembly.has_begun)
        )

    def has_fetch(self, purpose: str) -> bool:
        return purpose in self._fetches

    def is_transferring(self, purpose: str) -> bool:
        """Return whether a request for `purpose` is unanswered, or its reply is being decoded."""
        fetch = self._fetches.get(purpose)
        return fetch is not None and (fetch.is_busy or fetch.request is not None)

    def has_failed_source(self, purpose: str) -> bool:
        return purpose in self._fetches and bool(self._fetches[purpose].failed_sources)

    def poll(self) -> None:
        if self._fetches:
            deadline = self._context.get_time() - STALL_TIMEOUT_S
            self._fetches = {
                purpose: fetch
                for purpose, fetch in self._fetches.items()
                if fetch.required_at > deadline
            }

    def _is_request_alive(self, fetch: Fetch, lineage: list[bytes]) -> bool:
        request = fetch.request
        if request is None:
            return False
        reachable = self._context.topology.get_view().reachable
        if request.source in reachable:
            # An older version is still a useful base, so a running transfer may finish.
            if not request.assembly.has_begun and set(lineage).isdisjoint(request.weights_hashes):
                fetch.request = None
                return False
            idle_s = self._context.get_time() - request.updated_at
            if idle_s > LOST_SITE_TIMEOUT_S and not request.path_sites <= reachable:
                fetch.request = None
                return False
            timeout_s = self.get_stall_timeout_s(request.source)
            if request.priority >= PUBLICATION_PRIORITY:
                count = max(0, len(self._context.manifest.sites) - SMALL_SITE_COUNT)
                timeout_s += min(count * VERSION_TIMEOUT_PER_SITE_S, MAX_VERSION_TIMEOUT_S)
            elif request.priority > TOKEN_PRIORITY:
                timeout_s *= self._context.overload.slowdown
            # The token does not wait out the backoff of a request for a discarded update.
            if request.weights_hashes[0] in lineage or request.priority >= PUBLICATION_PRIORITY:
                timeout_s *= 1.5 ** min(fetch.timeout_count, 5)
            if idle_s < timeout_s:
                return True
            fetch.timeout_count += 1
            if not request.assembly.has_begun and request.priority >= PUBLICATION_PRIORITY:
                fetch.late_requests = [*fetch.late_requests, request][-MAX_LATE_REQUEST_COUNT:]
            self._context.log_event(
                events.FetchTimedOut(source=self._context.get_site_id(request.source))
            )
        fetch.failed_sources.add(request.source)
        fetch.request = None
        return False

    def _send_request(
        self, fetch: Fetch, lineage: list[bytes], find_sources: SourceFinder, priority: int
    ) -> None:
        context = self._context
        reachable, size = context.topology.get_view().reachable, context.snapshot_size
        redirect_sites = [] if fetch.redirect_site is None else [fetch.redirect_site]
        fetch.redirect_site = None
        fetch.failed_sources.difference_update(redirect_sites)
        for group in (redirect_sites, *find_sources()):
            sources = sorted((reachable & set(group)) - fetch.failed_sources - {context.site})
            if sources:
                break
        else:
            fetch.awaits_source = priority >= PUBLICATION_PRIORITY and not fetch.failed_sources
            if not fetch.awaits_source:
                fetch.failed_sources.clear()
                fetch.retry_at = context.get_time() + RETRY_INTERVAL_S
            return
        source = min(sources, key=lambda site: context.network.get_cost_s(site, size))
        if queued := self._find_queued_request(fetch, source):
            fetch.late_requests.remove(queued)
            fetch.request, queued.updated_at = queued, context.get_time()
            return
        # All sites ask for a version with the same base, so that one encoding serves them all.
        base_count = MAX_BASE_COUNT if priority < PUBLICATION_PRIORITY else 0
        bases: dict[bytes, Weights | None] = {
            base.weights_hash: base for base in self._cache.list_newest(base_count)
        }
        # A source sends a version's snapshot without computing, even when it is overloaded.
        is_overloaded = fetch.timeout_count and priority >= PUBLICATION_PRIORITY
        for version_hash in () if fetch.is_after_damage or is_overloaded else self._version_hashes:
            if self._files.has_snapshot(version_hash):
                bases.setdefault(version_hash, None)
        request_id = context.create_id()
        self._sent_priorities[request_id] = priority
        if len(self._sent_priorities) > MAX_TRACKED_REQUEST_COUNT:
            del self._sent_priorities[next(iter(self._sent_priorities))]
        paths = (context.network.get_path(source, length) for length in (CONTROL_SIZE, size))
        path_sites = {site for path in paths for site in path or ()}
        now, link_count = context.get_time(), context.network.count_links()
        fetch.request = Request(
            request_id, source, lineage, bases, priority, now, path_sites, now, link_count
        )
        context.network.send(
            source,
            WeightsRequest(request_id, lineage, list(bases), priority, fetch.is_after_damage),
        )

    def _find_queued_request(self, fetch: Fetch, source: int) -> Request | None:
        """A second reply would wait in the same queue, and delay those to other sites."""
        now, link_count = self._context.get_time(), self._context.network.count_links()
        for item in fetch.late_requests:
            is_recent = now - item.sent_at < REPEAT_TIMEOUT_S
            if is_recent and (item.source, item.link_count) == (source, link_count):
                return item
        return None

    def _resume_late_request(self, request_id: int, has_reply: bool) -> None:
        """The first reply to begin is used, also if its request has timed out."""
        for fetch in self._fetches.values():
            for request in [item for item in fetch.late_requests if item.request_id == request_id]:
                fetch.late_requests.remove(request)
                is_receiving = fetch.is_busy or (fetch.request and fetch.request.assembly.has_begun)
                if has_reply and not is_receiving:
                    fetch.request = request

    def _find_fetch(self, request_id: int) -> tuple[Fetch, Request] | None:
        for fetch in self._fetches.values():
            if fetch.request is not None and fetch.request.request_id == request_id:
                return fetch, fetch.request
        return None

    def _receive_missing(self, origin: int, message: WeightsMissing) -> None:
        self._resume_late_request(message.request_id, has_reply=False)
        if found := self._find_fetch(message.request_id):
            fetch, _ = found
            fetch.request, fetch.redirect_site = None, message.redirect_site
            fetch.failed_sources.add(origin)
            self._context.request_poll()

    def _record_progress(self, request_id: int, priority: int) -> None:
        """Restart the stall timeouts of the transfers that may be queued behind this reply."""
        for fetch in self._fetches.values():
            request = fetch.request
            if request and request.request_id > request_id and request.priority == priority:
                request.updated_at = self._context.get_time()
        if priority < PUBLICATION_PRIORITY:
            self._inbox.record_progress()

    def _receive_chunk(self, origin: int, chunk: WeightsChunk) -> None:
        self._resume_late_request(chunk.request_id, has_reply=True)
        found = self._find_fetch(chunk.request_id)
        if found is None:
            if (priority := self._sent_priorities.get(chunk.request_id)) is not None:
                self._record_progress(chunk.request_id, priority)
            return
        fetch, request = found
        request.updated_at, fetch.incoming_hash = self._context.get_time(), chunk.weights_hash
        request.assembly.count = chunk.count
        request.assembly.add_chunk(chunk.index, chunk.data)
        self._record_progress(request.request_id, request.priority)
        if request.assembly.is_complete:
            fetch.request = None
            # A source that sent damaged bytes is not asked again. Success ends the fetch.
            fetch.failed_sources.add(origin)
            blob, base_hash = b"".join(request.assembly.prefix), chunk.base_hash
            base = request.bases.get(base_hash or b"")
            fetch.is_busy = True

            def decode_reply(base_snapshot: bytes | ParallaxError | None) -> None:
                if isinstance(base_snapshot, ParallaxError):
                    self._finish_job(fetch, base_snapshot)
                elif chunk.weights_hash == fetch.disk_hash and base is None:
                    self._store_snapshot(fetch, chunk, blob, base_snapshot)
                else:
                    self._context.host.run_compute(
                        partial(decode_and_verify, blob, base_snapshot or base, chunk.weights_hash),
                        self._start_job(fetch, request.priority),
                    )

            if base is None and base_hash is not None and base_hash in request.bases:
                self._files.read_snapshot(base_hash, decode_reply)
            else:
                decode_reply(None)

    def _store_snapshot(
        self, fetch: Fetch, chunk: WeightsChunk, blob: bytes, base_snapshot: bytes | None
    ) -> None:
        weights_hash, base_hash = chunk.weights_hash, chunk.base_hash

        def finish_verification(result: bytes | ParallaxError) -> None:
            self._finish_job(fetch, result)
            if not isinstance(result, ParallaxError):
                self._fetches = {
                    key: item for key, item in self._fetches.items() if item is not fetch
                }
                self._files.save_snapshot(weights_hash, result)
                if base_hash is not None:
                    self._cache.add_version_diff(weights_hash, base_hash, blob)

        self._context.host.run_compute(
            lambda: create_snapshot(blob, base_snapshot, weights_hash), finish_verification
        )

    def _finish_job(self, fetch: Fetch, result: object) -> None:
        fetch.is_busy = False
        self._context.request_poll()
        if isinstance(result, ParallaxError):
            fetch.is_after_damage = True
            self._context.log_event(events.WeightsRejected(cause=str(result)))
        else:
            fetch.failed_sources.clear()

    def _start_job(
        self, fetch: Fetch, priority: int
    ) -> Callable[[CachedWeights | ParallaxError], None]:
        def finish_job(result: CachedWeights | ParallaxError) -> None:
            self._finish_job(fetch, result)
            if isinstance(result, CachedWeights):
                if priority < PUBLICATION_PRIORITY:
                    self._inbox.record_progress()
                self._cache.add(result)

        fetch.is_busy = True
        return finish_job
