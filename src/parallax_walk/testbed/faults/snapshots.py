"""Copies a running node's state directory, as a backup tool would."""

import os
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

from parallax_walk.storage.state_directory import BLOB_DIRECTORY_NAME, DATABASE_NAME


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
