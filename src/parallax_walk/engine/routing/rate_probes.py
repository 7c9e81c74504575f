"""Measuring a slow link again before its rate expires, since paths send it no other data."""

from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import RateProbe, RateProbeRequest
from parallax_walk.engine.routing.network import MAX_CHUNK_SIZE
from parallax_walk.overlay.router import LEDGER_PRIORITY

PROBE_LEAD_S = 10.0
# At the measured rate, these frames exceed `throughput.MIN_EVIDENCE`.
FRAME_COUNT, FRAME_DURATION_S = 5, 0.3
# The lowest priority whose frames are timed.
PROBE_PRIORITY = LEDGER_PRIORITY - 2


class RateProbes:
    def __init__(self, context: Context) -> None:
        self._context = context
        # By neighbor, the expiry time for which it has been asked.
        self._requested: dict[int, float] = {}
        context.network.subscribe(RateProbeRequest, self._receive_request)
        # The frames are timed on arrival, like all others.
        context.network.subscribe(RateProbe, lambda origin, probe: None)

    def poll(self) -> None:
        network, now = self._context.network, self._context.get_time()
        for neighbor, rate in network.throughput.slow_links:
            expires_at = network.throughput.get_expiry_time(neighbor)
            if now >= expires_at - PROBE_LEAD_S and self._requested.get(neighbor) != expires_at:
                self._requested[neighbor] = expires_at
                size = round(rate * FRAME_DURATION_S)
                network.send_to_neighbors([neighbor], RateProbeRequest(size))

    def _receive_request(self, origin: int, request: RateProbeRequest) -> None:
        probe = RateProbe(bytes(min(request.frame_size, MAX_CHUNK_SIZE)))
        self._context.network.send_to_neighbors([origin] * FRAME_COUNT, probe, PROBE_PRIORITY)
