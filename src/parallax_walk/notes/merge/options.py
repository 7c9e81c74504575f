"""The answers that a run gives to the merge, and what the merge reports."""

from dataclasses import dataclass
from enum import StrEnum

from parallax_walk.notes.store.sources import MovedNotes


class SamePatient(StrEnum):
    SAME_PATIENT = "same-patient"
    OTHER_PATIENT = "other-patient"


class DeletedNotes(StrEnum):
    KEEP = "keep"
    ERASE = "erase"


class Conflicts(StrEnum):
    KEEP_STORED = "keep-stored"
    USE_NEW = "use-new"
    # The policies for equal versions, which the source remembers.
    LATER_RUN = "later-run"
    ASK = "ask"


@dataclass(frozen=True)
class MergeOptions:
    is_snapshot: bool = False
    restores_withdrawn: bool = False
    replaces_answers: bool = False
    trusts_note_ids: bool = False
    moved_notes: MovedNotes | None = None
    same_text: SamePatient | None = None
    deleted_notes: DeletedNotes | None = None
    conflicts: Conflicts | None = None
    max_erased_count: int = 0


@dataclass
class MergeCounts:
    """A moved or linked note is also a duplicate or amended. A shortened one is also amended."""

    added_count: int = 0
    duplicate_count: int = 0
    amended_count: int = 0
    shortened_count: int = 0
    truncated_count: int = 0
    outdated_count: int = 0
    retracted_count: int = 0
    absent_count: int = 0
    moved_count: int = 0
    merged_patient_count: int = 0
    withdrawn_count: int = 0
    linked_count: int = 0
    withheld_count: int = 0
    removed_count: int = 0
