"""The simulated link layer: delay, rate caps, connections, failure detection and message faults.

A silent cut holds frames back, as TCP does, until it heals or the connection times out.
"""

import math
from collections.abc import Callable, Iterable, Mapping, Set
from heapq import heapify, heappop, heappush
from itertools import count
from random import Random
from typing import NamedTuple

from parallax_walk.engine.site import SiteEngine
from parallax_walk.overlay.background_share import (
    DUE_PRIORITY,
    MIN_BACKGROUND_PRIORITY,
    BackgroundShare,
)
from parallax_walk.overlay.framing import CONTROL_PRIORITY
from parallax_walk.overlay.liveness import (
    BASE_TIMEOUT_S,
    HEARTBEAT_TICK_COUNT,
    MIN_OUTAGE_S,
    TICK_INTERVAL_S,
)
from parallax_walk.testbed.simulator.event_loop import EventLoop, Process
from parallax_walk.walk.view import Edge, NetworkView

MIN_DELAY_S = 0.0001
MAX_REDIAL_DELAY_S = 1.0
# A bulk frame with a shorter transmission time bypasses an idle queue.
MIN_QUEUED_DURATION_S = 0.0001


class MessageFaults(NamedTuple):
    """Probabilities for each frame. A delayed frame is overtaken by later ones."""

    loss: float
    duplication: float
    delay: float
    max_delay_s: float


class LinkedProcess(Process):
    engine: SiteEngine
    permitted_neighbors: set[int]


class Endpoint:
    """One site's end of a link, and the direction in which it sends."""

    peer: "Endpoint"

    def __init__(self, site: int, edge: Edge) -> None:
        self.site = site
        self.delay_s = max(edge.delay_s, MIN_DELAY_S)
        self.bytes_per_s = self.declared_bytes_per_s = edge.bytes_per_s
        self.connection_id: int | None = None
        # The process that this end is connected to, if `connection_id` is set.
        self.host: LinkedProcess | None = None
        self.cut_count = 0
        self.held_frames: list[tuple[int, bytes]] = []
        self.bulk_queue: list[tuple[int, int, bytes]] = []
        self.background = BackgroundShare()
        self.is_sending = False
        self.is_dialing = False
        self.timeout_id: int | None = None

    def pop_bulk_frame(self) -> bytes:
        queue = self.bulk_queue
        waiting = [item for item in queue if item[0] >= MIN_BACKGROUND_PRIORITY]
        if waiting and self.background.is_due and queue[0][0] > DUE_PRIORITY:
            queue.remove(item := min(waiting))
            heapify(queue)
        else:
            item = heappop(queue)
        priority, _, frame = item
        has_background = len(waiting) > (priority >= MIN_BACKGROUND_PRIORITY)
        self.background.record_bytes(priority, len(frame), has_background)
        return frame


