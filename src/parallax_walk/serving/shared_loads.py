"""Results that concurrent and consecutive requests share."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from functools import partial
from typing import Any, Generic, TypeVar

Key = TypeVar("Key", bound=Hashable)
Value = TypeVar("Value")


class SharedLoads(Generic[Key, Value]):
    """Loads each key once, and drops a value `idle_timeout_s` after its last use.

    A load outlives the cancellation of its callers. A failed load is not kept.
    """

    def __init__(
        self, load: Callable[[Key], Coroutine[Any, Any, Value]], idle_timeout_s: float
    ) -> None:
        self._load = load
        self._idle_timeout_s = idle_timeout_s
        self._tasks: dict[Key, asyncio.Task[Value]] = {}
        self._timers: dict[Key, asyncio.TimerHandle] = {}

    async def get_value(self, key: Key) -> Value:
        if key not in self._tasks:
            self._tasks[key] = asyncio.create_task(self._load(key))
            self._tasks[key].add_done_callback(partial(self._schedule_eviction, key))
        elif key in self._timers:
            self._timers[key].cancel()
            self._schedule_eviction(key, self._tasks[key])
        return await asyncio.shield(self._tasks[key])

    def _schedule_eviction(self, key: Key, task: asyncio.Task[Value]) -> None:
        if task.cancelled() or task.exception():
            del self._tasks[key]
        else:
            loop = asyncio.get_running_loop()
            self._timers[key] = loop.call_later(self._idle_timeout_s, self._evict_value, key)

    def _evict_value(self, key: Key) -> None:
        del self._tasks[key], self._timers[key]
