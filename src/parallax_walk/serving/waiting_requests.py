"""Lets requests wait behind their key's completions, so that a bulk job slows down and finishes.

Clients that time out would leave the worker only requests that are about to be abandoned. Their
key is refused at once instead. See journal/bulk-jobs.md.
"""

import asyncio
import math
import time
from collections import defaultdict, deque
from contextlib import suppress
from dataclasses import dataclass, field

from parallax_walk.serving.admission import AdmissionControl
from parallax_walk.serving.responses import ApiError

# A key stops waiting once it has abandoned waiting requests in this many different seconds of one
# window, and until it has not been refused for one window. An interrupted job abandons all at once.
ABANDONMENT_COUNT = 3
ABANDONMENT_WINDOW_S = 10.0
# The limit also rises, and the claims of other keys expire, while no completion finishes.
RECHECK_INTERVAL_S = 0.25


@dataclass
class _KeyQueue:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    length: int = 0
    abandonment_times: deque[float] = field(
        default_factory=lambda: deque([-math.inf], ABANDONMENT_COUNT)
    )
    refuses_until: float = -math.inf

    def record_abandonment(self) -> None:
        now, times = time.monotonic(), self.abandonment_times
        if now - times[-1] >= 1:
            times.append(now)
            if now - times[0] <= ABANDONMENT_WINDOW_S:
                self.refuses_until = now + ABANDONMENT_WINDOW_S


class WaitingRequests:
    def __init__(self, admission: AdmissionControl) -> None:
        self.abort_error: Exception | None = None
        self._admission = admission
        self._queues: dict[int, _KeyQueue] = defaultdict(_KeyQueue)
        self._capacity_changed = asyncio.Event()

    def notify_waiters(self) -> None:
        self._capacity_changed.set()
        self._capacity_changed.clear()

    async def wait_for_capacity(self, client_id: int, timeout_s: float) -> bool:
        """Return whether the site was full, or raise ApiError. The caller adds a completion."""
        queue = self._queues[client_id]
        if not queue.length:
            try:
                self._admission.check_capacity(client_id)
                return False
            except ApiError:
                if not (timeout_s and self._admission.has_completions(client_id)):
                    raise
        queue.length += 1
        try:
            self._check_waiting_is_useful(queue)
            async with asyncio.timeout(timeout_s), queue.lock:
                while not self._has_capacity(client_id, queue):
                    with suppress(TimeoutError):
                        async with asyncio.timeout(RECHECK_INTERVAL_S):
                            await self._capacity_changed.wait()
        except TimeoutError:
            raise self._admission.create_refusal() from None
        except asyncio.CancelledError:
            queue.record_abandonment()
            raise
        finally:
            queue.length -= 1
        return True

    def record_abandonment(self, client_id: int) -> None:
        self._queues[client_id].record_abandonment()

    def _has_capacity(self, client_id: int, queue: _KeyQueue) -> bool:
        self._check_waiting_is_useful(queue)
        try:
            self._admission.check_capacity(client_id)
        except ApiError:
            return self._admission.can_fill_batch(client_id)
        return True

    def _check_waiting_is_useful(self, queue: _KeyQueue) -> None:
        if self.abort_error is not None:
            raise self.abort_error
        if (now := time.monotonic()) < queue.refuses_until:
            queue.refuses_until = now + ABANDONMENT_WINDOW_S
            raise self._admission.create_refusal()
