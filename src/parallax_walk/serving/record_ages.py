"""Dates records by this node's clock, because the walk's own clock can omit an outage."""

import asyncio
import time
from bisect import bisect_left
from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

from parallax_walk.serving.backend import NodeBackend

SAMPLE_INTERVAL_S = 1.0
# Smaller changes of the offset between the two clocks are delays of the network.
OFFSET_TOLERANCE_S = 2.0
MAX_SEGMENT_COUNT = 4096


class Age(NamedTuple):
    seconds: float
    is_lower_bound: bool


@dataclass
class _Segment:
    """Slots that this node learned of at their walk time plus `offset_s`."""

    first_slot: int
    last_slot: int
    offset_s: float


class RecordAges:
    def __init__(self, backend: NodeBackend) -> None:
        self._backend = backend
        self._segments: deque[_Segment] = deque(maxlen=MAX_SEGMENT_COUNT)
        self._generation = 0

    async def sample_periodically(self) -> None:
        while True:
            self.sample_newest_record()
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    def sample_newest_record(self) -> None:
        record, age_s = self._backend.get_newest_record()
        if record.generation != self._generation:
            self._generation = record.generation
            self._segments.clear()
        offset_s = time.monotonic() - age_s - record.walk_time_ms / 1000
        last = self._segments[-1] if self._segments else None
        if last is not None and record.slot <= last.last_slot:
            return
        if last is not None and abs(offset_s - last.offset_s) <= OFFSET_TOLERANCE_S:
            last.last_slot = record.slot
        else:
            self._segments.append(_Segment(record.slot, record.slot, offset_s))

    def get_age(self, slot: int, walk_time_ms: int) -> Age:
        """The age is exact if samples before and after `slot` agree on the offset."""
        segments = self._segments
        index = min(bisect_left(segments, slot, key=lambda item: item.last_slot), len(segments) - 1)
        segment = segments[index]
        is_exact = slot > segment.first_slot or (
            index > 0
            and abs(segment.offset_s - segments[index - 1].offset_s) <= 2 * OFFSET_TOLERANCE_S
        )
        age_s = time.monotonic() - segment.offset_s - walk_time_ms / 1000
        return Age(max(0.0, age_s), not is_exact)
