"""Finds what an operator should correct in a site's notes directory."""

import contextlib
from pathlib import Path

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.merge.splits import MIN_HELD_OUT_UNIT_COUNT
from parallax_walk.notes.store import NoteStore


def find_notes_problem(config: NotesConfig, notes: NoteDataset) -> tuple[str, str] | None:
    """Return a problem and its fix."""
    if config.directory is None:
        return None
    with contextlib.closing(NoteStore(Path(config.directory))) as store:
        unerased_count = store.count_unerased_notes()
        suspended_count = store.count_suspended_notes()
    if suspended_count:
        return (
            f"{suspended_count:,} notes are withheld, because their patient may be a removed one",
            "repeat the `parallax data remove` with --moved-notes, or run `parallax data link`",
        )
    if unerased_count:
        return (
            f"the text of {unerased_count:,} removed notes is still in the directory",
            f"run `parallax data erase {config.directory}`",
        )
    if notes.held_out_unit_count < MIN_HELD_OUT_UNIT_COUNT:
        return (
            f"the held-out split is too small to measure a loss: {notes.held_out_unit_count} "
            f"units, and {MIN_HELD_OUT_UNIT_COUNT} are needed",
            "import further patients with `parallax data prepare --held-out-fraction 0.5`",
        )
    return None
