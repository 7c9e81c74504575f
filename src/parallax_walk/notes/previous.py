"""Finds the notes directory that a new one replaces."""

import contextlib
import os
from pathlib import Path

from parallax_walk.config.loading import load_node_config
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.notes.database import DATABASE_NAME, NotesDatabase


def find_previous_directories(output_directory: Path) -> list[Path]:
    """Return the store in the `node.toml` beside `output_directory`, else the stores beside it."""
    parent = output_directory.resolve().parent
    with contextlib.suppress(ConfigurationError):
        configured = load_node_config(parent / "node.toml").notes.directory
        if configured is not None and has_notes_store(Path(configured)):
            return [Path(configured)]
    return [path for path in sorted(parent.glob("*")) if has_notes_store(path)]


def has_notes_store(directory: Path) -> bool:
    """Whether this user can read `directory`, and an import into it has been committed."""
    if not os.access(directory / DATABASE_NAME, os.R_OK):
        return False
    try:
        with contextlib.closing(NotesDatabase(directory)) as database:
            return database.read_format_version() > 0
    except ParallaxError:
        return False
