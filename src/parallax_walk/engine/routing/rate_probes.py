"""Measuring a slow link again, since paths send it no other data.

A *renewal* keeps the rate of a link that is still slow from expiring. A *check* withdraws the rate
of one that is not, as after a shortage of CPU time at either end.
See journal/bugs/cpu-shortage-left-slow-links.md.
"""

import math
from dataclasses import dataclass

from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import RateProbe, RateProbeRequest
from parallax_walk.engine.routing.network import MAX_CHUNK_SIZE
from parallax_walk.engine.routing.throughput import LIFETIME_S, SLOWDOWN_RATIO
from parallax_walk.overlay.router import LEDGER_PRIORITY

PROBE_LEAD_S = 10.0
# At the measured rate, these frames exceed `throughput.MIN_EVIDENCE`.
FRAME_COUNT, FRAME_DURATION_S = 5, 0.3
# The lowest priority whose frames are timed.
PROBE_PRIORITY = LEDGER_PRIORITY - 2
# Checks are at least this far apart, and this share of the time for which the link has been slow.
MIN_CHECK_INTERVAL_S, CHECK_INTERVAL_SHARE = 4.0, 1 / 8
# Each probe of a check tests this multiple of the previous rate, with frames of that duration.
CHECK_RATE_RATIO, CHECK_FRAME_DURATION_S = 4, 0.03
# The last one tests this share of the expected rate.
FINAL_RATE_SHARE = 2 / SLOWDOWN_RATIO
# One round trip for the request, and one for the growth of the TCP window.
CHECK_ROUND_TRIP_COUNT = 2
# Frames that are this late count as lost. Until then no further check adds to their queue.
LOST_PROBE_S = 10.0


@dataclass(slots=True)
class _CheckProbe:
    bytes_per_s: float
    frame_size: int
    deadline: float
    remaining_count: int = FRAME_COUNT


class RateProbes:
    def __init__(self, context: Context) -> None:
        self._context = context
        # By neighbor, the expiry time for which it has been asked.
        self._requested: dict[int, float] = {}
        # By neighbor, the start of its next check, and the probe whose frames are awaited.
        self._check_times: dict[int, float] = {}
        self._probes: dict[int, _CheckProbe] = {}
        context.network.subscribe(RateProbeRequest, self._receive_request)
        context.network.subscribe(RateProbe, self._receive_frame)

    def poll(self) -> None:
        network, now = self._context.network, self._context.get_time()
        for neighbor, rate in network.throughput.slow_links:
            expires_at = network.throughput.get_expiry_time(neighbor)
            if now >= expires_at - PROBE_LEAD_S and self._requested.get(neighbor) != expires_at:
                self._requested[neighbor] = expires_at
                size = round(rate * FRAME_DURATION_S)
                network.send_to_neighbors([neighbor], RateProbeRequest(size))
            elif neighbor not in self._check_times:
                self._schedule_check(neighbor)
            elif now >= self._check_times[neighbor] and not self._is_probe_queued(neighbor):
                self._request_probe(neighbor, rate)

    def _is_probe_queued(self, neighbor: int) -> bool:
        probe, now = self._probes.get(neighbor), self._context.get_time()
        return bool(probe and probe.remaining_count and now < probe.deadline + LOST_PROBE_S)

    def _schedule_check(self, neighbor: int) -> None:
        duration_s = self._context.network.throughput.get_slow_duration_s(neighbor)
        interval_s = min(max(MIN_CHECK_INTERVAL_S, CHECK_INTERVAL_SHARE * duration_s), LIFETIME_S)
        self._check_times[neighbor] = self._context.get_time() + interval_s

    def _request_probe(self, neighbor: int, known_rate: float) -> None:
        """A link that is still slow fails the first probe, which is small."""
        context = self._context
        rate = min(CHECK_RATE_RATIO * known_rate, self._get_final_rate(neighbor))
        size = min(math.ceil(rate * CHECK_FRAME_DURATION_S), MAX_CHUNK_SIZE)
        edges = context.topology.static_view.edges[context.site]
        delay_s = next((edge.delay_s for edge in edges if edge.neighbor == neighbor), 0.0)
        timeout_s = FRAME_COUNT * size / rate + CHECK_ROUND_TRIP_COUNT * 2 * delay_s
        self._probes[neighbor] = _CheckProbe(rate, size, context.get_time() + timeout_s)
        self._schedule_check(neighbor)
        context.network.send_to_neighbors([neighbor], RateProbeRequest(size))

    def _get_final_rate(self, neighbor: int) -> float:
        return FINAL_RATE_SHARE * self._context.network.expected_rates.get(neighbor, math.inf)

    def _receive_request(self, origin: int, request: RateProbeRequest) -> None:
        probe = RateProbe(bytes(min(request.frame_size, MAX_CHUNK_SIZE)))
        self._context.network.send_to_neighbors([origin] * FRAME_COUNT, probe, PROBE_PRIORITY)

    def _receive_frame(self, origin: int, frame: RateProbe) -> None:
        """The throughput monitor times these frames too, like all others."""
        context, probe = self._context, self._probes.get(origin)
        if probe is None or not probe.remaining_count or len(frame.padding) != probe.frame_size:
            return
        probe.remaining_count -= 1
        if probe.remaining_count or context.get_time() > probe.deadline:
            return
        if probe.bytes_per_s < self._get_final_rate(origin):
            self._request_probe(origin, probe.bytes_per_s)
        else:
            del self._probes[origin], self._check_times[origin]
            context.network.throughput.withdraw_rate(origin)
            context.request_poll()
