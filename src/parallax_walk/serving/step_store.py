"""The highest step that a reader has seen, shared by its processes and kept across runs."""

import sqlite3
from contextlib import closing
from pathlib import Path

from parallax_walk.errors import StorageError

LOCK_TIMEOUT_S = 60.0
SCHEMA = "CREATE TABLE IF NOT EXISTS steps (genesis_hash TEXT PRIMARY KEY, step INTEGER NOT NULL)"


class StepStore:
    """The row of one consortium in `min-step.db`. SQLite provides the locking and the fsync."""

    def __init__(self, state_directory: Path, genesis_hash: str) -> None:
        self._path = state_directory / "min-step.db"
        self._genesis_hash = genesis_hash

    def read_step(self) -> int:
        rows = self._execute_statement("SELECT step FROM steps WHERE genesis_hash = ?")
        return rows[0][0] if rows else 0

    def record_step(self, step: int) -> int:
        """Durably raise the stored step to at least `step`, and return the stored step."""
        stored_step = self.read_step()
        if step <= stored_step:
            return stored_step
        self._execute_statement(
            "INSERT INTO steps VALUES (?, ?) "
            "ON CONFLICT (genesis_hash) DO UPDATE SET step = max(step, excluded.step)",
            step,
        )
        return self.read_step()

    def _execute_statement(self, statement: str, *parameters: int) -> list[tuple[int]]:
        try:
            self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            with closing(sqlite3.connect(self._path, LOCK_TIMEOUT_S, isolation_level=None)) as db:
                db.execute(SCHEMA)
                return db.execute(statement, (self._genesis_hash, *parameters)).fetchall()
        except (OSError, sqlite3.Error) as error:
            raise StorageError(
                f"cannot use {self._path}, which stores the highest step seen: {error}; "
                "set XDG_STATE_HOME, or state_directory in Python, to a writable directory"
            ) from None
