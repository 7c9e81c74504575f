"""Sending messages and blobs to any reachable site, and dispatching what arrives."""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence, Set
from functools import partial
from itertools import pairwise
from typing import Any, TypeVar

from parallax_walk.config.manifest import Manifest
from parallax_walk.engine import events
from parallax_walk.engine.host import Host
from parallax_walk.engine.messages import decode_message, encode_message
from parallax_walk.engine.routing.throughput import ThroughputMonitor
from parallax_walk.errors import CorruptDataError, InvalidMessageError, UnknownTagError
from parallax_walk.overlay.framing import CONTROL_PRIORITY
from parallax_walk.overlay.paths import Path, PathTree, SharedTree, choose_distributor, is_path_live
from parallax_walk.overlay.router import LEDGER_PRIORITY, Branch, Router, create_tree
from parallax_walk.overlay.topology import Topology
from parallax_walk.protocol.messages import Message
from parallax_walk.walk.link_rates import (
    compute_bottleneck_rate,
    compute_path_rates,
    get_fastest_rate,
    get_slow_rate,
    is_backup_link,
)
from parallax_walk.walk.static_view import create_static_view

M = TypeVar("M", bound=Message)

CONTROL_SIZE = 2048
# Each chunk costs CPU time at every hop. A relay forwards whole chunks, so each hop also adds the
# transmission time of one.
CHUNK_DURATION_S, URGENT_CHUNK_DURATION_S = 0.025, 0.002
MIN_CHUNK_SIZE, RELAYED_CHUNK_SIZE, MAX_CHUNK_SIZE = 8 << 10, 60 << 10, 256 << 10
# A link of a shared tree costs this share of the time that its payload takes on the slowest link.
LINK_COST_FACTOR = 0.5
# The same for the path of a blob with many chunks, which a further fast link hardly speeds up.
BULK_LINK_COST_FACTOR, MIN_BULK_SIZE = 0.1, 1 << 20
MAX_CACHED_TREE_COUNT, MAX_CACHED_PATH_COUNT = 8, 64
PATH_LIFETIME_S = 15.0
# A busy process cannot fill a fast link, so none must exceed this multiple of the slowest.
MAX_EXPECTED_RATE_RATIO = 5
# The diffs in flight and the fetches of several sites, in sizes of the complete weights.
BOTTLENECK_QUEUE_LENGTH = 16
# The search for a bottleneck reads every link, so a larger network repeats it less often.
BOTTLENECK_LIFETIME_PER_SITE_S = 0.01


