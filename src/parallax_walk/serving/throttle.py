"""Limits the API's share of the event loop, on which the node also votes and relays."""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Hashable
from typing import TypeVar

Result = TypeVar("Result")

# A client continues within its time slice until the slice has lasted this long.
TIME_SLICE_S = 0.0005
# The loop iterations that aiohttp needs from the receipt of a request to its response.
SLICE_ITERATION_COUNT = 4
# The share that was unused during this long is available at once.
BURST_WINDOW_S = 0.5


class Throttle:
    """Grants one time slice at a time, to the waiting clients in round-robin order.

    A slice is charged all CPU time of the loop's thread, so a busy engine delays the API further.
    """

    def __init__(self, cpu_share: float) -> None:
        self._cpu_share = cpu_share
        self._queues: dict[Hashable, deque[asyncio.Future[None]]] = {}
        self._dispatcher: asyncio.Task[None] | None = None
        self._running_client: Hashable = None
        self._slice_start_time = 0.0
        self._next_slice_time = 0.0
        self._job_lock = asyncio.Lock()
        self._next_job_time = 0.0

    async def wait_for_slice(self, client: Hashable) -> None:
        if client != self._running_client or time.thread_time() > (
            self._slice_start_time + TIME_SLICE_S
        ):
            await self.request_slice(client)

    def request_slice(self, client: Hashable) -> asyncio.Future[None]:
        """Return a future that completes at the start of a new slice."""
        future = asyncio.get_running_loop().create_future()
        self._queues.setdefault(client, deque()).append(future)
        if self._dispatcher is None or self._dispatcher.done():
            self._dispatcher = asyncio.create_task(self._dispatch_slices())
        return future

    def charge_time(self, cpu_s: float) -> None:
        start_time = max(self._next_slice_time, time.monotonic() - BURST_WINDOW_S)
        self._next_slice_time = start_time + cpu_s / self._cpu_share

    async def run_job(self, function: Callable[[], Result]) -> Result:
        """Call `function` in a thread. Jobs run one at a time, with a `cpu_share` of their own."""

        def call_function() -> Result:
            start_time = time.thread_time()
            try:
                return function()
            finally:
                cpu_s = time.thread_time() - start_time
                self._next_job_time = time.monotonic() + cpu_s / self._cpu_share - cpu_s

        async with self._job_lock:
            await asyncio.sleep(self._next_job_time - time.monotonic())
            return await asyncio.to_thread(call_function)

    async def _dispatch_slices(self) -> None:
        while self._queues:
            if (delay_s := self._next_slice_time - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
            client = next(iter(self._queues))
            queue = self._queues[client]
            self._running_client, self._slice_start_time = client, time.thread_time()
            if not (future := queue.popleft()).done():
                future.set_result(None)
                for _ in range(SLICE_ITERATION_COUNT):
                    await asyncio.sleep(0)
            self._running_client = None
            self.charge_time(time.thread_time() - self._slice_start_time)
            del self._queues[client]
            if queue:
                self._queues[client] = queue
