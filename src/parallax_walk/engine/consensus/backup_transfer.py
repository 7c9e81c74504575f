"""Sending a round's exact weights from a log site to a site outside the log, which stores them."""

import math
from dataclasses import dataclass, field
from functools import partial

from parallax_walk.adapter.codec import create_snapshot, encode_weights
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine import events
from parallax_walk.engine.consensus.backup_snapshots import supports_snapshots
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.backup_messages import SnapshotChunk, SnapshotNotice, SnapshotRequest
from parallax_walk.engine.log.diff_log import DiffLog
from parallax_walk.engine.log.recipients import list_log_sites
from parallax_walk.engine.weights.assembly import Assembly
from parallax_walk.engine.weights.cache import CachedWeights, apply_and_verify
from parallax_walk.engine.weights.server import COPY_PRIORITY
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.backups import list_excluded_sites
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.inventory import create_label
from parallax_walk.protocol.records import Record

# A request is forwarded if this site's log lacks its record for this long.
LOG_TIMEOUT_S = 0.5
# The last weights that were sent, and an incomplete snapshot, stay in memory for this long.
IDLE_TIMEOUT_S = 60.0
# A site is well linked if its path costs at most this much, or this multiple of the nearest one.
MAX_COST_S, MAX_COST_RATIO = 0.5, 2.0


def list_outside_sites(context: Context, replica: Replica) -> set[int]:
    """Return the sites whose backups count, if possible without those about to join the log."""
    excluded = list_excluded_sites(replica.state, replica.environment, replica.anchor)
    sites = set(context.topology.get_view().durable - excluded)
    return sites - list_log_sites(replica.latest.chain) or sites


