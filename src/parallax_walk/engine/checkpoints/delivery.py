"""Sending one checkpoint, and the tail of diffs after it, to the sites that share a base."""

import math
from collections.abc import Container, Mapping
from functools import partial
from itertools import pairwise

from parallax_walk.engine.checkpoints.logged_weights import Checkpoint
from parallax_walk.engine.checkpoints.messages import DeltaChunk, Timing, create_start_notice
from parallax_walk.engine.context import Context
from parallax_walk.engine.events import CheckpointSent
from parallax_walk.engine.log.diff_log import DiffLog
from parallax_walk.engine.visits.schedule import Schedule
from parallax_walk.engine.weights.bulk_tree import plan_bulk_paths
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError
from parallax_walk.overlay.paths import Path
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY, Branch, create_tree
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.forks import is_ancestor
from parallax_walk.protocol.records import Record
from parallax_walk.walk.link_rates import SiteEdges

# Commits wait for the diffs on their way to the acceptors, and checkpoints wait for commits.
DELIVERY_PRIORITY = ACCEPTOR_PRIORITY + 1
PREFETCH_PRIORITY = DELIVERY_PRIORITY + 1
# Each chunk costs CPU time on every link of the tree, and its own duration at every relay.
DELTA_CHUNK_SIZE = 192 << 10
# A tail ends after this long, as when the walk has stopped. Its sites then ask again.
MAX_TAIL_DURATION_S = 600.0
# A site asks again if its path turns out this many times slower than planned, and than the site.
MAX_PATH_SLOWDOWN = 4


