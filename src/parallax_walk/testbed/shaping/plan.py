"""The description of the proxies, and the counters that they share with the harness."""

import mmap
from pathlib import Path

import msgspec

Address = tuple[str, int]


class Direction(msgspec.Struct, frozen=True):
    """One direction of a proxied connection.

    `channel` indexes the cut flags and byte counters. `bottlenecks` indexes `Plan.rates_mbit_s`.
    """

    channel: int
    bottlenecks: tuple[int, ...] = ()
    delay_s: float = 0.0
    is_counted: bool = True


class Route(msgspec.Struct, frozen=True):
    listen_address: Address
    target_address: Address
    forward: Direction
    backward: Direction


class Plan(msgspec.Struct, frozen=True):
    """Routes that share a channel must be in the same element of `routes_by_worker`."""

    rates_mbit_s: list[float]
    routes_by_worker: list[list[Route]]


class ChannelTable:
    """Per directed link: the number of active cuts and the bytes delivered, in a shared file."""

    def __init__(self, path: Path) -> None:
        with path.open("r+b") as file:
            values = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        self.cut_counts = values[: len(values) // 2]
        self.byte_counts = values[len(values) // 2 :]

    @classmethod
    def create(cls, path: Path, channel_count: int) -> "ChannelTable":
        path.write_bytes(bytes(16 * channel_count))
        return cls(path)