class SnapshotSender:
    """Builds one snapshot at a time, from the newest weights in memory and the later diffs."""

    def __init__(
        self, context: Context, replica: Replica, weights: WeightStore, log: DiffLog
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._log = log
        self._request: SnapshotRequest | None = None
        self._requested_at = -math.inf
        self._is_building = False
        self._last_weights: Weights | None = None
        # By site, the index of the last snapshot that it was sent.
        self._sent_indices: dict[int, int] = {}
        self._sent_count = 0
        context.network.subscribe(SnapshotRequest, self._receive_request)

    def poll(self) -> None:
        request = self._request
        if self._is_building or (request is None and self._last_weights is None):
            return
        waited_s = self._context.get_time() - self._requested_at
        if request is None:
            self._last_weights = self._last_weights if waited_s < IDLE_TIMEOUT_S else None
        elif self._weights.is_stored(request.committed.anchor.weights_hash):
            self._request, self._is_building = None, True
            self._build_weights(request.committed)
        elif waited_s > LOG_TIMEOUT_S or not self._log.is_following:
            self._request, sites = None, request.fallback_sites
            if sites:
                self._context.network.send(sites[0], SnapshotRequest(request.committed, sites[1:]))

    def _receive_request(self, origin: int, request: SnapshotRequest) -> None:
        if self._replica.learn_chain(request.committed):
            self._request, self._requested_at = request, self._context.get_time()
            self._context.request_poll()

    def _build_weights(self, committed: Chain) -> None:
        weights, weights_hash = self._weights, committed.anchor.weights_hash
        encode_result = partial(self._encode_weights, committed)

        def apply_diffs(base: Weights, result: list[tuple[bytes, bytes]] | ParallaxError) -> None:
            if isinstance(result, ParallaxError):
                encode_result(result)
            else:
                diffs = [diff for _, diff in result]
                self._context.host.run_compute(
                    partial(apply_and_verify, diffs, base, weights_hash), encode_result
                )

        base = self._find_base(weights_hash)
        if base is not None and base.weights_hash == weights_hash:
            encode_result(CachedWeights(base))
        elif base is None or not self._log.read_diffs(
            base.weights_hash, weights_hash, partial(apply_diffs, base)
        ):
            weights.load(weights_hash, encode_result)

    def _find_base(self, weights_hash: bytes) -> Weights | None:
        last = self._last_weights
        for item in self._weights.files.get_lineage(weights_hash):
            if last is not None and item == last.weights_hash:
                break
            if entry := self._weights.get(item):
                return entry.weights
        return last

    def _encode_weights(self, committed: Chain, result: CachedWeights | ParallaxError) -> None:
        if isinstance(result, ParallaxError):
            # Without a base, the next request reads the files, which also finds the damaged one.
            self._last_weights = None
            self._send_snapshot(committed, result)
        else:
            self._last_weights = result.weights
            self._context.host.run_compute(
                partial(encode_weights, result.weights, None),
                partial(self._send_snapshot, committed),
            )

    def _send_snapshot(self, committed: Chain, blob: bytes | ParallaxError) -> None:
        self._is_building, network, record = False, self._context.network, committed.anchor
        if isinstance(blob, ParallaxError) or (site := self._choose_site(record)) is None:
            return
        self._sent_count += 1
        self._sent_indices[site] = self._sent_count
        tree = network.plan_multicast({site: COPY_PRIORITY}, len(blob))
        pieces = network.split_blob(tree, blob, is_urgent=False)
        chunks = [
            SnapshotChunk(record.weights_hash, index, len(pieces), piece)
            for index, piece in enumerate(pieces)
        ]
        network.send_on_tree(tree, SnapshotNotice(committed), chunks)

    def _choose_site(self, record: Record) -> int | None:
        """Return a well-linked site: the receiver of `record`, or else the least recently used.

        Receivers are spread like the route, and one that has the weights keeps its saves alone.
        """
        context, indices = self._context, self._sent_indices
        sites = list_outside_sites(context, self._replica) - {context.site}
        sites = {site for site in sites if supports_snapshots(context, site)}
        sites = {site for site in sites if not context.topology.is_impaired(site)} or sites
        costs_s = {site: context.network.get_cost_s(site, context.snapshot_size) for site in sites}
        max_cost_s = max(MAX_COST_S, MAX_COST_RATIO * min(costs_s.values(), default=0.0))
        sites = {site for site in sites if costs_s[site] <= max_cost_s}
        receiver = record.next_holder.site if record.next_holder else -1
        is_due = receiver not in indices or self._sent_count - indices[receiver] >= len(sites) // 2
        if receiver in sites and is_due:
            return receiver
        return min(sites, key=lambda x: (indices.get(x, 0), costs_s[x], x), default=None)


@dataclass(slots=True)
class _Incoming:
    weights_hash: bytes
    updated_at: float = 0.0
    # None until the notice has come, which a chunk can overtake.
    record: Record | None = None
    assembly: Assembly = field(default_factory=Assembly)


class SnapshotReceiver:
    """Takes one snapshot at a time."""

    def __init__(self, context: Context, replica: Replica, weights: WeightStore) -> None:
        self._context = context
        self._replica = replica
        self._files = weights.files
        self._incoming: _Incoming | None = None
        # The record whose verified snapshot awaits its write.
        self._unreported: Record | None = None
        context.network.subscribe(SnapshotNotice, self._receive_notice)
        context.network.subscribe(SnapshotChunk, self._receive_chunk)

    def poll(self) -> None:
        if self._incoming and self._context.get_time() - self._incoming.updated_at > IDLE_TIMEOUT_S:
            self._incoming = None

    def pop_stored_record(self) -> Record | None:
        """Return the last snapshot's record once it is on disk, where it may have been before."""
        record, files = self._unreported, self._files
        weights_hash = record.weights_hash if record else b""
        if not (files.has_snapshot(weights_hash) and files.is_verified(weights_hash)):
            return None
        self._unreported = None
        return record

    def _receive_notice(self, origin: int, notice: SnapshotNotice) -> None:
        if self._replica.learn_chain(notice.committed):
            record = notice.committed.anchor
            (incoming := self._open_transfer(record.weights_hash)).record = record
            self._verify_if_complete(incoming)

    def _receive_chunk(self, origin: int, chunk: SnapshotChunk) -> None:
        incoming = self._open_transfer(chunk.weights_hash)
        incoming.assembly.count = chunk.count
        incoming.assembly.add_chunk(chunk.index, chunk.data)
        self._verify_if_complete(incoming)

    def _open_transfer(self, weights_hash: bytes) -> _Incoming:
        if self._incoming is None or self._incoming.weights_hash != weights_hash:
            self._incoming = _Incoming(weights_hash)
        self._incoming.updated_at = self._context.get_time()
        return self._incoming

    def _verify_if_complete(self, incoming: _Incoming) -> None:
        if incoming.record is not None and incoming.assembly.is_complete:
            self._incoming, pieces = None, incoming.assembly.prefix
            self._context.host.run_compute(
                lambda: create_snapshot(b"".join(pieces), None, incoming.weights_hash),
                partial(self._store_snapshot, incoming.record),
            )

    def _store_snapshot(self, record: Record, blob: bytes | ParallaxError) -> None:
        if isinstance(blob, ParallaxError):
            self._context.log_event(events.WeightsRejected(cause=str(blob)))
        # A replacement or a recovery may have abandoned the record meanwhile.
        elif record.rank[:2] == self._replica.anchor.rank[:2]:
            self._replica.add_label(create_label(record, record))
            self._files.save_snapshot(record.weights_hash, blob)
            self._unreported = record
            self._context.request_poll()