class Delivery:
    """A site whose delivery breaks off asks again, so nothing is repeated here."""

    def __init__(
        self,
        context: Context,
        weights: WeightStore,
        diff_log: DiffLog,
        checkpoint: Checkpoint,
        timings: Mapping[int, Timing],
        schedule: Schedule,
    ) -> None:
        self._context = context
        self._weights = weights
        self._diff_log = diff_log
        # The newest record whose weights the sites have been sent.
        self._record = checkpoint.record
        self._weights_hash, self._grid_multiple = (
            checkpoint.weights.weights_hash,
            checkpoint.grid_multiple,
        )
        # The sites that have no `StartNotice` yet. Those with a tail have its distance, and the
        # step at which they reach it unless other sites lose their turns.
        self._sites: dict[int, tuple[int, int] | None] = dict.fromkeys(timings)
        for site, timing in timings.items():
            if timing.tail_distance is not None:
                turn_count = (schedule.get_distance(site) or 0) - timing.tail_distance
                self._sites[site] = timing.tail_distance, schedule.record.step + turn_count
        self._paths: dict[int, Path] = {}
        self._edges = context.topology.get_view().edges
        self._is_busy, self._priority = True, DELIVERY_PRIORITY
        # Whether the checkpoint takes a faster tree, which has about a sixth more links.
        self.is_urgent = False
        self._expires_at = context.get_time() + MAX_TAIL_DURATION_S

    @property
    def is_finished(self) -> bool:
        return not self._sites or self._context.get_time() > self._expires_at

    def remove_site(self, site: int) -> None:
        self._sites.pop(site, None)

    def has_lost_path(self, site: int, edges: SiteEdges) -> bool:
        """Return whether `edges` lack a link of the path to `site`, or show it to be slow."""
        path = self._context.site, *self._paths.get(site, ())
        rate = min(_get_path_rate(self._edges, path), self._context.network.get_path_rate(site))
        return _get_path_rate(edges, path) < rate / MAX_PATH_SLOWDOWN

    def send_checkpoint(self, base_hash: bytes | None, delta: bytes | ParallaxError) -> None:
        self._send_weights(base_hash, delta)
        self.start_tail()

    def send_prefetch(self, base_hash: bytes | None, delta: bytes | ParallaxError) -> None:
        """Send the checkpoint without a notice, so that the sites wait for a newer one."""
        self._priority = PREFETCH_PRIORITY
        self._send_weights(base_hash, delta)
        self._sites.clear()

    def start_tail(self) -> None:
        """Call this once the sites have been sent the checkpoint."""
        self._send_notice([site for site, end in self._sites.items() if end is None])
        self._is_busy = False
        self._context.request_poll()

    def send_tail(self, chain: Chain, schedule: Schedule) -> None:
        """Send the logged diffs up to the tail of `chain`, which is that of `schedule`."""
        if self._is_busy or not self._sites:
            return
        sent = self._record
        if not is_ancestor(sent, chain.tail):
            self._sites.clear()
            return
        self._send_notice([site for site in self._sites if self._has_reached_end(site, schedule)])
        records = (entry.record for entry in reversed(chain.entries))
        newest = next((item for item in records if self._is_logged(item)), sent)
        if not self._sites or newest.slot <= sent.slot:
            return
        self._is_busy, send_diffs = True, partial(self._send_diffs, newest)
        if newest.weights_hash == sent.weights_hash:
            send_diffs([])
        elif not self._diff_log.read_diffs(sent.weights_hash, newest.weights_hash, send_diffs):
            # The weights at hand are older than planned, but better than none.
            self._send_notice(list(self._sites))

    def _send_weights(self, base_hash: bytes | None, delta: bytes | ParallaxError) -> None:
        if isinstance(delta, ParallaxError):
            self._sites.clear()
            return
        self._plan_paths(len(delta))
        self._send_delta(True, self._weights_hash, base_hash, delta)
        link_count = len({site for path in self._paths.values() for site in path})
        sizes = len(self._sites), len(delta), link_count, self._grid_multiple
        self._context.log_event(CheckpointSent(self._record.step, *sizes))

    def _is_logged(self, record: Record) -> bool:
        weights_hash = record.weights_hash
        return weights_hash == self._record.weights_hash or self._weights.is_stored(weights_hash)

    def _has_reached_end(self, site: int, schedule: Schedule) -> bool:
        end, distance, slot = self._sites[site], schedule.get_distance(site), self._record.slot
        if end is None or distance is None:
            return True
        return self._record.step >= end[1] or distance + schedule.record.slot - slot <= end[0]

    def _send_diffs(
        self, record: Record, result: list[tuple[bytes, bytes]] | ParallaxError
    ) -> None:
        if isinstance(result, ParallaxError):
            self._send_notice(list(self._sites))
            return
        base_hash = self._record.weights_hash
        for weights_hash, diff in result:
            self._send_delta(False, weights_hash, base_hash, diff)
            base_hash = weights_hash
        self._record, self._weights_hash, self._is_busy = record, record.weights_hash, False
        self._context.request_poll()

    def _plan_paths(self, size: int) -> None:
        context, view = self._context, self._context.topology.get_view()
        slow_s = size / context.network.slowest_bytes_per_s
        paths = plan_bulk_paths(view, context.site, self._sites, size, slow_s, self.is_urgent)
        self._paths, self._edges = {path[-1]: path for path in paths}, view.edges

    def _send_delta(
        self, is_checkpoint: bool, weights_hash: bytes, base_hash: bytes | None, delta: bytes
    ) -> None:
        network, data, size = self._context.network, memoryview(delta), DELTA_CHUNK_SIZE
        pieces = [data[start : start + size] for start in range(0, len(data), size)]
        chunks = [
            DeltaChunk(is_checkpoint, weights_hash, base_hash, index, len(pieces), piece)
            for index, piece in enumerate(pieces)
        ]
        network.send_on_tree(self._create_tree(self._sites), None, chunks)
        for chunk in chunks if self._context.site in self._sites else ():
            network.send(self._context.site, chunk)

    def _send_notice(self, sites: list[int]) -> None:
        if not sites:
            return
        network = self._context.network
        notice = create_start_notice(self._record, self._weights_hash, self._grid_multiple)
        network.send_on_tree(self._create_tree(sites), notice, [])
        if self._context.site in sites:
            network.send(self._context.site, notice)
        for site in sites:
            del self._sites[site]

    def _create_tree(self, sites: Container[int]) -> list[Branch]:
        paths = (path for site, path in self._paths.items() if site in sites)
        return create_tree((path, self._priority) for path in paths)


def _get_path_rate(edges: SiteEdges, path: Path) -> float:
    """Return the bytes per second of the slowest link of `path`, or 0 if one is down."""
    rates = (
        next((edge.bytes_per_s for edge in edges[start] if edge.neighbor == end), 0.0)
        for start, end in pairwise(path)
    )
    return min(rates, default=math.inf)