class Network:
    def __init__(self, host: Host, site: int, manifest: Manifest) -> None:
        self._host = host
        self.site = site
        self.topology = Topology(site, create_static_view(manifest))
        self._router = Router(
            site, self._send_frame, partial(host.clock.call_later, 0), host.clock.get_time
        )
        self.throughput = ThroughputMonitor(host.clock)
        self._handlers: dict[type[Message], list[Callable[[int, Any], None]]] = {}
        # By neighbor, when it was last sent weights.
        self.bulk_times: dict[int, float] = {}
        self._trees: dict[tuple[int, int | None], PathTree] = {}
        self._tree_edges: object = None
        self._link_count: tuple[object, int] = None, 0
        self._control_paths: dict[int, tuple[Path | None, float]] = {}
        self._shared_tree: SharedTree | None = None
        self._shared_tree_key: object = None
        self._path_rates: list[float] | None = None
        self._parameter_count = manifest.model.parameter_count
        self._bottleneck_edges: object = None
        self._bottleneck_expires_at = -math.inf
        self._queue_delay_s = 0.0
        self._unknown_message_count = 0
        self._set_slow_rate()

    def apply_manifest(self, manifest: Manifest) -> None:
        self.topology.set_static_view(create_static_view(manifest))
        self._parameter_count = manifest.model.parameter_count
        self._set_slow_rate()

    def subscribe(self, message_type: type[M], handler: Callable[[int, M], None]) -> None:
        """Call `handler(origin, message)` for each message of `message_type`."""
        self._handlers.setdefault(message_type, []).append(handler)

    def get_traffic_counters(self) -> dict[str, int]:
        """Return the frames and bytes that this site has sent or relayed, by message type."""
        router, counters = self._router, {"unknown_messages": self._unknown_message_count}
        for message_type in self._handlers:
            tag, name = encode_message(message_type.__struct_config__.tag), message_type.__name__
            if tag in router.frame_counts:
                counters[f"frames_sent.{name}"] = router.frame_counts[tag]
                counters[f"bytes_sent.{name}"] = router.byte_counts[tag]
        return counters

    def receive_frame(self, neighbor: int, frame: bytes) -> None:
        try:
            sent_at = self._router.receive_frame(frame, self._deliver_payload)
            if sent_at is not None and (rate := self.expected_rates.get(neighbor)):
                self.throughput.record_frame(neighbor, sent_at, len(frame) / rate, len(frame))
        except (InvalidMessageError, CorruptDataError) as error:
            self._host.log_event(events.MessageRejected(neighbor=neighbor, cause=str(error)))

    def send_to_neighbors(
        self, neighbors: Iterable[int], message: Message, priority: int = CONTROL_PRIORITY
    ) -> None:
        payload = encode_message(message)
        for neighbor in neighbors:
            branch = Branch(neighbor, priority, True, [])
            self._router.send(branch, payload, priority == CONTROL_PRIORITY)

    def send(self, destination: int, message: Message) -> None:
        if destination == self.site:
            self.multicast((destination,), message)
        elif path := self._get_control_path(destination):
            (branch,) = create_tree([(path, CONTROL_PRIORITY)])
            self._router.send(branch, encode_message(message), is_control=True)

    def send_bulk(self, destination: int, message: Message, priority: int) -> None:
        payload = encode_message(message)
        for branch in self.plan_multicast({destination: priority}, len(payload)):
            self._router.send(branch, payload, is_control=False)

    def multicast(self, destinations: Iterable[int], message: Message) -> None:
        """Send a control message on the fastest paths. Unreachable sites are left out."""
        priorities = dict.fromkeys(sorted(destinations), CONTROL_PRIORITY)
        if self.site in priorities:
            self._host.clock.call_later(0, lambda: self._dispatch(self.site, message))
        payload = encode_message(message)
        for branch in self.plan_multicast(priorities, CONTROL_SIZE):
            self._router.send(branch, payload, is_control=True)

    def plan_multicast(self, priorities: Mapping[int, int], size: int) -> list[Branch]:
        """Return the tree of the fastest paths to the sites in `priorities`."""
        view = self.topology.get_view()
        distributor = choose_distributor(view, self.site, None) if len(priorities) > 1 else None
        tree = self._get_tree(size, distributor)
        return create_tree(
            (path, priority)
            for site, priority in priorities.items()
            if site in view.reachable and (path := tree.get_path(site))
        )

    def plan_shared_multicast(
        self, priorities: Mapping[int, int], size: int, fast_sites: Sequence[int]
    ) -> list[Branch]:
        """Return a tree of few links, in which `fast_sites` have their fastest paths.

        The other sites join in the order of `priorities`. They keep their paths until
        `discard_shared_tree`, so a handoff need not repeat the search.
        """
        view = self.topology.get_view()
        paths = {
            site: path
            for site in fast_sites
            if site in priorities and (path := self.get_path(site, size))
        }
        key = (view.edges, size.bit_length())
        if self._shared_tree is None or key != self._shared_tree_key:
            first_hop = next((path[0] for path in paths.values()), None)
            distributor = choose_distributor(view, self.site, first_hop)
            link_cost_s = LINK_COST_FACTOR * size / self.slowest_bytes_per_s
            self._shared_tree = SharedTree(view, self.site, size, distributor, link_cost_s)
            self._shared_tree_key = key
        for path in paths.values():
            self._shared_tree.add_path(path)
        for site in priorities:
            if site in view.reachable and site not in paths:
                paths[site] = self._shared_tree.add_destination(site) or ()
        return create_tree((path, priorities[site]) for site, path in paths.items() if path)

    def discard_shared_tree(self) -> None:
        self._shared_tree = None

    def send_on_tree(
        self, tree: list[Branch], header: Message | None, chunks: Sequence[Message]
    ) -> None:
        """Send `header` as control and `chunks` as bulk data, one branch after the other."""
        header_payload = None if header is None else encode_message(header)
        payloads: Iterable[bytes] = map(encode_message, chunks)
        if len(tree) > 1:
            payloads = list(payloads)
        for branch in tree:
            if header_payload is not None:
                self._router.send(branch, header_payload, is_control=True)
            for payload in payloads:
                self._router.send(branch, payload, is_control=False)

    def split_blob(self, tree: list[Branch], blob: bytes, is_urgent: bool) -> list[memoryview]:
        """With `is_urgent`, the first destination of `tree` waits for `blob`."""
        rate = self._get_slowest_rate(self.site, tree)
        has_relay = any(branch.children for branch in tree)
        max_size = min(rate * CHUNK_DURATION_S, RELAYED_CHUNK_SIZE if has_relay else MAX_CHUNK_SIZE)
        if is_urgent and tree and not tree[0].is_destination:
            rate = self._get_slowest_rate(self.site, [_get_first_path(tree[0])])
            max_size = min(max_size, rate * URGENT_CHUNK_DURATION_S)
        size = int(max(MIN_CHUNK_SIZE, max_size))
        return [memoryview(blob)[start : start + size] for start in range(0, len(blob), size)]

    def count_links(self) -> int:
        """Return the number of live link ends. While it stays, a missing reply is probably late."""
        if (edges := self.topology.get_view().edges) is not self._link_count[0]:
            self._link_count = edges, sum(map(len, edges))
        return self._link_count[1]

    def get_path(self, destination: int, size: int) -> Path | None:
        return self._get_tree(size, None).get_path(destination)

    def avoid_busy_relays(self, destination: int, busy_sites: Set[int]) -> Path | None:
        """Return the path that `send` now takes, around `busy_sites` unless that is much longer."""
        path = self._get_control_path(destination)
        if path and not busy_sites.isdisjoint(path[:-1]):
            tree = PathTree(self.topology.get_view(), self.site, CONTROL_SIZE, None, 0, busy_sites)
            path = tree.get_path(destination)
            self._control_paths[destination] = path, self._control_paths[destination][1]
        return path

    def get_cost_s(self, destination: int, size: int) -> float:
        return self._get_tree(size, None).get_cost_s(destination)

    def get_path_rate(self, site: int) -> float:
        """Return the bytes per second at which `site` can receive from the rest of the network."""
        return min(self.get_declared_path_rate(site), self.topology.get_measured_rate(site))

    def get_declared_path_rate(self, site: int) -> float:
        if self._path_rates is None:
            self._path_rates = compute_path_rates(self.topology.static_view.edges)
        return self._path_rates[site]

    def estimate_transfer_s(self, site: int, size: int) -> float:
        """Return a generous time for `size` bytes between this site and `site`, for timeouts."""
        path_s = self.get_cost_s(site, size)
        transfer_s = max(size / self.slowest_bytes_per_s, path_s if path_s < math.inf else 0.0)
        return transfer_s + self._estimate_queue_delay_s()

    def estimate_bottleneck_delay_s(self, site: int, size: int) -> float:
        """Return the wait behind other sites' weights, if the path to `site` has a backup link."""
        edges, path = self.topology.static_view.edges, self.get_path(site, size) or ()
        rates = (
            edge.bytes_per_s
            for start, end in pairwise((self.site, *path))
            for edge in edges[start]
            if edge.neighbor == end and is_backup_link(edges, start, end, edge.bytes_per_s)
        )
        return BOTTLENECK_QUEUE_LENGTH * self._parameter_count / min(rates, default=math.inf)

    def depends_on_backup_link(self) -> bool:
        return self._estimate_queue_delay_s() > 0

    def _estimate_queue_delay_s(self) -> float:
        """Return the wait behind other transfers while the network depends on a backup link.

        A timeout would put another copy of the weights into the same queue.
        """
        edges, now = self.topology.get_view().edges, self._host.clock.get_time()
        if edges is not self._bottleneck_edges and now >= self._bottleneck_expires_at:
            self._bottleneck_edges = edges
            self._bottleneck_expires_at = now + BOTTLENECK_LIFETIME_PER_SITE_S * len(edges)
            rate = compute_bottleneck_rate(edges)
            is_congested = rate < self.slowest_bytes_per_s or (
                rate < math.inf and rate < compute_bottleneck_rate(self.topology.static_view.edges)
            )
            queued_size = BOTTLENECK_QUEUE_LENGTH * self._parameter_count
            self._queue_delay_s = queued_size / rate if is_congested else 0.0
        return self._queue_delay_s

    def _send_frame(self, neighbor: int, frame: bytes, priority: int) -> None:
        if priority not in (CONTROL_PRIORITY, LEDGER_PRIORITY):
            self.bulk_times[neighbor] = self._host.clock.get_time()
        self._host.send_frame(neighbor, frame, priority)

    def _deliver_payload(self, origin: int, payload: memoryview) -> None:
        if 0 <= origin < len(self.topology.static_view.edges):
            try:
                message = decode_message(payload)
            except UnknownTagError:
                self._unknown_message_count += 1
            else:
                self._dispatch(origin, message)

    def _dispatch(self, origin: int, message: Message) -> None:
        for handler in self._handlers[type(message)]:
            handler(origin, message)

    def _get_control_path(self, destination: int) -> Path | None:
        """Keep a recent path while its links are up, so that few changes cause a new search."""
        view, now = self.topology.get_view(), self._host.clock.get_time()
        if destination not in view.reachable:
            return None
        path, expires_at = self._control_paths.get(destination, (None, now))
        if path is None or now >= expires_at or not is_path_live(view, self.site, path):
            if len(self._control_paths) >= MAX_CACHED_PATH_COUNT:
                self._control_paths.clear()
            path = self.get_path(destination, CONTROL_SIZE)
            self._control_paths[destination] = path, now + PATH_LIFETIME_S
        return path

    def _get_tree(self, size: int, first_hop: int | None) -> PathTree:
        view = self.topology.get_view()
        if view.edges is not self._tree_edges or len(self._trees) > MAX_CACHED_TREE_COUNT:
            self._tree_edges = view.edges
            self._trees.clear()
        key = (1 << max(size, CONTROL_SIZE).bit_length() - 1, first_hop)
        if key not in self._trees:
            factor = BULK_LINK_COST_FACTOR if size >= MIN_BULK_SIZE else 0.0
            link_cost_s = factor * key[0] / self.slowest_bytes_per_s
            self._trees[key] = PathTree(view, self.site, *key, link_cost_s)
        return self._trees[key]

    def _get_slowest_rate(self, site: int, branches: list[Branch]) -> float:
        edges = self.topology.static_view.edges[site]
        rate = float("inf")
        for branch in branches:
            for edge in edges:
                if edge.neighbor == branch.site:
                    rate = min(rate, edge.bytes_per_s)
            rate = min(rate, self._get_slowest_rate(branch.site, branch.children))
        return rate

    def _set_slow_rate(self) -> None:
        """Set the rate that timeouts assume when the other end of a transfer is not known."""
        edges = self.topology.static_view.edges
        self._path_rates = None
        self.slowest_bytes_per_s = min(get_slow_rate(edges), get_fastest_rate(edges[self.site]))
        max_rate = MAX_EXPECTED_RATE_RATIO * self.slowest_bytes_per_s
        # By neighbor, the bytes per second against which its link is measured.
        self.expected_rates = {x.neighbor: min(x.bytes_per_s, max_rate) for x in edges[self.site]}


def _get_first_path(branch: Branch) -> Branch:
    """Return `branch` with only the links to its first destination."""
    children = [] if branch.is_destination else [_get_first_path(branch.children[0])]
    return Branch(branch.site, branch.priority, branch.is_destination, children)
