"""Rebuilding weights that no disk has, from older ones and the diffs that other sites store."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import partial
from itertools import islice, takewhile

from parallax_walk.engine import events, timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.source_failures import SourceFailures
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.messages import StoredDiffChunk, StoredDiffRequest
from parallax_walk.engine.weights.assembly import Assembly
from parallax_walk.engine.weights.cache import CachedWeights, apply_and_verify
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import CorruptDataError, ParallaxError
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY
from parallax_walk.protocol.inventory import WeightLabel
from parallax_walk.protocol.reports import SiteReport, find_rebuildable_weights

# The diffs that are requested or buffered at a time.
WINDOW_LENGTH = 32
MAX_REQUEST_COUNT = 3
BASE_DELAY_S = 1.0
# The wait after a job on this machine has failed, for example for lack of memory.
LOCAL_RETRY_INTERVAL_S = 1.0


@dataclass(slots=True)
class _Diff:
    # The first one is asked.
    sites: list[int]
    request_count: int = 0
    requested_at: float = -math.inf
    assembly: Assembly = field(default_factory=Assembly)
    failed_sites: list[int] = field(default_factory=list)


@dataclass(slots=True)
class _Job:
    weights_hash: bytes
    label: WeightLabel | None
    base_hash: bytes
    base_sites: list[int]
    # The unapplied diffs by the hash of their result, oldest first.
    diffs: dict[bytes, _Diff]
    diff_count: int
    progress_at: float
    entry: CachedWeights | None = None
    # Infinite while a batch is being applied.
    apply_at: float = -math.inf
    # A sum of diffs did not verify, so this many are applied one at a time.
    suspect_count: int = 0


class Rebuilder:
    """Runs one rebuild at a time. It ends with a verified snapshot on this disk, or a failure."""

    def __init__(self, context: Context, replica: Replica, weights: WeightStore) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._job: _Job | None = None
        self._result_hashes: list[bytes] = []
        self.failures = SourceFailures(context)
        # The newest weights of a rebuild that has failed. The next one continues from them.
        self._partial_result: CachedWeights | None = None
        replica.add_witness_listener(lambda records: self._cancel_rebuild())
        context.network.subscribe(StoredDiffRequest, self._receive_request)
        context.network.subscribe(StoredDiffChunk, self._receive_chunk)

    @property
    def is_busy(self) -> bool:
        return self._job is not None

    @property
    def is_base_overdue(self) -> bool:
        """Whether no byte of the base has come for a while. A site lists a file until it fails."""
        job, now = self._job, self._context.get_time()
        progress_at = max(job.progress_at, self._weights.get_progress_time()) if job else now
        return job is not None and job.entry is None and now - progress_at > BASE_DELAY_S

    def list_pinned_hashes(self) -> list[bytes]:
        return self._result_hashes

    def describe_progress(self) -> str:
        if (job := self._job) is None:
            return "waiting for a site that may have newer weights"
        count = job.diff_count - len(job.diffs)
        return f"rebuilding the newest weights, and {count} of {job.diff_count} diffs are applied"

    def find_rebuildable_weights(self, reports: Mapping[int, SiteReport]) -> dict[bytes, bytes]:
        genesis_hash = self._context.manifest.genesis.weights_hash
        reports, failures = self._select_reachable(reports), self.failures.list_failed_files()
        return find_rebuildable_weights(reports, genesis_hash, failures)

    def start_rebuild(
        self,
        weights_hash: bytes,
        reports: Mapping[int, SiteReport],
        label: WeightLabel | None = None,
    ) -> bool:
        """Return whether a rebuild runs or has succeeded. `label` names the file of its result."""
        if self._weights.is_stored(weights_hash) or (
            self._job and self._job.weights_hash == weights_hash
        ):
            return True
        bases, hashes = self.find_rebuildable_weights(reports), [weights_hash]
        if weights_hash not in bases:
            return False
        reports, entry = self._select_reachable(reports), self._partial_result
        while hashes[-1] in bases and not (entry and entry.weights_hash == hashes[-1]):
            hashes.append(bases[hashes[-1]])
        base_hash, failures = hashes.pop(), self.failures.list_failed_files()
        diffs = {item: _Diff([]) for item in reversed(hashes)}
        for site, report in sorted(reports.items()):
            for item, base in report.diff_bases.items():
                if item in diffs and base == bases[item] and (site, item) not in failures:
                    diffs[item].sites.append(site)
        sites = [site for site, report in reports.items() if base_hash in report.weights_hashes]
        entry = entry if entry and entry.weights_hash == base_hash else None
        now, self._partial_result = self._context.get_time(), None
        self._job = _Job(weights_hash, label, base_hash, sites, diffs, len(diffs), now, entry)
        self._result_hashes = [*self._result_hashes[-1:], weights_hash]
        self._context.log_event(events.RebuildStarted(len(diffs)))
        self._context.request_poll()
        return True

    def poll(self) -> None:
        if (job := self._job) is None:
            return
        if job.entry is None:
            self._require_base(job)
        elif job.diffs:
            self._request_diffs(job)
            self._apply_diffs(job, job.entry)
        elif self._weights.is_stored(job.weights_hash):
            self._job = None
            self._context.log_event(events.WeightsRebuilt(job.diff_count))
        else:
            if job.label is not None:
                self._replica.add_label(job.label)
            self._weights.files.save(job.entry, as_snapshot=True)

    def _cancel_rebuild(self) -> None:
        self._job, self._result_hashes, self._partial_result = None, [], None
        self.failures.clear_failures()

    def _select_reachable(self, reports: Mapping[int, SiteReport]) -> dict[int, SiteReport]:
        """A report outlasts its site, and a rebuild that needed that site would fail at once."""
        reachable = self._context.topology.get_view().reachable
        return {site: report for site, report in reports.items() if site in reachable}

    def _require_base(self, job: _Job) -> None:
        weights, now = self._weights, self._context.get_time()
        job.entry = weights.require(
            "rebuild", job.base_hash, lambda: [job.base_sites], ACCEPTOR_PRIORITY
        )
        timeout_s = timeouts.MAX_WAIT_TRANSFER_COUNT * weights.get_stall_timeout_s()
        if job.entry is not None:
            self._context.request_poll()
        elif now - job.progress_at > timeout_s or (
            self.is_base_overdue
            and now - job.progress_at > 2 * weights.get_stall_timeout_s()
            and not weights.is_transferring("rebuild")
        ):
            for site in job.base_sites:
                self.failures.record_failure(site, job.base_hash)
            self._job = None

    def _request_diffs(self, job: _Job) -> None:
        context, now = self._context, self._context.get_time()
        for weights_hash, diff in islice(job.diffs.items(), WINDOW_LENGTH):
            if diff.assembly.is_complete or job is not self._job:
                continue
            site, idle_s = diff.sites[0], now - max(diff.requested_at, job.progress_at)
            if site not in context.topology.get_view().reachable:
                self._reject_diff(job, weights_hash)
            elif not diff.request_count or idle_s > self._weights.get_stall_timeout_s():
                if diff.request_count < MAX_REQUEST_COUNT:
                    diff.request_count, diff.requested_at = diff.request_count + 1, now
                    diff.assembly = Assembly()
                    context.network.send(site, StoredDiffRequest(weights_hash))
                else:
                    self._reject_diff(job, weights_hash)

    def _reject_diff(self, job: _Job, weights_hash: bytes) -> None:
        """Turn to the next site that has the diff. Without one, the rebuild has failed."""
        diff = job.diffs[weights_hash]
        if job is not self._job:
            return
        job.diffs[weights_hash] = _Diff(
            diff.sites[1:], failed_sites=[*diff.failed_sites, diff.sites[0]]
        )
        if len(diff.sites) == 1:
            self._job, self._partial_result = None, job.entry
            for site in job.diffs[weights_hash].failed_sites:
                self.failures.record_failure(site, weights_hash)
        self._context.request_poll()

    def _apply_diffs(self, job: _Job, base: CachedWeights) -> None:
        window = islice(job.diffs, 1 if job.suspect_count else WINDOW_LENGTH)
        hashes = list(takewhile(lambda item: job.diffs[item].assembly.is_complete, window))
        if not hashes or self._context.get_time() < job.apply_at:
            return

        def finish_batch(result: CachedWeights | ParallaxError) -> None:
            job.apply_at = -math.inf
            if not isinstance(result, ParallaxError):
                job.entry, job.suspect_count = result, max(0, job.suspect_count - 1)
                for item in hashes:
                    del job.diffs[item]
            elif not isinstance(result, CorruptDataError):
                job.apply_at = self._context.get_time() + LOCAL_RETRY_INTERVAL_S
            elif len(hashes) > 1:
                job.suspect_count = len(hashes)
            else:
                self._context.log_event(events.DiffRejected(cause=str(result)))
                self._reject_diff(job, hashes[0])
            self._context.request_poll()

        blobs = [b"".join(job.diffs[item].assembly.prefix) for item in hashes]
        job.apply_at = math.inf
        self._context.host.run_compute(
            partial(apply_and_verify, blobs, base.weights, hashes[-1]), finish_batch
        )

    def _receive_request(self, origin: int, request: StoredDiffRequest) -> None:
        network, files, weights_hash = (
            self._context.network,
            self._weights.files,
            request.weights_hash,
        )

        def send_reply(blobs: list[bytes] | ParallaxError) -> None:
            blob = b"" if isinstance(blobs, ParallaxError) else blobs[0]
            if not blob or origin == self._context.site:
                network.send(origin, StoredDiffChunk(weights_hash, 0, 1, memoryview(blob)))
                return
            tree = network.plan_multicast({origin: ACCEPTOR_PRIORITY}, len(blob))
            pieces = network.split_blob(tree, blob, is_urgent=False)
            chunks = [
                StoredDiffChunk(weights_hash, i, len(pieces), x) for i, x in enumerate(pieces)
            ]
            network.send_on_tree(tree, None, chunks)

        if files.get_bases().get(weights_hash):
            files.read_blobs([weights_hash], send_reply)
        else:
            send_reply([b""])

    def _receive_chunk(self, origin: int, chunk: StoredDiffChunk) -> None:
        job = self._job
        diff = job.diffs.get(chunk.weights_hash) if job else None
        if job is None or diff is None or diff.sites[:1] != [origin] or diff.assembly.is_complete:
            return
        job.progress_at, diff.assembly.count = self._context.get_time(), chunk.count
        diff.assembly.add_chunk(chunk.index, chunk.data)
        if not chunk.data:
            self._reject_diff(job, chunk.weights_hash)
        elif diff.assembly.is_complete:
            self._context.request_poll()
