"""Durable renames, which also work on an analyst's Windows machine or network share."""

import errno
import filecmp
import os
from pathlib import Path

from parallax_walk.errors import ConfigurationError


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


def move_new_directory(source: Path, destination: Path) -> Path:
    """Rename `source` durably. An existing `destination` is kept, and must hold the same files."""
    if not destination.exists():
        for path in source.iterdir():
            with path.open("r+b") as file:
                os.fsync(file.fileno())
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
    names = [path.name for path in source.iterdir()]
    _, different, missing = filecmp.cmpfiles(source, destination, names, shallow=False)
    if different or missing:
        raise ConfigurationError(
            f"{destination} exists and differs in {', '.join(sorted(different + missing))}; "
            "remove it or choose another output directory"
        )
    return destination
