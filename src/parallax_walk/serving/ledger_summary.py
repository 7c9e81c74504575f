"""Summarizes the ledger for the dashboard, with work that does not grow with its length.

Rows arrive in any order while a site copies the ledger, so missing slots are read again.
"""

import asyncio
import time
from itertools import pairwise
from statistics import fmean
from typing import Literal, NamedTuple

import msgspec

from parallax_walk.engine.versions.review import (
    get_loss_source,
    get_measured_initial,
    list_comparable_sources,
)
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.protocol.versions import FIRST_RUN, Review, RunStart, Version
from parallax_walk.serving.backend import NodeBackend
from parallax_walk.serving.ledger_reader import LedgerReader
from parallax_walk.serving.wire import MAX_LEDGER_PAGE_SIZE
from parallax_walk.status import NodeStatus

MAX_CURVE_POINT_COUNT = 128
MAX_RECORDS_PER_POINT = 32
MAX_EVENT_COUNT = 20
# A site's visits are at most two rounds apart; the third round leaves room for skips.
RECENT_SLOTS_PER_SITE = 3
MIN_RECENT_SLOT_COUNT = 1000
REFRESH_INTERVAL_S = 1.0
# A site far from the token normally lacks the rows of the last few seconds.
MAX_COPY_DELAY_MS = 15_000


EventKind = Kind | Literal["manifest", "start", "run"]


class CurvePoint(msgspec.Struct, frozen=True):
    """Mean losses over consecutive visits that end at `step`."""

    step: int
    epoch: int
    loss: float | None
    held_out_loss: float | None


class LastVisit(msgspec.Struct, frozen=True):
    slot: int
    walk_time_ms: int
    held_out_loss: float | None


class LedgerEvent(msgspec.Struct, frozen=True):
    """The `site` of a regeneration is the holder that it replaced, or None while unknown."""

    kind: EventKind
    slot: int
    step: int
    site: int | None
    walk_time_ms: int


class Summary(msgspec.Struct, frozen=True):
    """`last_visits`, by site index, `events` and the missing slots cover the recent slots only.

    All losses are of `run`, the number of the newest record's run.
    """

    curve: list[CurvePoint]
    # The loss and its standard error, by step.
    version_losses: dict[int, tuple[float | None, float | None]]
    last_visits: dict[int, LastVisit]
    events: list[LedgerEvent]
    missing_slot_count: int
    # 0 if no slot is missing.
    newest_missing_slot: int
    # The offsets of the steps in `curve` and of all retained versions.
    step_offsets: list[int] = []
    run: int | None = 1


class _Row(NamedTuple):
    kind: Kind
    step: int
    author: int
    next_site: int | None
    manifest_serial: int
    walk_time_ms: int
    held_out_loss: float | None
    run: RunStart
    starts_run: bool


class _Sample(NamedTuple):
    point: CurvePoint
    versions: set[Version]
    review: Review
    is_complete: bool


