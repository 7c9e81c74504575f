"""The interface through which training reads a site's notes, real or synthetic."""

import bisect
import contextlib
import random
from collections.abc import Iterator, Sequence
from pathlib import Path

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.notes.corpus import SPLITS, Corpus, Split
from parallax_walk.notes.note import Note
from parallax_walk.notes.shuffle import permute_index
from parallax_walk.notes.site_store import SiteNoteStore
from parallax_walk.notes.store import NoteStore
from parallax_walk.notes.store.arrivals import (
    PositionRange,
    SelectedUnit,
    has_arrivals,
    list_units,
    read_imports,
)
from parallax_walk.notes.synthetic import SyntheticCorpus
from parallax_walk.notes.withdrawals.site_files import get_withdrawals_path


class NoteDataset:
    """Reads notes by privacy unit, or by data position. No read depends on the corpus's size.

    A privacy unit is a patient with all their notes where the data names one, else one note.
    Data positions are unbounded, and each epoch is a new permutation of the split's notes.
    """

    def __init__(self, corpus: Corpus) -> None:
        self._corpus = corpus
        self._positions: PositionRange | None = None
        self._units: dict[Split, list[SelectedUnit]] = {}
        self.revision: object = None
        self.max_read_s, self.large_note_read_s = corpus.max_read_s, corpus.large_note_read_s
        self.refresh_counts()

    @contextlib.contextmanager
    def hold_snapshot(self) -> Iterator[None]:
        """Refresh the counts, and hide `data prepare` and `data remove` until the block ends.

        Hold it for a visit and not between visits: `data remove` waits for it. Reentrant.
        """
        with self._corpus.hold_snapshot():
            self.refresh_counts()
            yield

    @contextlib.contextmanager
    def copy_snapshot(self) -> Iterator["NoteDataset | None"]:
        """Yield the held snapshot on a second connection, or None if the store has changed."""
        with contextlib.ExitStack() as stack:
            copy = None
            if isinstance(self._corpus, NoteStore):
                with contextlib.suppress(ParallaxError, OSError):
                    store = NoteStore(self._corpus.directory)
                    stack.callback(store.close)
                    stack.enter_context(store.hold_snapshot())
                    copy = NoteDataset(store)
                    copy._units = self._units
            yield copy if copy and copy._get_fingerprint() == self._get_fingerprint() else None

    def select_units(self, positions: PositionRange | None) -> None:
        """Restrict the unit counts and the reads by unit index to `positions`, or lift that."""
        if positions != self._positions:
            self._positions = positions
            self.refresh_counts()

    def read_import_ids(self) -> set[int]:
        return set(read_imports(self._corpus) if isinstance(self._corpus, NoteStore) else ())

    def refresh_counts(self) -> None:
        with self._corpus.hold_snapshot():
            # Whatever was read at another revision may contain removed notes.
            revision = self._corpus.read_revision(), self._positions
            if revision != self.revision:
                self._units = self._list_selected_units()
            self.revision = revision
            self.command_id = self._corpus.read_command_id()
            self.training_note_count = self._corpus.count_notes("training")
            self.held_out_note_count = self._corpus.count_notes("held_out")
            self.training_unit_count = self._count_units("training")
            self.held_out_unit_count = self._count_units("held_out")

    def read_unit_notes(
        self, split: Split, unit_index: int, max_note_count: int, generator: random.Random
    ) -> list[Note]:
        """Return the unit's notes, or a uniform sample of `max_note_count` if it has more."""
        indices = self._get_note_indices(split, unit_index)
        if len(indices) > max_note_count:
            sample = generator.sample(indices, max_note_count)
            return [self._corpus.read_note(split, index) for index in sample]
        return [self._corpus.read_note(split, index) for index in indices]

    def count_early_training_units(self) -> int:
        if not self._units:
            return self._corpus.count_early_training_units()
        return bisect.bisect(self._units["training"], max(self._units["held_out"], default=(0, 0)))

    def count_unit_notes(self, split: Split, unit_index: int) -> int:
        return len(self._get_note_indices(split, unit_index))

    def iterate_unit_notes(
        self,
        split: Split,
        unit_index: int,
        max_note_count: int,
        max_size: int,
        generator: random.Random,
    ) -> Iterator[Note | None]:
        """Read up to `max_note_count` of the unit's notes on demand, in random order.

        A text is cut to `max_size` bytes, and a larger example is None.
        """
        indices = self._get_note_indices(split, unit_index)
        for index in generator.sample(indices, min(len(indices), max_note_count)):
            yield self._corpus.read_note_start(split, index, max_size)

    def get_training_note(self, position: int) -> Note:
        return self._read_shuffled_note("training", position, self.training_note_count)

    def get_held_out_note(self, position: int) -> Note:
        return self._read_shuffled_note("held_out", position, self.held_out_note_count)

    def _list_selected_units(self) -> dict[Split, list[SelectedUnit]]:
        if self._positions is None or not isinstance(self._corpus, NoteStore):
            return {}
        if not has_arrivals(self._corpus):
            # Every position in a store of an earlier release is 0.
            return {} if self._positions.start < 0 else {split: [] for split in SPLITS}
        return {split: list_units(self._corpus, split, self._positions) for split in SPLITS}

    def _count_units(self, split: Split) -> int:
        return len(self._units[split]) if self._units else self._corpus.count_units(split)

    def _get_note_indices(self, split: Split, unit_index: int) -> Sequence[int]:
        if self._units:
            unit_index = self._units[split][unit_index].unit_index
        return self._corpus.get_note_indices(split, unit_index)

    def _get_fingerprint(self) -> tuple[int, ...]:
        return (
            self.command_id,
            self.training_note_count,
            self.held_out_note_count,
            *map(self._corpus.count_units, SPLITS),
        )

    def _read_shuffled_note(self, split: Split, position: int, note_count: int) -> Note:
        if note_count == 0:
            raise ConfigurationError(
                f"the {split} split has no notes; add notes with `parallax data prepare`"
            )
        epoch, index = divmod(position, note_count)
        return self._corpus.read_note(split, permute_index(index, note_count, epoch))


def open_notes(config: NotesConfig) -> NoteDataset:
    """Open the corpus that `config` names, in time independent of its size."""
    if config.synthetic is not None and config.directory is None:
        return NoteDataset(SyntheticCorpus(config.synthetic))
    if config.directory is not None and config.synthetic is None:
        return NoteDataset(SiteNoteStore(Path(config.directory), get_withdrawals_path(config)))
    raise ConfigurationError("[notes] must set exactly one of `directory` and `synthetic`")
