"""What the harness saw during a run. Times are seconds from the start of the walk."""

from collections.abc import Iterable

import msgspec

from parallax_walk.testbed.cluster.events import Event


class Saved(msgspec.Struct, tag="saved", tag_field="event", frozen=True):
    t: float
    site: str
    author: str
    epoch: int
    step: int
    weights_hash: str
    hops: int
    train_s: float
    slot: int
    step_count: int = 1
    planned_step_count: int = 1
    round: int = 0


class Read(msgspec.Struct, tag="read", tag_field="event", frozen=True):
    """`step` is None if the read was refused. `min_step` is None for a stock client."""

    start: float
    t: float
    reader: int
    site: str
    step: int | None
    weights_hash: str | None
    min_step: int | None = None
    # The HTTP status, or None if no response arrived.
    status: int | None = None
    # The durations in the response's `Server-Timing` header.
    server_ms: dict[str, int] = {}
    # The body of a response that refused the read.
    error: str | None = None


class FiredFault(msgspec.Struct, tag="fault", tag_field="event", frozen=True):
    t: float
    kind: str
    sites: list[str]
    duration_s: float | None = None

    @property
    def end_t(self) -> float:
        return float("inf") if self.duration_s is None else self.t + self.duration_s


class History(msgspec.Struct):
    """`events` holds the nodes' log lines, each with its relative time `t`."""

    events: list[Event]
    saves: list[Saved]
    reads: list[Read]
    faults: list[FiredFault]

    def select_events(self, name: str) -> list[Event]:
        return [event for event in self.events if event["event"] == name]


def create_history(
    events: Iterable[Event], start_time: float, reads: list[Read], faults: list[FiredFault]
) -> History:
    timed_events = [event | {"t": round(event["time"] - start_time, 6)} for event in events]
    timed_events.sort(key=lambda event: event["t"])
    saves = [msgspec.convert(event, Saved) for event in timed_events if event["event"] == "saved"]
    return History(
        timed_events,
        saves,
        sorted(reads, key=lambda read: read.t),
        sorted(faults, key=lambda fault: fault.t),
    )
