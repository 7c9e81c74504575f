"""Copies a running node's state directory, as a backup tool would, and imitates a disk image."""

import os
import shutil
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

from parallax_walk.storage.last_run import LAST_RUN_PREFIX
from parallax_walk.storage.marker_files import COUNT_MARKER_PREFIX, MARKER_NAME
from parallax_walk.storage.state_directory import (
    BLOB_DIRECTORY_NAME,
    DATABASE_NAME,
    WRITE_COUNT_NAME,
)


def create_snapshot(state_directory: Path, snapshot_directory: Path) -> None:
    """Copy the database, and hard link the immutable weight files.

    Linking before and after the copy captures files that the node deletes or adds meanwhile.
    """
    (snapshot_directory / BLOB_DIRECTORY_NAME).mkdir(parents=True)
    link_weight_files(state_directory, snapshot_directory)
    database_path = state_directory.resolve() / DATABASE_NAME
    if database_path.exists():
        with (
            closing(sqlite3.connect(f"{database_path.as_uri()}?mode=ro", uri=True)) as source,
            closing(sqlite3.connect(snapshot_directory / DATABASE_NAME)) as destination,
        ):
            destination.execute("PRAGMA synchronous = OFF")
            source.backup(destination)
    link_weight_files(state_directory, snapshot_directory)


def link_weight_files(state_directory: Path, snapshot_directory: Path) -> None:
    with suppress(FileNotFoundError):
        for name in os.listdir(state_directory / BLOB_DIRECTORY_NAME):
            with suppress(FileNotFoundError, FileExistsError):
                relative_path = Path(BLOB_DIRECTORY_NAME, name)
                os.link(state_directory / relative_path, snapshot_directory / relative_path)


def restore_image(state_directory: Path, image_directory: Path) -> None:
    """Put back a copy of `state_directory` under the inodes that identify it, as an image does."""
    # An image of the machine has no trace of a later run.
    for path in state_directory.parent.glob(f"{LAST_RUN_PREFIX}*"):
        path.unlink()
    (marker_path,) = state_directory.glob(f"{COUNT_MARKER_PREFIX}*")
    (image_marker_path,) = image_directory.glob(f"{COUNT_MARKER_PREFIX}*")
    marker_path.rename(state_directory / image_marker_path.name)
    for path in state_directory.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        elif path.name not in (MARKER_NAME, image_marker_path.name, WRITE_COUNT_NAME):
            path.unlink()
    ignore = shutil.ignore_patterns(f"{MARKER_NAME}*")
    shutil.copytree(image_directory, state_directory, ignore=ignore, dirs_exist_ok=True)
