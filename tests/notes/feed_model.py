"""Seeded nightly feeds of one note, with the note's true text after each export."""

import random
from datetime import UTC, datetime, timedelta
from enum import StrEnum
from typing import NamedTuple

NIGHT_COUNT, OTHER_NOTES_PER_NIGHT = 5, 3
FUTURE_SHARE, MISSING_SHARE = 0.12, 0.15
_START_TIME = datetime(2025, 6, 1, tzinfo=UTC)


class VersionType(StrEnum):
    NONE = "none"
    TIME = "time"
    DATE = "date"
    COUNTER = "counter"


class ExportType(StrEnum):
    """A log has every change of its nights. A table has the latest row of each changed note."""

    NIGHT_LOG = "night-log"
    OVERLAPPING_LOG = "overlapping-log"
    FULL_LOG = "full-log"
    NIGHT_TABLE = "night-table"
    FULL_TABLE = "full-table"


_EXPORTED_NIGHT_COUNTS = {
    ExportType.NIGHT_LOG: 1,
    ExportType.OVERLAPPING_LOG: 2,
    ExportType.FULL_LOG: NIGHT_COUNT,
    ExportType.NIGHT_TABLE: 1,
    ExportType.FULL_TABLE: NIGHT_COUNT,
}


class FeedRow(NamedTuple):
    note_id: int
    text: str
    is_retraction: bool
    version: str
    # The position in the note's log, which no export shows.
    change_index: int = 0


class FeedExport(NamedTuple):
    """`text` is the true text of note 1 after the export, or None if it is retracted."""

    rows: list[FeedRow]
    other_rows: list[FeedRow]
    text: str | None
    # The texts that precede the latest retraction, and that no later row has.
    retracted_texts: frozenset[str]
    import_time_ns: int
    # Whether this full export goes into a new directory, which replaces the previous one.
    replaces_directory: bool = False
    # The record number in every row of note 1, which a merge of patients changes.
    patient_id: int = 1


class Feed(NamedTuple):
    version_type: VersionType
    export_type: ExportType
    has_faulty_versions: bool
    exports: list[FeedExport]
    # Whether later exports still have the rows that were omitted to import only the latest.
    repeats_omitted_rows: bool


def generate_feed(seed: int) -> Feed:
    """A note is amended, retracted and reinserted, with a new text or with an earlier one."""
    generator = random.Random(seed)
    version_type = generator.choice([*VersionType, VersionType.NONE, VersionType.TIME])
    export_type = generator.choice(list(ExportType))
    has_faults = version_type != VersionType.NONE and generator.random() < 0.75
    reuse_share = generator.choice([0, 0.3])
    merge_night = generator.randrange(1, 4 * NIGHT_COUNT)
    nights: list[list[FeedRow]] = []
    exports: list[FeedExport] = []
    texts: list[str] = []
    text, retracted_texts = None, frozenset[str]()
    for night in range(NIGHT_COUNT):
        nights.append([])
        day = _START_TIME + timedelta(days=night)
        for index in range(generator.choice([1, 1, 2, 3] if night == 0 else [0, 1, 1, 2, 3])):
            fault = generator.random() if has_faults else 1
            time = day + timedelta(hours=1 + 5 * index)
            if fault < FUTURE_SHARE:
                time = time.replace(year=2190)
            is_missing = FUTURE_SHARE <= fault < FUTURE_SHARE + MISSING_SHARE
            counter = 1 + 3 * night + index
            version = "" if is_missing else _format_version(version_type, time, counter)
            if text and generator.random() < 0.4:
                row = FeedRow(1, generator.choice(["", text]), True, version)
                text, retracted_texts = None, frozenset(texts)
            else:
                if not texts or generator.random() >= reuse_share:
                    texts.append(text := f"t{len(texts)}")
                else:
                    text = generator.choice(texts)
                row = FeedRow(1, text, False, version)
                retracted_texts -= {text}
            nights[-1].append(row._replace(change_index=counter))
        first_night = max(0, night + 1 - _EXPORTED_NIGHT_COUNTS[export_type])
        rows = [row for night_rows in nights[first_night:] for row in night_rows]
        if export_type in (ExportType.NIGHT_TABLE, ExportType.FULL_TABLE):
            rows = rows[-1:]
        version = _format_version(version_type, _START_TIME, 1)
        other_rows = [
            FeedRow(10 + index, f"other {index}", False, version)
            for index in range(
                OTHER_NOTES_PER_NIGHT * first_night, OTHER_NOTES_PER_NIGHT * (night + 1)
            )
        ]
        time_ns = int((day + timedelta(hours=23)).timestamp()) * 10**9
        export = FeedExport(rows, other_rows, text, retracted_texts, time_ns)
        is_replaced = generator.random() < 0.1 and night > 0 and export_type.startswith("full")
        export = export._replace(patient_id=1 + (night >= merge_night))
        exports.append(export._replace(replaces_directory=is_replaced))
        exports += [export] * (generator.random() < 0.15)
    return Feed(version_type, export_type, has_faults, exports, generator.random() < 0.25)


def _format_version(version_type: VersionType, time: datetime, counter: int) -> str:
    return {
        VersionType.NONE: "",
        VersionType.TIME: time.isoformat(),
        VersionType.DATE: time.date().isoformat(),
        VersionType.COUNTER: str(counter),
    }[version_type]
