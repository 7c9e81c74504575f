"""Writes each request's record to the disk before its result leaves the node.

Concurrent requests share one fsync. See journal/access-log.md.
"""

import asyncio
import logging
import math
import secrets
import time
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from aiohttp import web

from parallax_walk.config.api_config import ApiConfig
from parallax_walk.protocol.versions import Version
from parallax_walk.serving.access_files import (
    CATEGORIES,
    AccessRecord,
    Category,
    append_lines,
    check_directory,
)
from parallax_walk.serving.responses import ApiError
from parallax_walk.threads import RetryingExecutor

logger = logging.getLogger(__name__)

WRITE_TIMEOUT_S = 10.0
RETRY_INTERVAL_S = 1.0
# The lines of one category that wait in memory while the disk fails. Further ones are only counted.
MAX_PENDING_LINES = 10_000


class AccessLog:
    def __init__(self, config: ApiConfig) -> None:
        self._directory = Path(config.access_log_directory)
        self._max_bytes = config.max_access_log_bytes
        self._pending: dict[Category, list[bytes]] = {category: [] for category in CATEGORIES}
        # A record with a `count` for each kind of request whose own records were dropped.
        self._dropped: dict[tuple[object, ...], tuple[Category, AccessRecord]] = {}
        self._executor = RetryingExecutor(1, "access-log")
        self._writer: asyncio.Task[None] | None = None
        # Set after the attempt that includes the lines appended from now on.
        self._next_attempt = asyncio.Event()
        self._attempt_start_time = math.inf
        self._has_error = self._needs_check = False

    def start_check(self) -> None:
        """Make `is_failing` true for a directory that takes no write, before any request."""
        self._needs_check = True
        self._start_writer()

    @property
    def is_failing(self) -> bool:
        return self._has_error or time.monotonic() - self._attempt_start_time > WRITE_TIMEOUT_S

    def append_record(self, category: Category, record: AccessRecord, is_required: bool) -> None:
        """A record that `is_required` is never dropped. Its request waits for it, or has waited."""
        if is_required or len(self._pending[category]) < MAX_PENDING_LINES:
            self._pending[category].append(msgspec.json.encode(record) + b"\n")
        else:
            self._count_record(category, record)
        self._start_writer()

    def _start_writer(self) -> None:
        if self._writer is None or self._writer.done():
            self._writer = asyncio.create_task(self._write_pending_lines())

    async def write_record(
        self, category: Category, record: AccessRecord, is_required: bool
    ) -> bool:
        """Return whether the write has succeeded. Otherwise it is repeated until the disk works."""
        self.append_record(category, record, is_required)
        if self.is_failing:
            return False
        try:
            async with asyncio.timeout(WRITE_TIMEOUT_S):
                await self._next_attempt.wait()
        except TimeoutError:
            return False
        return not self._has_error

    async def close(self) -> None:
        if self._writer is not None:
            await asyncio.wait([self._writer], timeout=RETRY_INTERVAL_S)
            self._writer.cancel()
        self._executor.shutdown(wait=False)

    def _count_record(self, category: Category, record: AccessRecord) -> None:
        """The key omits the address, because a client without a key could choose it freely."""
        key = category, record.route, record.identity, record.status, record.error
        first = msgspec.structs.replace(record, count=0)
        total = self._dropped.setdefault(key, (category, first))[1]
        total.count += 1
        if total.address != record.address:
            total.address = ""

    async def _write_pending_lines(self) -> None:
        while self._needs_check or any(self._pending.values()):
            attempt, self._next_attempt = self._next_attempt, asyncio.Event()
            batches = {key: list(lines) for key, lines in self._pending.items() if lines}
            self._attempt_start_time = time.monotonic()
            try:
                if self._needs_check:
                    await asyncio.wrap_future(
                        self._executor.submit(check_directory, self._directory)
                    )
                    self._needs_check = False
                for category, lines in batches.items():
                    arguments = self._directory, category, b"".join(lines), self._max_bytes
                    await asyncio.wrap_future(self._executor.submit(append_lines, *arguments))
                    del self._pending[category][: len(lines)]
                self._has_error = False
            except OSError as error:
                if not self._has_error:
                    logger.error("access_log_failed", extra={"fields": {"cause": str(error)}})
                self._has_error = True
            self._attempt_start_time = math.inf
            attempt.set()
            if self._has_error:
                await asyncio.sleep(RETRY_INTERVAL_S)
            elif self._dropped:
                totals, self._dropped = self._dropped.values(), {}
                count = sum(record.count for _, record in totals)
                logger.error("access_log_dropped", extra={"fields": {"count": count}})
                for category, record in totals:
                    self.append_record(category, record, is_required=True)


class LoggedRequest:
    """A handler fills `record`, and calls `write_ahead` before it reveals or changes anything.

    A request without a `category` is recorded only if it is refused.
    """

    def __init__(self, log: AccessLog, category: Category | None, address: str, route: str) -> None:
        self.record = AccessRecord(datetime.now(UTC), secrets.token_hex(8), address, route)
        self.is_authorized = False
        self._log = log
        self._category = category
        self._is_written = False
        self._is_final = False

    def set_version(self, version: Version) -> None:
        self.record.step, self.record.weights_hash = version.step, version.weights_hash.hex()

    def check_log(self) -> None:
        """Refuse before any work is done that `write_ahead` would discard."""
        if self._log.is_failing:
            raise _create_log_error()

    async def write_ahead(self, status: int | None = None) -> None:
        """With `status`, this is the request's only line, unless it ends with another."""
        assert self._category is not None
        self.check_log()
        self._is_written, self.record.status = True, status
        if not await self._log.write_record(self._category, self.record, is_required=True):
            raise _create_log_error()

    async def write_result(self, status: int) -> None:
        if category := self._finish_record(status):
            await self._log.write_record(category, self.record, self._is_written)

    def append_result(self, status: int) -> None:
        """Does not wait, so a cancelled handler can call it."""
        if category := self._finish_record(status):
            self._log.append_record(category, self.record, self._is_written)

    def _finish_record(self, status: int) -> Category | None:
        if self._is_final:
            return None
        self._is_final, written_status, self.record.status = True, self.record.status, status
        if written_status == status:
            return None
        self.record.is_correction = written_status is not None
        is_refused = self.record.error or (self._category and not self.is_authorized)
        return "refusal" if is_refused and not self._is_written else self._category


def _create_log_error() -> ApiError:
    message = "this site cannot write its access log; its operator can run `parallax doctor`"
    return ApiError(503, "node_unavailable", message)


LOGGED_KEY = web.RequestKey("logged_request", LoggedRequest)
