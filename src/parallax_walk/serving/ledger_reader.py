"""Reads the ledger for the API, on the thread that also writes the node's votes."""

import asyncio
import time

from parallax_walk.protocol.records import Record
from parallax_walk.serving.backend import NodeBackend
from parallax_walk.serving.throttle import Throttle

# A vote waits for at most one read of this many rows.
MAX_READ_SIZE = 32


class LedgerReader:
    def __init__(self, backend: NodeBackend, throttle: Throttle) -> None:
        self._backend = backend
        self._throttle = throttle
        self._lock = asyncio.Lock()

    async def read_records(self, first_slot: int, limit: int) -> list[Record]:
        """Return up to `limit` stored records from `first_slot` on, at the start of a slice."""
        records: list[Record] = []
        async with self._lock:
            while (size := min(limit - len(records), MAX_READ_SIZE)) > 0:
                start_time, start_cpu_s = time.monotonic(), time.process_time()
                part = await self._backend.read_ledger(first_slot, size)
                # Both are upper bounds: the read can wait for the disk, and other threads can run.
                durations_s = time.monotonic() - start_time, time.process_time() - start_cpu_s
                self._throttle.charge_time(min(durations_s))
                await self._throttle.request_slice(self)
                records += part
                if len(part) < size:
                    break
                first_slot = part[-1].slot + 1
        return records
