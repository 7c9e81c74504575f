"""Limits the concurrent downloads, and keeps one key from holding all of them."""

import time
from collections import Counter
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from parallax_walk.serving.responses import ApiError

MAX_DOWNLOAD_COUNT = 4
# After a client without a download is refused, no client gets a second one at its expense.
RESERVATION_S = 30.0
# After this time, one of a client's several downloads is aborted for a client that has none.
PREEMPTION_AGE_S = 60.0


@dataclass(eq=False)
class _Download:
    client: Hashable
    start_time: float
    abort_connection: Callable[[], None]


class DownloadSlots:
    def __init__(self) -> None:
        self._downloads: list[_Download] = []
        self._reservation_deadlines: dict[Hashable, float] = {}

    @contextmanager
    def reserve_slot(
        self, client: Hashable, abort_connection: Callable[[], None]
    ) -> Iterator[None]:
        self._check_capacity(client)
        download = _Download(client, time.monotonic(), abort_connection)
        self._downloads.append(download)
        try:
            yield
        finally:
            self._downloads.remove(download)

    def _check_capacity(self, client: Hashable) -> None:
        now, counts = time.monotonic(), Counter(item.client for item in self._downloads)
        self._reservation_deadlines = {
            other: deadline
            for other, deadline in self._reservation_deadlines.items()
            if deadline > now and other != client
        }
        reserved_count = len(self._reservation_deadlines) if counts[client] else 0
        if len(self._downloads) + reserved_count < MAX_DOWNLOAD_COUNT:
            return
        if not counts[client]:
            self._reservation_deadlines[client] = now + RESERVATION_S
            for download in reversed(self._downloads):
                if counts[download.client] > 1 and now - download.start_time >= PREEMPTION_AGE_S:
                    download.abort_connection()
                    break
        message = f"this site's {MAX_DOWNLOAD_COUNT} downloads are running or reserved; retry"
        raise ApiError(429, "rate_limit_exceeded", message)
