"""Finds the site to which a notes directory belongs, and the directory that a new one replaces."""

import contextlib
import os
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from parallax_walk.config.loading import load_node_config
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.notes.store.database import DATABASE_NAME, NotesDatabase

CONFIG_FILE_NAME = "node.toml"


class Site(NamedTuple):
    withdrawals_path: Path
    notes_directory: Path | None = None


def get_withdrawals_path(config: NotesConfig) -> Path:
    """The list is beside the budget file. A relative path starts beside the notes directory."""
    budget_path = Path(config.directory or ".").absolute().parent / config.privacy_budget_file
    return budget_path.with_suffix(".withdrawals.sqlite")


def list_site_directories(directory: Path) -> Iterator[Path]:
    """Yield the ancestors of `directory` that may hold its site's files, nearest first."""
    for parent in Path(os.path.abspath(directory)).parents:
        # The files in a shared directory such as /tmp need not belong to this site.
        if parent.exists() and parent.stat().st_mode & stat.S_ISVTX:
            return
        yield parent
        if (parent / CONFIG_FILE_NAME).is_file():
            return


def find_local_lists(directory: Path) -> list[Path]:
    """Return the lists that commands on `directory` have used when they found no `node.toml`."""
    name = get_withdrawals_path(NotesConfig()).name
    parents = {
        parent
        for path in (Path(os.path.abspath(directory)), directory.resolve())
        for parent in (path.parent, *list_site_directories(path))
    }
    return sorted(
        parent / name
        for parent in parents
        if (parent / name).is_file() and not (parent / CONFIG_FILE_NAME).is_file()
    )


def find_site(directory: Path, config_file: Path | None) -> Site:
    """Use `config_file`, else the nearest `node.toml` or list above `directory`."""
    directory = Path(os.path.abspath(directory))
    if config_file is not None:
        return _load_site(config_file)
    default_path = get_withdrawals_path(NotesConfig(str(directory)))
    for parent in list_site_directories(directory):
        if (parent / CONFIG_FILE_NAME).is_file():
            return _load_site(parent / CONFIG_FILE_NAME)
        if (path := parent / default_path.name).is_file():
            return Site(path)
    return Site(default_path)


def find_previous_directories(output_directory: Path, site: Site) -> list[Path]:
    """Return the site's store, else the stores beside `output_directory`, even unreadable ones."""
    output_directory, directory = output_directory.resolve(), site.notes_directory
    if directory and directory.resolve() != output_directory and _may_have_store(directory):
        return [directory]
    # A directory that this user cannot enter, such as `lost+found`, is another user's.
    return [
        path
        for path in sorted(output_directory.parent.glob("*"))
        if path != output_directory
        and os.path.exists(path / DATABASE_NAME)
        and _may_have_store(path)
    ]


def check_previous_directory(directory: Path) -> None:
    """Raise ConfigurationError unless `directory` has a store that this user can read."""
    try:
        if _read_format_version(directory) > 0:
            return
        cause = "no import into it has succeeded"
    except (ParallaxError, OSError) as error:
        cause = str(error)
    raise ConfigurationError(
        f"cannot take over the splits, merges and retractions of {directory}: {cause}; correct "
        "that, name another directory with --previous, or pass --no-previous to forget them"
    )


def _may_have_store(directory: Path) -> bool:
    try:
        (directory / DATABASE_NAME).stat()
        return _read_format_version(directory) > 0
    except (FileNotFoundError, NotADirectoryError):
        return False
    except (ParallaxError, OSError):
        return True


def _read_format_version(directory: Path) -> int:
    with contextlib.closing(NotesDatabase(directory)) as database:
        return database.read_format_version()


def has_notes_store(directory: Path) -> bool:
    """Whether this user can read `directory`, and an import into it has been committed."""
    if not os.access(directory / DATABASE_NAME, os.R_OK):
        return False
    try:
        return _read_format_version(directory) > 0
    except ParallaxError:
        return False


def _load_site(config_file: Path) -> Site:
    notes = load_node_config(config_file).notes
    return Site(get_withdrawals_path(notes), Path(notes.directory) if notes.directory else None)
