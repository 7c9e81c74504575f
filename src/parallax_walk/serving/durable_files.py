"""Durable renames, which also work on an analyst's Windows machine or network share."""

import errno
import filecmp
import os
from pathlib import Path

from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.wire import CARD_FILE_NAME, PROVENANCE_FILE_NAME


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
    compared_names = set(existing_names) - {CARD_FILE_NAME, PROVENANCE_FILE_NAME}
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


def _sync_file(path: Path) -> None:
    with path.open("r+b") as file:
        os.fsync(file.fileno())
