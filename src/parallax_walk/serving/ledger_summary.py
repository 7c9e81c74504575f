"""Summarizes the ledger for the dashboard, with work that does not grow with its length."""

import asyncio
import time
from collections import deque
from statistics import fmean

import msgspec

from parallax_walk.protocol.records import Kind, Record
from parallax_walk.serving.backend import NodeBackend
from parallax_walk.serving.throttle import Throttle
from parallax_walk.serving.wire import MAX_LEDGER_PAGE_SIZE

MAX_CURVE_POINT_COUNT = 128
MAX_RECORDS_PER_POINT = 64
MAX_EVENT_COUNT = 20
# A site's visits are at most two rounds apart; the third round leaves room for skips.
RECENT_SLOTS_PER_SITE = 3
MIN_RECENT_SLOT_COUNT = 1000
REFRESH_INTERVAL_S = 1.0


class CurvePoint(msgspec.Struct, frozen=True):
    """Mean losses over consecutive visits that end at `step`."""

    step: int
    epoch: int
    loss: float | None
    held_out_loss: float | None


class LastVisit(msgspec.Struct, frozen=True):
    step: int
    walk_time_ms: int
    held_out_loss: float | None


class LedgerEvent(msgspec.Struct, frozen=True):
    kind: Kind
    step: int
    epoch: int
    author: int
    walk_time_ms: int


class Summary(msgspec.Struct, frozen=True):
    """`last_visits`, by site index, and `events` cover the recent slots only."""

    walk_time_ms: int
    curve: list[CurvePoint]
    last_visits: dict[int, LastVisit]
    events: list[LedgerEvent]


class LedgerSummarizer:
    """Reads only when asked, and then only the records that it has not summarized yet."""

    def __init__(self, backend: NodeBackend, throttle: Throttle) -> None:
        self._backend = backend
        self._throttle = throttle
        self._lock = asyncio.Lock()
        self._summary = Summary(0, [], {}, [])
        self._expiry_time = 0.0
        self._generation = 0
        self._points: dict[range, CurvePoint] = {}
        self._next_slot = 0
        self._walk_time_ms = 0
        self._last_visits: dict[int, LastVisit] = {}
        self._events: deque[LedgerEvent] = deque(maxlen=MAX_EVENT_COUNT)

    async def get_summary(self) -> Summary:
        async with self._lock:
            if time.monotonic() >= self._expiry_time:
                status = self._backend.get_status()
                if status.generation != self._generation:
                    # A recovery can replace slots that were already summarized.
                    self._generation = status.generation
                    self._points.clear()
                    self._restart_recent_slots(0)
                await self._read_recent_slots(status.slot, status.member_count)
                curve = await self._sample_curve(status.slot)
                self._summary = Summary(
                    self._walk_time_ms, curve, dict(self._last_visits), list(self._events)
                )
                self._expiry_time = time.monotonic() + REFRESH_INTERVAL_S
            return self._summary

    def _restart_recent_slots(self, first_slot: int) -> None:
        self._next_slot = first_slot
        self._last_visits.clear()
        self._events.clear()

    async def _read_records(self, first_slot: int, limit: int) -> list[Record]:
        records = await self._backend.read_ledger(first_slot, limit)
        await self._throttle.request_slice(self)
        return records

    async def _read_recent_slots(self, newest_slot: int, site_count: int) -> None:
        first_slot = newest_slot - max(MIN_RECENT_SLOT_COUNT, RECENT_SLOTS_PER_SITE * site_count)
        if first_slot > self._next_slot:
            self._restart_recent_slots(first_slot)
        while self._next_slot <= newest_slot:
            records = await self._read_records(self._next_slot, MAX_LEDGER_PAGE_SIZE)
            if not records:
                return
            for record in records:
                self._add_record(record)

    def _add_record(self, record: Record) -> None:
        self._next_slot = record.slot + 1
        self._walk_time_ms = time_ms = record.walk_time_ms
        if record.kind == Kind.UPDATE and record.visit:
            loss = record.visit.held_out_loss
            # With differential privacy, most visits report no loss.
            if loss is None and record.author in self._last_visits:
                loss = self._last_visits[record.author].held_out_loss
            self._last_visits[record.author] = LastVisit(record.step, time_ms, loss)
        elif record.kind != Kind.SKIP:
            event = LedgerEvent(record.kind, record.step, record.epoch, record.author, time_ms)
            self._events.appendleft(event)

    async def _sample_curve(self, newest_slot: int) -> list[CurvePoint]:
        """Sample at a stride that is a power of two, so that points stay valid as it doubles."""
        oldest_records = await self._read_records(0, 1)
        oldest_slot = oldest_records[0].slot if oldest_records else newest_slot + 1
        stride = 1 << ((newest_slot - oldest_slot) // MAX_CURVE_POINT_COUNT).bit_length()
        width = min(stride, MAX_RECORDS_PER_POINT)
        first_start = oldest_slot + (1 - oldest_slot) % stride
        points = {}
        for start in range(first_start, newest_slot - width + 2, stride):
            slots = range(start, start + width)
            if point := self._points.get(slots) or await self._compute_point(slots):
                points[slots] = point
        self._points = points
        return list(points.values())

    async def _compute_point(self, slots: range) -> CurvePoint | None:
        records = [r for r in await self._read_records(slots.start, len(slots)) if r.slot in slots]
        visits = [record.visit for record in records if record.visit]
        if not visits:
            return None
        return CurvePoint(
            records[-1].step,
            records[-1].epoch,
            compute_mean([visit.loss for visit in visits]),
            compute_mean([visit.held_out_loss for visit in visits]),
        )


def compute_mean(values: list[float | None]) -> float | None:
    known_values = [value for value in values if value is not None]
    return fmean(known_values) if known_values else None
