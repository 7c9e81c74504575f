"""A store together with its site's list of withdrawals, for the node and for the commands."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

from parallax_walk.errors import ConfigurationError, StorageError
from parallax_walk.notes.early_results import signal_nodes, wait_for_early_results
from parallax_walk.notes.merge.evidence import add_listed_pairs
from parallax_walk.notes.merge.patients import Patients
from parallax_walk.notes.merge.splits import publish_notes
from parallax_walk.notes.migrations.entries import apply_earlier_entries
from parallax_walk.notes.migrations.formats import open_tables
from parallax_walk.notes.store import NoteStore, read_file_state
from parallax_walk.notes.store.database import NOTES_FORMAT_VERSION
from parallax_walk.notes.store.sources import Source, read_sources
from parallax_walk.notes.store.tables import NoteTables
from parallax_walk.notes.store.writer import StoreWriter
from parallax_walk.notes.withdrawals import relocation, removal_times, restores, site_list
from parallax_walk.notes.withdrawals.entries import Withdrawals
from parallax_walk.notes.withdrawals.site_files import find_local_lists

# A visit that must apply the list fails after this time, instead of waiting for a long import.
NODE_LOCK_TIMEOUT_S = 5.0


class SiteNoteStore(NoteStore):
    """A snapshot has no note that the list at `list_path` withdraws."""

    def __init__(self, directory: Path, list_path: Path) -> None:
        super().__init__(directory)
        self._list_path = list_path
        self._synchronized_state: object = None

    def _prepare_snapshot(self) -> None:
        path = self._list_path
        other_paths = [*find_local_lists(self.directory), *restores.find_copies(self, path)]
        paths = (path, removal_times.get_reported_path(path), *other_paths)
        state = (self.read_revision(), *map(read_file_state, paths))
        if state != self._synchronized_state:
            if restores.is_restore_unconfirmed(self, path):
                raise ConfigurationError(restores.RESTORE_MESSAGE)
            site_list.merge_lists(other_paths, path, self)
            is_new_directory = relocation.merge_previous_lists(self, path)
            self._exchange_entries()
            if removal_times.is_removal_lost(self, path):
                raise ConfigurationError(restores.RESTORE_MESSAGE)
            # A command in another container cannot reach this user's copy.
            with contextlib.suppress(StorageError):
                restores.update_copies(self, path)
            relocation.unregister_local_lists(self)
            if not relocation.is_adopted(self.directory, path):
                relocation.check_registered_lists(self, path)
            if is_new_directory:
                relocation.adopt_directory(self, path)
            relocation.record_list_path(self.directory, path)
            self._synchronized_state = state
        self._checkpoint_remaining_log()

    def _exchange_entries(self) -> None:
        """Erasing waits for visits, so it is left to `data erase`."""
        if self.read_format_version() > 2:
            site_list.update_list(self, self._list_path)
        if site_list.is_synchronized(self, self._list_path):
            return
        with contextlib.closing(StoreWriter(self.directory, NODE_LOCK_TIMEOUT_S)) as writer:
            with writer.open_transaction():
                publish_notes(_apply_lists(open_tables(writer), self._list_path))
                writer.create_marker()
            site_list.update_list(writer, self._list_path)


@contextlib.contextmanager
def open_command(
    writer: StoreWriter,
    list_path: Path,
    previous_directory: Path | None = None,
    confirms_restore: bool = False,
) -> Iterator[Patients]:
    """Run a transaction, which must call `publish_notes`. `complete_command` must follow."""
    with writer.open_transaction():
        yield _apply_lists(open_tables(writer, previous_directory), list_path)
        if confirms_restore or not restores.is_restore_unconfirmed(writer, list_path):
            restores.record_key_times(writer, list_path)
        else:
            restores.record_restore(writer)
        writer.record_command()


def complete_command(writer: StoreWriter, list_path: Path, is_removal: bool = False) -> str | None:
    """Update the lists and erase deleted text. Return what is still incomplete, if anything.

    `is_removal` is whether the command names something to remove, whether or not that is stored.
    """
    errors, commit_time = [], time.time()
    try:
        site_list.update_list(writer, list_path)
        relocation.forward_local_lists(writer)
        restores.update_copies(writer, list_path)
    except StorageError as error:
        errors.append(f"{error}; repeat the command with --config naming the site's node.toml")
    try:
        if is_removal or removal_times.has_unsignaled_removal(writer, list_path):
            time_ms = removal_times.read_newest_time_ms(writer)
            signal_nodes(writer.directory, list_path, is_removal=True, time_ms=time_ms)
        has_erasure = writer.read_setting("deleted_count") != writer.read_setting("erased_count")
        if has_erasure:
            signal_nodes(writer.directory, list_path, is_removal=False)
        writer.erase_deleted_notes()
        writer.checkpoint_database()
        if has_erasure:
            wait_for_early_results(writer.directory, commit_time)
    except StorageError as error:
        errors.append(str(error))
    return "; ".join(errors) or None


def list_sources(directory: Path) -> list[Source]:
    """A store of an earlier format stays as it is, and shows the sources that it will get."""
    with contextlib.closing(StoreWriter(directory)) as writer:
        if (format_version := writer.read_format_version()) == NOTES_FORMAT_VERSION:
            return list(read_sources(writer).values())
        if format_version < 2:
            return []
        with writer.open_transaction():
            sources = read_sources(open_tables(writer).writer)
            writer.execute("ROLLBACK")
        writer.discard_log()
        return list(sources.values())


def _apply_lists(tables: NoteTables, list_path: Path) -> Patients:
    """Copy the newer entries of the site's lists into the store, and delete what they withdraw."""
    writer, withdrawals = tables.writer, Withdrawals(tables)
    paths = {list_path, *find_local_lists(writer.directory)}
    entries = [
        entry
        for path in (*sorted(paths), *restores.find_copies(writer, list_path))
        for entry in site_list.update_store(writer, tables.key, path)
    ]
    # One list may have undone the entry of another.
    entries = list(filter(withdrawals.is_withdrawn, entries))
    apply_earlier_entries(withdrawals, entries)
    patients = Patients(withdrawals)
    add_listed_pairs(patients, entries)
    patients.erase_withdrawn_patients()
    for entry in entries:
        withdrawals.apply_entry(*entry)
    return patients
