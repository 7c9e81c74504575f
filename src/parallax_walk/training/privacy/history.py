"""What a site has released, as stored in its budget file and in the copies of that file."""

import contextlib
import functools
import math
import sqlite3
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from parallax_walk.errors import StorageError
from parallax_walk.notes.corpus import Split
from parallax_walk.storage.files import write_file
from parallax_walk.training.privacy.accountant import RenyiFilter

BUDGET_FORMAT_VERSION = 2
# Format 1 lacks the last two tables, and is migrated by creating them.
_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS charges (
    split TEXT, noise_multiplier REAL, sample_rate REAL, release_count INTEGER NOT NULL,
    PRIMARY KEY (split, noise_multiplier, sample_rate)
);
CREATE TABLE IF NOT EXISTS progress AS SELECT 0 AS data_position;
CREATE TABLE IF NOT EXISTS declarations (
    split TEXT, renyi_order INTEGER, cost REAL NOT NULL, PRIMARY KEY (split, renyi_order)
);
CREATE TABLE IF NOT EXISTS counters (name TEXT PRIMARY KEY, value INTEGER NOT NULL);
PRAGMA user_version = {BUDGET_FORMAT_VERSION};
COMMIT;
"""
_LOCK_TIMEOUT_S = 5.0

_compute_cost = functools.lru_cache(maxsize=1 << 14)(RenyiFilter.compute_cost)


class Mechanism(NamedTuple):
    """A subsampled Gaussian mechanism. The splits share no unit, so each has its own budget."""

    split: Split
    noise_multiplier: float
    sample_rate: float


class History(msgspec.Struct):
    """Every value only grows, so the greatest one in any copy is the newest."""

    # The number of releases. Mechanisms, unlike costs, serve any later (epsilon, delta).
    charges: dict[Mechanism, int] = {}
    # The cost of lost releases, from other sites or an operator, by split and Renyi order.
    declarations: dict[tuple[Split, int], float] = {}
    # The data position after the last recorded step, and the highest one seen in the token.
    data_position: int = 0
    token_position: int = 0
    # While the first is greater, an operator's declaration accounts for the token's uncharged
    # steps. The next charged step makes the two equal.
    waiver_count: int = 0
    expired_waiver_count: int = 0

    @property
    def has_waiver(self) -> bool:
        return self.waiver_count > self.expired_waiver_count

    @property
    def missing_step_count(self) -> int:
        return 0 if self.has_waiver else max(0, self.token_position - self.data_position)

    def compute_cost(self, split: Split, accountant: RenyiFilter) -> float:
        """A declared cost bounds the divergence at lower orders, and not at higher ones."""
        costs = [
            count * _compute_cost(accountant, rate, noise)
            for (charged_split, noise, rate), count in self.charges.items()
            if charged_split == split
        ] + [
            cost if accountant.order <= order else accountant.limit
            for (declared_split, order), cost in self.declarations.items()
            if declared_split == split
        ]
        return math.fsum(costs)

    def declare_cost(self, split: Split, order: int, cost: float) -> None:
        self.declarations[split, order] = self.declarations.get((split, order), 0.0) + cost

    def merge_copy(self, other: "History") -> None:
        for name, value in msgspec.structs.asdict(other).items():
            own = getattr(self, name)
            if isinstance(own, dict):
                own.update({key: item for key, item in value.items() if item > own.get(key, 0)})
            else:
                setattr(self, name, max(own, value))


class HistoryFiles:
    """Several threads and processes may use the files at once. SQLite's lock covers the copies."""

    def __init__(self, path: Path, copy_paths: Sequence[Path]) -> None:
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
                        history = _read_database(database)
            except sqlite3.OperationalError as error:
                # A writer stores the copies before it locks readers out.
                if error.sqlite_errorcode != sqlite3.SQLITE_BUSY or not self._copy_paths:
                    raise
            for path in self._copy_paths:
                history.merge_copy(_read_copy(path))
        return history

    @contextlib.contextmanager
    def edit_history(self) -> Iterator[History]:
        """Yield the newest history, and store it durably in every file unless the block raises."""
        with self._translate_errors():
            if not self._path.exists():
                self._path.touch(mode=0o600)
            with contextlib.closing(self._connect(_LOCK_TIMEOUT_S)) as database:
                # EXTRA also syncs the directory, which makes the commit survive a power loss.
                database.execute("PRAGMA synchronous = EXTRA")
                if _read_format_version(database) < BUDGET_FORMAT_VERSION:
                    database.executescript(_SCHEMA)
                with database:
                    database.execute("BEGIN IMMEDIATE")
                    stored, history = _read_database(database), History()
                    copies = {path: _read_copy(path) for path in self._copy_paths}
                    for copy in (stored, *copies.values()):
                        history.merge_copy(copy)
                    yield history
                    for path, copy in copies.items():
                        if copy != history:
                            # A missing directory, such as an unmounted share, is not created.
                            path.parent.stat()
                            write_file(path, msgspec.msgpack.encode(history), mode=0o600)
                    if stored != history:
                        _write_database(database, stored, history)

    def _connect(self, timeout_s: float) -> sqlite3.Connection:
        return sqlite3.connect(self._path, timeout_s, isolation_level=None)

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, OSError) as error:
            raise StorageError(
                f"cannot use notes.privacy_budget_file {self._path} or its copies: {error}"
            ) from None


def _get_revision(path: Path) -> tuple[int, int, int] | None:
    try:
        status = path.stat()
    except OSError:
        return None
    return status.st_ino, status.st_ctime_ns, status.st_size


def _read_copy(path: Path) -> History:
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=History)
    except (FileNotFoundError, msgspec.DecodeError):
        return History()


def _read_format_version(database: sqlite3.Connection) -> int:
    [format_version] = database.execute("PRAGMA user_version").fetchone()
    if format_version > BUDGET_FORMAT_VERSION:
        raise sqlite3.DatabaseError(f"unknown format version {format_version}")
    return format_version


def _read_database(database: sqlite3.Connection) -> History:
    format_version = _read_format_version(database)

    def select_rows(table: str, first_format_version: int) -> list[Any]:
        has_table = format_version >= first_format_version
        return database.execute(f"SELECT * FROM {table}").fetchall() if has_table else []

    return History(
        {Mechanism(*key): count for *key, count in select_rows("charges", 1)},
        {(split, order): cost for split, order, cost in select_rows("declarations", 2)},
        max((position for [position] in select_rows("progress", 1)), default=0),
        **dict(select_rows("counters", 2)),
    )


def _write_database(database: sqlite3.Connection, stored: History, history: History) -> None:
    counters = msgspec.structs.asdict(history)
    database.execute("UPDATE progress SET data_position = ?", (counters.pop("data_position"),))
    for table, placeholders in (("charges", "?, ?, ?, ?"), ("declarations", "?, ?, ?")):
        changes = counters.pop(table).items() - getattr(stored, table).items()
        rows = [(*key, value) for key, value in changes]
        database.executemany(f"REPLACE INTO {table} VALUES ({placeholders})", rows)
    database.executemany("REPLACE INTO counters VALUES (?, ?)", counters.items())
