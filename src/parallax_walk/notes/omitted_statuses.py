"""Detects a JSON export whose notes are retracted only because it has no status field."""

from dataclasses import dataclass
from pathlib import Path

from parallax_walk.notes.formats.rows import SourceNote
from parallax_walk.notes.note import NoteStatus

OMITTED_STATUS_REASON = (
    "no object of this file has the status field, and the empty status retracts a note; correct "
    "the export, or pass --allow-omitted-status if all its notes are retracted, or "
    "--status-column '' in a separate run if its source has no status"
)


@dataclass
class OmittedStatuses:
    """Valid for one file. `location` is that of its first note that an omission retracts."""

    has_status_field: bool = False
    location: tuple[Path, str] | None = None

    def add_row(self, path: Path, row: SourceNote) -> None:
        if not row.is_status_omitted:
            self.has_status_field |= row.answers.stored.key.status_column is not None
        elif row.status == NoteStatus.RETRACTED and row.note and self.location is None:
            self.location = (path, row.position)
