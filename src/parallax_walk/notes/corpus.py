"""The random access that a prepared store and the synthetic corpus both provide."""

import contextlib
from collections.abc import Sequence
from typing import Literal, Protocol

from parallax_walk.notes.note import Note

Split = Literal["training", "held_out"]
SPLITS: tuple[Split, ...] = ("training", "held_out")


class Corpus(Protocol):
    """Two disjoint splits of privacy units.

    The default methods describe an immutable corpus in which each note is a unit.
    """

    # The seconds that a private step reserves for waiting on the disk, and for each large note.
    max_read_s: float = 0.0
    large_note_read_s: float = 0.0

    def count_notes(self, split: Split) -> int: ...

    def read_note(self, split: Split, index: int) -> Note: ...

    def read_note_start(self, split: Split, index: int, max_size: int) -> Note | None:
        """Return as `decode_note_start` does, in a time that no note's size can exceed."""
        return self.read_note(split, index)

    def count_units(self, split: Split) -> int:
        return self.count_notes(split)

    def count_early_training_units(self) -> int:
        """Count the training units that were stored before the newest held-out unit."""
        return self.count_units("training")

    def get_note_indices(self, split: Split, unit_index: int) -> Sequence[int]:
        return range(unit_index, unit_index + 1)

    def read_command_id(self) -> int:
        """Return the random id of the last import or removal, also if it changed no note."""
        return 0

    def read_revision(self) -> int:
        """Return a number that changes whenever another process has changed the notes."""
        return 0

    def hold_snapshot(self) -> contextlib.AbstractContextManager[None]:
        """Within the block, counts and indices are unaffected by other processes. Reentrant."""
        return contextlib.nullcontext()