class LedgerSummarizer:
    """Reads only when asked, and then only the records that it has not summarized yet."""

    def __init__(self, backend: NodeBackend, reader: LedgerReader, retention_slots: int) -> None:
        self._backend = backend
        self._reader = reader
        self._retention_slots = retention_slots
        self._lock = asyncio.Lock()
        self._summary = Summary([], {}, {}, [], 0, 0)
        self._expiry_time = 0.0
        self._generation = 0
        self._run = FIRST_RUN
        self._samples: dict[range, _Sample] = {}
        self._rows: dict[int, _Row] = {}

    async def get_summary(self) -> Summary:
        async with self._lock:
            if time.monotonic() >= self._expiry_time:
                self._summary = await self._create_summary(self._backend.get_status())
                self._expiry_time = time.monotonic() + REFRESH_INTERVAL_S
            return self._summary

    async def _create_summary(self, status: NodeStatus) -> Summary:
        if status.generation != self._generation:
            # A recovery can replace slots that were already summarized.
            self._generation, self._samples, self._rows = status.generation, {}, {}
        if (run := self._backend.get_newest_record()[0].run) != self._run:
            self._run, self._samples = run, {}
        count = max(MIN_RECENT_SLOT_COUNT, RECENT_SLOTS_PER_SITE * status.member_count)
        slots = range(max(1, status.slot + 1 - min(count, self._retention_slots)), status.slot + 1)
        await self._read_recent_rows(slots)
        await self._sample_curve(status.slot)
        review = next((sample.review for sample in reversed(self._samples.values())), Review())
        sources = list_comparable_sources(review, get_loss_source(self._backend.get_manifest()))
        gaps = self._find_lasting_gaps(slots, status.walk_time_ms)
        return Summary(
            curve=[sample.point for sample in self._samples.values()],
            version_losses={
                version.step: (version.held_out_loss, version.loss_error)
                for sample in self._samples.values()
                for version in sample.versions
                if version.loss_source in sources
            },
            last_visits=self._find_last_visits(),
            events=self._list_events(),
            missing_slot_count=sum(map(len, gaps)),
            newest_missing_slot=gaps[-1][-1] if gaps else 0,
            step_offsets=self._list_step_offsets(),
            run=self._backend.get_manifest().get_run_number(run),
        )

    def _list_step_offsets(self) -> list[int]:
        versions = [version for sample in self._samples.values() for version in sample.versions]
        if (entry := self._backend.get_manifest().recovery) and entry.record.recovery:
            versions += entry.record.recovery.versions
        return sorted({version.step_offset for version in versions})

    def _find_gaps(self, slots: range) -> list[range]:
        bounds = pairwise([slots.start - 1, *self._rows, slots.stop])
        return [range(before + 1, after) for before, after in bounds if after > before + 1]

    def _find_lasting_gaps(self, slots: range, walk_time_ms: int) -> list[range]:
        return [
            gap
            for gap in self._find_gaps(slots)
            if (previous := self._rows.get(gap.start - 1)) is None
            or walk_time_ms - previous.walk_time_ms > MAX_COPY_DELAY_MS
        ]

    def _retain_rows(self, slots: range) -> None:
        self._rows = {slot: self._rows[slot] for slot in slots if slot in self._rows}

    async def _read_recent_rows(self, slots: range) -> None:
        self._retain_rows(slots)
        slot = slots.start
        for gap in self._find_gaps(slots):
            while (slot := max(slot, gap.start)) < gap.stop:
                records = await self._reader.read_records(
                    slot, min(gap.stop - slot, MAX_LEDGER_PAGE_SIZE)
                )
                self._rows |= {record.slot: create_row(record) for record in records}
                slot = records[-1].slot + 1 if records else slots.stop
        self._retain_rows(slots)

    def _find_last_visits(self) -> dict[int, LastVisit]:
        visits: dict[int, LastVisit] = {}
        for slot, row in self._rows.items():
            if row.kind is Kind.UPDATE:
                loss = row.held_out_loss if row.run == self._run else None
                if loss is None and row.author in visits:
                    loss = visits[row.author].held_out_loss
                visits[row.author] = LastVisit(slot, row.walk_time_ms, loss)
        return visits

    def _list_events(self) -> list[LedgerEvent]:
        events = []
        for slot, row in reversed(self._rows.items()):
            parent = self._rows.get(slot - 1)
            if kind := classify_event(slot, row, parent):
                site: int | None = row.author
                if kind is Kind.REGENERATE:
                    site = parent.next_site if parent else None
                events.append(LedgerEvent(kind, slot, row.step, site, row.walk_time_ms))
        return events[:MAX_EVENT_COUNT]

    async def _find_first_slot_of_run(self, newest_slot: int) -> int:
        """Return the oldest stored slot of the current run, or else the one after the newest."""
        low, high = 0, 0 if self._run == FIRST_RUN else newest_slot
        while low < high:
            middle = (low + high) // 2
            records = await self._reader.read_records(middle, 1)
            if records and records[0].run != self._run:
                low = middle + 1
            else:
                high = middle
        records = await self._reader.read_records(low, 1)
        return records[0].slot if records else newest_slot + 1

    async def _sample_curve(self, newest_slot: int) -> None:
        """Sample at a stride that is a power of two, so that points stay valid as it doubles."""
        oldest_slot = await self._find_first_slot_of_run(newest_slot)
        stride = 1 << ((newest_slot - oldest_slot) // MAX_CURVE_POINT_COUNT).bit_length()
        width = min(stride, MAX_RECORDS_PER_POINT)
        first_start = oldest_slot + (1 - oldest_slot) % stride
        starts = range(first_start, newest_slot - width + 2, stride)
        windows = [range(start, start + width) for start in starts]
        for slots in windows:
            if slots not in self._samples or not self._samples[slots].is_complete:
                records = await self._reader.read_records(slots.start, len(slots))
                records = [record for record in records if record.slot in slots]
                if run_records := [record for record in records if record.run == self._run]:
                    self._samples[slots] = create_sample(run_records, len(records) == len(slots))
        self._samples = {slots: self._samples[slots] for slots in windows if slots in self._samples}


def classify_event(slot: int, row: _Row, parent: _Row | None) -> EventKind | None:
    if row.starts_run:
        return "run"
    if row.kind is not Kind.MEMBERSHIP:
        return None if row.kind in (Kind.UPDATE, Kind.SKIP, Kind.PASS, Kind.YIELD) else row.kind
    if row.next_site is not None and (slot == 1 or (parent and parent.next_site is None)):
        return "start"
    # An idle walk also writes this kind to publish a version or to replace an acceptor.
    return "manifest" if parent and row.manifest_serial > parent.manifest_serial else None


def create_row(record: Record) -> _Row:
    next_site = record.next_holder.site if record.next_holder else None
    loss = record.visit.held_out_loss if record.visit else None
    return _Row(
        record.kind,
        record.step,
        record.author,
        next_site,
        record.manifest_serial,
        record.walk_time_ms,
        loss,
        record.run,
        record.kind is Kind.ROLLBACK and record.update_count == 0,
    )


def create_sample(records: list[Record], is_complete: bool) -> _Sample:
    visits, last = [record.visit for record in records if record.visit], records[-1]
    point = CurvePoint(
        last.step,
        last.epoch,
        compute_mean([visit.loss for visit in visits]),
        compute_mean([visit.held_out_loss for visit in visits]),
    )
    versions = {last.published, get_measured_initial(last) or last.published}
    return _Sample(point, versions, last.review, is_complete)


def compute_mean(values: list[float | None]) -> float | None:
    known_values = [value for value in values if value is not None]
    return fmean(known_values) if known_values else None
