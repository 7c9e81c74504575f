"""The merged log of all nodes, and the token's position according to it."""

import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec

Event = dict[str, Any]


def encode_lines(items: Iterable[object]) -> bytes:
    return msgspec.json.Encoder().encode_lines(items)


class EventLog:
    def __init__(self) -> None:
        self.events: list[Event] = []
        self.listeners: list[Callable[[Event], object]] = []
        self.start_time: float | None = None
        self.holder: str | None = None
        self.receiver: str | None = None
        self.previous: str | None = None
        self._visit_position = (-1, -1)

    def append_line(self, source: str, line: bytes) -> None:
        """Append a log line. Other output, such as a traceback, becomes an `output` event."""
        try:
            event = msgspec.json.decode(line, type=Event)
        except (msgspec.DecodeError, UnicodeDecodeError):
            event = {"text": line.decode(errors="replace")}
        self.append_event({"time": time.time(), "event": "output", "site": source} | event)

    def append_event(self, event: Event) -> None:
        self.events.append(event)
        # A cluster that resumes from its disks logs no `walk_started`.
        if event["event"] in ("walk_started", "visit_started") and self.start_time is None:
            self.start_time = event["time"]
        if event["event"] in ("visit_started", "proposed"):
            self._track_token(event)
        for listener in self.listeners:
            listener(event)

    @contextmanager
    def append_to_file(self, path: Path) -> Iterator[None]:
        """Write each new event to `path` without buffering, so that a crash loses none."""
        with path.open("ab", buffering=0) as file:
            self.listeners.append(lambda event: file.write(encode_lines([event])))
            try:
                yield
            finally:
                self.listeners.pop()

    def _track_token(self, event: Event) -> None:
        position = event["epoch"], event["slot"]
        if position < self._visit_position:
            return
        self.receiver = event.get("receiver") or self.receiver
        if event["event"] == "visit_started":
            self._visit_position = position
            if event["site"] != self.holder:
                self.previous, self.holder = self.holder, event["site"]
