"""Stores a site's budget history in its budget file and in the copies of that file."""

import contextlib
import sqlite3
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from parallax_walk.errors import CorruptDataError, StorageError
from parallax_walk.migrations.budget_files import decode_old_copy, read_old_database
from parallax_walk.protocol.records import compute_hash
from parallax_walk.storage.files import write_file
from parallax_walk.training.privacy.copy_owners import check_copy_owner
from parallax_walk.training.privacy.history import History

BUDGET_FORMAT_VERSION = 4
_MIGRATION_STATEMENTS = (
    *(
        f"DROP TABLE IF EXISTS {name}"
        for name in ("charges", "declarations", "progress", "counters", "history")
    ),
    "CREATE TABLE charges (split TEXT, noise_multiplier REAL, sample_rate REAL, "
    "release_count INTEGER, run_id INTEGER)",
    # `History.bounds`.
    "CREATE TABLE declarations (split TEXT, renyi_order INTEGER, cost REAL, run_id INTEGER)",
    # One row: the other fields of the history, and the checksum of all of it.
    "CREATE TABLE history (fields BLOB, checksum BLOB)",
    f"PRAGMA user_version = {BUDGET_FORMAT_VERSION}",
)
# A copy is this prefix, a checksum and the history.
_COPY_PREFIX, _CHECKSUM_SIZE = b"parallax-budget-4\n", 8
# The holder of the lock makes about ten calls of fsync, each of which can take seconds.
_LOCK_TIMEOUT_S = 30.0
_DECODE_ERRORS = (CorruptDataError, msgspec.MsgspecError, LookupError, TypeError, ValueError)


class HistoryFiles:
    """Several threads and processes may use the files at once. SQLite's lock covers the copies.

    A corrupt budget file is an error, and a corrupt copy counts as missing. With `has_patients`,
    the costs in a file that has only those of synthetic notes are ignored. `copy_owners` has
    this enrolment's id for each copy whose path another node could name too.
    """

    def __init__(
        self,
        path: Path,
        copy_paths: Sequence[Path],
        has_patients: bool = False,
        copy_owners: Mapping[Path, str] | None = None,
    ) -> None:
        self._copy_owners = copy_owners or {}
        self._has_patients = has_patients
        self._path = path
        self._copy_paths = copy_paths

    def get_revisions(self) -> list[tuple[int, int, int] | None]:
        """Return a value that changes with any of the files."""
        return [_get_revision(path) for path in (self._path, *self._copy_paths)]

    def read_history(self) -> History:
        """Create no file and wait for no lock."""
        history = History()
        with self._translate_errors():
            try:
                if self._path.exists():
                    with contextlib.closing(self._connect(timeout_s=0)) as database:
                        database.execute("BEGIN")
                        history = self._select_costs(_read_database(database))
            except sqlite3.OperationalError as error:
                # A writer stores the copies before it locks readers out.
                is_busy = getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_BUSY
                if not is_busy or not self._copy_paths:
                    raise
        for copy in self._read_copies(history, may_write=False).values():
            history.merge_copy(copy)
        return history

    @contextlib.contextmanager
    def edit_history(self, writes_unchanged: bool = False) -> Iterator[History]:
        """Yield the newest history, and store it durably in every file unless the block raises.

        `writes_unchanged` also writes the up-to-date files, to test that they are writable.
        """
        with self._translate_errors():
            if not self._path.exists():
                self._path.touch(mode=0o600)
            with contextlib.closing(self._connect(_LOCK_TIMEOUT_S)) as database:
                # EXTRA also syncs the directory, which makes the commit survive a power loss.
                database.execute("PRAGMA synchronous = EXTRA")
                with database:
                    database.execute("BEGIN IMMEDIATE")
                    stored = self._select_costs(_read_database(database))
                    copies = self._read_copies(stored, may_write=True)
                    history = History()
                    for copy in (stored, *copies.values()):
                        history.merge_copy(copy)
                    if history != stored:
                        # A copy that appears late may have the charges that a bound stood for.
                        history.add_bounds({})
                    yield history
                    data = msgspec.msgpack.encode(history)
                    checksum = _compute_checksum(data)
                    for path, copy in copies.items():
                        if writes_unchanged or copy != history:
                            self._write_copy(path, _COPY_PREFIX + checksum + data)
                    if writes_unchanged or stored != history:
                        _write_database(database, history, checksum)

    def _read_copies(self, stored: History, may_write: bool) -> dict[Path, History]:
        copies = {}
        for path in self._copy_paths:
            with self._translate_errors(path):
                copies[path] = self._select_costs(read_copy(path))
        if self._copy_owners:
            own = History()
            for local in (stored, *(copies[path] for path in copies.keys() - self._copy_owners)):
                own.merge_copy(local)
            for path, enrolment_id in self._copy_owners.items():
                with self._translate_errors(path):
                    check_copy_owner(path, copies[path], enrolment_id, own, may_write)
        return copies

    def _select_costs(self, history: History) -> History:
        if self._has_patients:
            history.drop_synthetic_costs()
        return history

    def _write_copy(self, path: Path, data: bytes) -> None:
        with self._translate_errors(path):
            # A missing directory, such as an unmounted share, is not created.
            path.parent.stat()
            write_file(path, data, mode=0o600)

    def _connect(self, timeout_s: float) -> sqlite3.Connection:
        return sqlite3.connect(self._path, timeout_s, isolation_level=None)

    @contextlib.contextmanager
    def _translate_errors(self, copy_path: Path | None = None) -> Iterator[None]:
        try:
            yield
        # SQLite quotes a corrupt schema in its error message, which then may not be UTF-8.
        except (sqlite3.Error, OSError, UnicodeDecodeError) as error:
            cause = f"{copy_path}: {getattr(error, 'strerror', error)}" if copy_path else error
            raise StorageError(
                f"cannot use notes.privacy_budget_file {self._path} or its copies: {cause}"
            ) from None


