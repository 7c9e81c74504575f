"""Durable renames, which also work on an analyst's Windows machine or network share."""

import errno
import filecmp
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.wire import CARD_FILE_NAME, PROVENANCE_FILE_NAME

# The state of `export --follow`, within its output directory.
WORK_DIRECTORY_NAME = ".parallax-follow"


def sync_directory(directory: Path) -> None:
    try:
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
    except OSError as error:
        # Windows cannot open a directory, and some network file systems cannot fsync one.
        if error.errno not in (errno.EACCES, errno.EINVAL, errno.ENOTSUP):
            raise


def replace_file(path: Path, data: bytes) -> None:
    temporary_path = path.with_name(f".{path.name}.new")
    temporary_path.write_bytes(data)
    _sync_file(temporary_path)
    temporary_path.replace(path)
    sync_directory(path.parent)


def move_new_directory(source: Path, destination: Path) -> Path:
    """Rename `source` durably. An existing `destination` only gains the files that it lacks."""
    names = [path.name for path in source.iterdir()]
    for name in names:
        _sync_file(source / name)
    if not destination.exists():
        sync_directory(source)
        try:
            source.rename(destination)
        except OSError:
            # A concurrent export may have created it.
            if not destination.exists():
                raise
        else:
            sync_directory(destination.parent)
            return destination
    existing_names = [name for name in names if (destination / name).exists()]
    if CARD_FILE_NAME not in existing_names and PROVENANCE_FILE_NAME in existing_names:
        from parallax_walk.serving.model_card import render_signed_card

        if text := render_signed_card(destination):
            replace_file(source / CARD_FILE_NAME, text)
            existing_names.remove(PROVENANCE_FILE_NAME)
            names.remove(PROVENANCE_FILE_NAME)
    # The signature covers the card, so another export's files can differ only as a pair.
    card_names = {CARD_FILE_NAME, PROVENANCE_FILE_NAME}
    compared_names = set(existing_names)
    if card_names <= compared_names:
        compared_names -= card_names
    _, different, unreadable = filecmp.cmpfiles(source, destination, compared_names, shallow=False)
    if different or unreadable:
        raise ConfigurationError(
            f"{destination} exists and differs in {', '.join(sorted(different + unreadable))}; "
            "remove it or choose another output directory"
        )
    for name in set(names).difference(existing_names):
        (source / name).rename(destination / name)
    sync_directory(destination)
    return destination


@contextmanager
def lock_export_marker(directory: Path) -> Iterator[Path]:
    """Yield the path of the file that keeps a follower from deleting the export `directory`."""
    import fcntl

    work_directory = directory.parent / WORK_DIRECTORY_NAME
    with (work_directory / "export-lock").open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield work_directory / f"{directory.name}.exported"


def protect_from_follower(directory: Path) -> None:
    """A follower that has created `directory`, or is about to, keeps it until its withdrawal."""
    if os.name == "posix" and (directory.parent / WORK_DIRECTORY_NAME).is_dir():
        with lock_export_marker(directory) as marker:
            replace_file(marker, b"")


def _sync_file(path: Path) -> None:
    with path.open("r+b") as file:
        os.fsync(file.fileno())
