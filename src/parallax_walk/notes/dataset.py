"""The interface through which training reads a site's notes, real or synthetic."""

from pathlib import Path
from typing import Literal, Protocol

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.shuffle import permute_index
from parallax_walk.notes.store import NoteStore
from parallax_walk.notes.synthetic import SyntheticCorpus

Split = Literal["training", "held_out"]


class Corpus(Protocol):
    """Random access to the notes of two disjoint splits. An index always names the same note."""

    def count_notes(self, split: Split) -> int: ...

    def read_note(self, split: Split, index: int) -> str: ...


class NoteDataset:
    """Maps an unbounded data position to a note. Each epoch is a new permutation of the split."""

    def __init__(self, corpus: Corpus) -> None:
        self._corpus = corpus
        self.refresh_counts()

    def refresh_counts(self) -> None:
        """Include the notes appended since the last call. Call it once before each visit."""
        self.training_note_count = self._corpus.count_notes("training")
        self.held_out_note_count = self._corpus.count_notes("held_out")

    def get_training_note(self, position: int) -> str:
        return self._read_shuffled_note("training", position, self.training_note_count)

    def get_held_out_note(self, position: int) -> str:
        return self._read_shuffled_note("held_out", position, self.held_out_note_count)

    def _read_shuffled_note(self, split: Split, position: int, note_count: int) -> str:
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
        return NoteDataset(NoteStore(Path(config.directory)))
    raise ConfigurationError("[notes] must set exactly one of `directory` and `synthetic`")