def read_copy(path: Path) -> History:
    """Return an empty history for a copy that is missing or corrupt."""
    with contextlib.suppress(FileNotFoundError, *_DECODE_ERRORS):
        data = path.read_bytes()
        if not data.startswith(_COPY_PREFIX):
            return decode_old_copy(data)
        data = data.removeprefix(_COPY_PREFIX)
        if data[:_CHECKSUM_SIZE] == _compute_checksum(data[_CHECKSUM_SIZE:]):
            return msgspec.msgpack.decode(data[_CHECKSUM_SIZE:], type=History)
    return History()


def _get_revision(path: Path) -> tuple[int, int, int] | None:
    try:
        status = path.stat()
    except OSError:
        return None
    return status.st_ino, status.st_ctime_ns, status.st_size


def _compute_checksum(data: bytes) -> bytes:
    return compute_hash(data)[:_CHECKSUM_SIZE]


def _read_format_version(database: sqlite3.Connection) -> int:
    [format_version] = database.execute("PRAGMA user_version").fetchone()
    if not 0 <= format_version <= BUDGET_FORMAT_VERSION:
        raise sqlite3.DatabaseError(f"unknown format version {format_version}")
    return format_version


def _read_database(database: sqlite3.Connection) -> History:
    format_version = _read_format_version(database)

    def select_rows(table: str) -> list[Any]:
        return database.execute(f"SELECT * FROM {table} ORDER BY rowid").fetchall()

    try:
        if format_version < BUDGET_FORMAT_VERSION:
            return read_old_database(format_version, select_rows) if format_version else History()
        [(fields, checksum)] = select_rows("history")
        return _decode_rows(select_rows("charges"), select_rows("declarations"), fields, checksum)
    except _DECODE_ERRORS as error:
        raise sqlite3.DatabaseError(
            f"the budget file is corrupt ({error}); move it away, and the node rebuilds it"
        ) from None


def _decode_rows(
    charges: list[Any], declarations: list[Any], fields: bytes, checksum: bytes
) -> History:
    # The checksum covers only the fields that the writer had, so they are decoded without a type.
    values = msgspec.msgpack.decode(fields)
    values["charges"] = {(run_id, tuple(key)): count for *key, count, run_id in charges}
    values["bounds"] = {(run_id, *key): cost for *key, cost, run_id in declarations}
    data = msgspec.msgpack.encode(values)
    if _compute_checksum(data) != checksum:
        raise CorruptDataError("its checksum does not match")
    return msgspec.msgpack.decode(data, type=History)


def _write_database(database: sqlite3.Connection, history: History, checksum: bytes) -> None:
    if _read_format_version(database) < BUDGET_FORMAT_VERSION:
        for statement in _MIGRATION_STATEMENTS:
            database.execute(statement)
    fields = replace(history, charges={}, bounds={})
    tables: dict[str, list[tuple[object, ...]]] = {
        "charges": [(*key, count, run_id) for (run_id, key), count in history.charges.items()],
        "declarations": [
            (split, order, cost, run_id) for (run_id, split, order), cost in history.bounds.items()
        ],
        "history": [(msgspec.msgpack.encode(fields), checksum)],
    }
    for table, rows in tables.items():
        database.execute(f"DELETE FROM {table}")
        if rows:
            placeholders = ", ".join("?" * len(rows[0]))
            database.executemany(f"INSERT INTO {table} VALUES ({placeholders})", rows)
