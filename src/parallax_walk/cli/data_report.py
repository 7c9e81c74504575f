"""What the `parallax data` commands print."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from parallax_walk.notes.corpus import SPLITS
from parallax_walk.notes.merge.options import MergeCounts
from parallax_walk.notes.readers.report import CHARACTERS_PER_TOKEN, ReadReport
from parallax_walk.notes.store import NoteStore
from parallax_walk.notes.store.writer import wait_for_first_import


def read_store_counts(directory: Path) -> dict[str, int]:
    wait_for_first_import(directory)
    with contextlib.closing(NoteStore(directory)) as store, store.hold_snapshot():
        return {
            **{f"{split}_note_count": store.count_notes(split) for split in SPLITS},
            **{f"{split}_unit_count": store.count_units(split) for split in SPLITS},
            "withheld_note_count": store.count_withheld_notes(),
            "suspended_note_count": store.count_suspended_notes(),
            "disputed_note_count": store.count_disputed_notes(),
            "unerased_note_count": store.count_unerased_notes(),
        }


def format_store_counts(counts: dict[str, int]) -> str:
    text = (
        "Stored notes: {training_note_count:,} training, {held_out_note_count:,} held out.\n"
        "Units of privacy: {training_unit_count:,} training, {held_out_unit_count:,} held out."
    ).format(**counts)
    if counts["held_out_unit_count"] and not counts["training_unit_count"]:
        text += "\nEvery unit is held out, so this site cannot train until it has more notes."
    doubtful_count = counts["suspended_note_count"] + counts["disputed_note_count"]
    if note_count := counts["withheld_note_count"] - doubtful_count:
        text += f"\nStored but unused, because their patient is in the other split: {note_count:,}."
    if note_count := counts["suspended_note_count"]:
        text += (
            f"\nStored but unused, because their patient may be a removed one: {note_count:,}. "
            "Repeat the removal with --moved-notes, or run `parallax data link`."
        )
    if note_count := counts["disputed_note_count"]:
        text += (
            f"\nStored but unused, because a refused import may retract them: {note_count:,}. "
            "Repeat that import with --deleted-notes, or correct its export."
        )
    if note_count := counts["unerased_note_count"]:
        text += (
            f"\nRemoved notes whose text is still in the directory: {note_count:,}. "
            "Run `parallax data erase`."
        )
    return text


def format_sources(sources: list[dict[str, Any]]) -> str:
    lines = []
    for source in sources:
        lines.append(source["name"])
        for name, value in source.items():
            if isinstance(value, dict):
                value = [f"{key} = {item!r}" for key, item in value.items() if item != {}]
            if isinstance(value, list):
                value = ", ".join(sorted(map(str, value)))
            if name != "name" and value not in (False, None, ""):
                lines.append(f"  {name.replace('_', ' ')}: {value}")
    return "\n".join(lines) or "The directory has no source yet."


def format_problems(report: ReadReport) -> Iterator[str]:
    yield from report.notices
    for problem in report.first_problems:
        yield f"{problem['file']!r}, {problem['position']}: {problem['reason']}"
    if report.bad_row_count + report.failed_file_count > len(report.first_problems):
        yield f"The complete list is in {report.problems_file}."


def format_import(report: ReadReport, counts: MergeCounts, sequence_length: int) -> Iterator[str]:
    yield (
        f"Added: {counts.added_count:,}. Duplicates: {counts.duplicate_count:,}. "
        f"Bad rows: {report.bad_row_count:,}."
    )
    details = {
        "Amended": counts.amended_count,
        "Amendments that truncate a note or halve its length": counts.shortened_count,
        "Rows that are retracted, superseded or restricted": report.retraction_count,
        "Stored notes that these rows removed": counts.retracted_count,
        "Stored notes that the snapshot no longer has": counts.absent_count,
        "Drafts that were skipped": report.draft_count,
        "Skipped, because a later version or a retraction is stored": counts.outdated_count,
        "Stored notes that moved to another patient identifier": counts.moved_count,
        "Links between patient identifiers": report.patient_link_count,
        "Patient identifiers that were merged into another": counts.merged_patient_count,
        "Supervised examples": report.supervised_count,
        "Rows that were joined into notes by their line numbers": report.joined_row_count,
        "Notes that name no patient, and are each a unit of privacy": report.without_patient_count,
        "Skipped, because `data remove` withdrew them": counts.withdrawn_count,
        "Stored notes that were removed, because they are withdrawn": counts.removed_count,
        "Stored notes that now have a patient": counts.linked_count,
        "Withheld, because their patient is in the other split": counts.withheld_count,
    }
    yield from (f"{description}: {count:,}." for description, count in details.items() if count)
    if report.supervised_count:
        yield "`parallax doctor` counts the examples that the model cannot train."
    if report.long_note_count:
        yield (
            f"Longer than a training window of {sequence_length:,} tokens, at an estimated "
            f"{CHARACTERS_PER_TOKEN} characters a token: {report.long_note_count:,} of "
            f"{report.note_count:,} notes. A window covers {report.window_coverage:.0%} of their "
            "text."
        )