class SimulatedLinks:
    def __init__(
        self, loop: EventLoop, view: NetworkView, random: Random, hosts: Mapping[int, LinkedProcess]
    ) -> None:
        self._loop = loop
        self._random = random
        self._uplinks = view.uplink_bytes_per_s
        self._ids = count()
        self._egress_idle_at = [0.0] * len(view.edges)
        self._ingress_idle_at = [0.0] * len(view.edges)
        self.hosts = hosts
        self.message_faults: dict[int, MessageFaults] = {}
        self.sent_bytes = 0
        # By site: since when no link works in both directions, and when its last outage ended.
        self._silent_since: dict[int, float] = {}
        self.outage_ended_at: dict[int, float] = {}
        # Each gets the site and the start time of an outage that several connections have survived.
        self.outage_listeners: list[Callable[[int, float], None]] = []
        # By site, when one of its links was last cut or healed, or lost or delayed a frame.
        self.impaired_at: dict[int, float] = {}
        # By site, when one of its links first and last delivered a frame later than declared.
        self.delay_intervals: dict[int, tuple[float, float]] = {}
        self.endpoints = [
            {edge.neighbor: Endpoint(site, edge) for edge in edges}
            for site, edges in enumerate(view.edges)
        ]
        for site, endpoints in enumerate(self.endpoints):
            for neighbor, endpoint in endpoints.items():
                endpoint.peer = self.endpoints[neighbor][site]

    def list_crossing(self, sites: Iterable[int]) -> list[Endpoint]:
        """Return the directions that lead from `sites` to all other sites."""
        inside = set(sites)
        return [
            endpoint
            for site in sorted(inside)
            for neighbor, endpoint in self.endpoints[site].items()
            if neighbor not in inside
        ]

    def get_widest_rate(self, site: int, targets: Set[int], count: int) -> float:
        """Return the highest declared rate at which working links reach `count` of `targets`.

        If they reach fewer, all links count.
        """
        rate = self._search_widest_rate(site, targets, count, self._is_healthy)
        return rate or self._search_widest_rate(site, targets, count, lambda _: True)

    def _search_widest_rate(
        self, site: int, targets: Set[int], count: int, is_usable: Callable[[Endpoint], bool]
    ) -> float:
        queue, reached = [(-math.inf, site)], set[int]()
        while queue:
            negative_rate, item = heappop(queue)
            if item not in reached:
                reached.add(item)
                if len(reached & targets) >= count:
                    return -negative_rate
                for neighbor, end in self.endpoints[item].items():
                    if is_usable(end):
                        heappush(queue, (max(negative_rate, -end.declared_bytes_per_s), neighbor))
        return 0.0

    def set_cut(self, directions: Iterable[Endpoint], is_cut: bool) -> None:
        for endpoint in directions:
            endpoint.cut_count += 1 if is_cut else -1
            self._record_impairment(endpoint)
            if not endpoint.cut_count:
                held_frames, endpoint.held_frames = endpoint.held_frames, []
                for connection_id, frame in held_frames:
                    self._transmit_frame(endpoint, connection_id, frame, 0.0)
            self._update_link(endpoint)

    def update_site(self, site: int, is_silent: bool = False) -> None:
        """React to a start, stop, pause or resumption. A silent stop resets no connection."""
        host = self.hosts[site]
        for endpoint in self.endpoints[site].values():
            if not host.is_alive:
                self._close_endpoint(endpoint, endpoint.connection_id, is_silent)
            self._update_link(endpoint)

    def send_frame(self, site: int, neighbor: int, frame: bytes, priority: int) -> None:
        endpoint = self.endpoints[site].get(neighbor)
        if endpoint is None or endpoint.connection_id is None:
            return
        duration_s = len(frame) / endpoint.bytes_per_s
        if endpoint.bytes_per_s < endpoint.declared_bytes_per_s:
            self._record_delay(endpoint)
        if priority == CONTROL_PRIORITY or (
            duration_s < MIN_QUEUED_DURATION_S and not endpoint.is_sending
        ):
            self._transmit_frame(endpoint, endpoint.connection_id, frame, duration_s)
        else:
            heappush(endpoint.bulk_queue, (priority, next(self._ids), frame))
            if not endpoint.is_sending:
                self._send_bulk_frame(endpoint)

    def _send_bulk_frame(self, endpoint: Endpoint) -> None:
        """Send the most urgent frame. The links of a site share its uplink in each direction."""
        endpoint.is_sending = bool(endpoint.bulk_queue)
        if not endpoint.bulk_queue or endpoint.connection_id is None:
            return
        now, frame = self._loop.now, endpoint.pop_bulk_frame()
        sent_at = now + len(frame) / endpoint.bytes_per_s
        for idle_at, site in (
            (self._egress_idle_at, endpoint.site),
            (self._ingress_idle_at, endpoint.peer.site),
        ):
            idle_at[site] = max(idle_at[site], now) + len(frame) / self._uplinks[site]
            sent_at = max(sent_at, idle_at[site])
        self._transmit_frame(endpoint, endpoint.connection_id, frame, sent_at - now)
        self._loop.call_later(sent_at - now, None, self._send_bulk_frame, endpoint)

    def _transmit_frame(
        self, endpoint: Endpoint, connection_id: int, frame: bytes, duration_s: float
    ) -> None:
        peer = endpoint.peer
        if peer.connection_id != connection_id or peer.host is None:
            return
        if endpoint.cut_count:
            endpoint.held_frames.append((connection_id, frame))
            return
        self.sent_bytes += len(frame)
        delays_s = [endpoint.delay_s + duration_s]
        if faults := self.message_faults.get(endpoint.site):
            draw = self._random.random
            if draw() < faults.delay:
                delays_s[0] += draw() * faults.max_delay_s
            if draw() < faults.duplication:
                delays_s.append(delays_s[0] + draw() * faults.max_delay_s)
            if draw() < faults.loss:
                del delays_s[0]
            if not delays_s:
                self._record_impairment(endpoint)
            elif max(delays_s) > endpoint.delay_s + duration_s:
                self._record_delay(endpoint)
        for delay_s in delays_s:
            self._loop.call_later(
                delay_s, peer.host, peer.host.engine.receive_frame, endpoint.site, frame
            )

    def _record_impairment(self, endpoint: Endpoint) -> None:
        self.impaired_at[endpoint.site] = self.impaired_at[endpoint.peer.site] = self._loop.now

    def _record_delay(self, endpoint: Endpoint) -> None:
        self._record_impairment(endpoint)
        now = self._loop.now
        for site in (endpoint.site, endpoint.peer.site):
            self.delay_intervals[site] = self.delay_intervals.get(site, (now,))[0], now

    def _is_healthy(self, endpoint: Endpoint) -> bool:
        for end in (endpoint, endpoint.peer):
            if end.cut_count or not self._is_running(end.site):
                return False
            if end.peer.site not in self.hosts[end.site].permitted_neighbors:
                return False
        return True

    def _is_running(self, site: int) -> bool:
        host = self.hosts.get(site)
        return host is not None and host.is_alive and host.backlog is None

    def _update_outage(self, site: int) -> None:
        now, is_running = self._loop.now, self._is_running(site)
        if is_running and not any(
            end.connection_id is not None
            and not (end.cut_count or end.peer.cut_count)
            and self._is_running(end.peer.site)
            for end in self.endpoints[site].values()
        ):
            if site not in self._silent_since:
                self._silent_since[site] = now
                self._loop.call_later(MIN_OUTAGE_S, None, self._start_outage, site, now)
        else:
            silent_since = self._silent_since.pop(site, now)
            if self.outage_ended_at.get(site, now) > now:
                self.outage_ended_at[site], host = now, self.hosts[site]
                self._loop.call_later(0, host, host.engine.set_link_outage, False)
                if sum(end.connection_id is not None for end in self.endpoints[site].values()) > 1:
                    for listener in self.outage_listeners:
                        listener(site, silent_since)

    def _start_outage(self, site: int, silent_since: float) -> None:
        if self._silent_since.get(site) == silent_since:
            self.outage_ended_at[site], host = float("inf"), self.hosts[site]
            self._loop.call_later(0, host, host.engine.set_link_outage, True)

    def _update_link(self, endpoint: Endpoint) -> None:
        self._update_outage(endpoint.site)
        self._update_outage(endpoint.peer.site)
        is_healthy = self._is_healthy(endpoint)
        is_connected = endpoint.connection_id == endpoint.peer.connection_id is not None
        for end in (endpoint, endpoint.peer):
            if is_healthy and is_connected:
                end.timeout_id = None
            elif end.connection_id is not None and end.timeout_id is None:
                end.timeout_id = next(self._ids)
                phase_s = self._random.uniform(-HEARTBEAT_TICK_COUNT, 1) * TICK_INTERVAL_S
                timeout_s = BASE_TIMEOUT_S + TICK_INTERVAL_S + phase_s
                self._loop.call_later(timeout_s, None, self._expire_timeout, end, end.timeout_id)
        if is_healthy and not is_connected and not endpoint.is_dialing:
            endpoint.is_dialing = endpoint.peer.is_dialing = True
            delay_s = 6 * endpoint.delay_s + self._random.random() ** 2 * MAX_REDIAL_DELAY_S
            self._loop.call_later(delay_s, None, self._connect, endpoint)

    def _expire_timeout(self, endpoint: Endpoint, timeout_id: int) -> None:
        if endpoint.timeout_id == timeout_id:
            self._close_endpoint(endpoint, endpoint.connection_id, False)

    def _close_endpoint(
        self, endpoint: Endpoint, connection_id: int | None, is_silent: bool
    ) -> None:
        host, peer = endpoint.host, endpoint.peer
        if connection_id is None or endpoint.connection_id != connection_id or host is None:
            return
        endpoint.connection_id = endpoint.timeout_id = endpoint.host = None
        endpoint.bulk_queue.clear()
        endpoint.held_frames.clear()
        self._loop.call_later(0, host, host.engine.set_link_state, peer.site, False)
        if not is_silent and not endpoint.cut_count:
            self._loop.call_later(
                endpoint.delay_s + MIN_DELAY_S,
                None,
                self._close_endpoint,
                peer,
                connection_id,
                True,
            )
        self._update_link(endpoint)

    def _connect(self, endpoint: Endpoint) -> None:
        ends = (endpoint, endpoint.peer)
        if self._is_healthy(endpoint):
            connection_id = next(self._ids)
            for end in ends:
                self._close_endpoint(end, end.connection_id, True)
            for end in ends:
                end.connection_id, end.timeout_id = connection_id, None
                end.host = host = self.hosts[end.site]
                self._loop.call_later(0, host, host.engine.set_link_state, end.peer.site, True)
        for end in ends:
            end.is_dialing = False
            self._update_outage(end.site)
