"""What a reader has seen, shared by its processes and kept across runs."""

import json
import sqlite3
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path
from typing import Any

from parallax_walk.errors import StorageError

LOCK_TIMEOUT_S = 60.0
SCHEMA = """
CREATE TABLE IF NOT EXISTS steps (genesis_hash TEXT PRIMARY KEY, step INTEGER NOT NULL);
-- `version` is a step or a weights hash. `message` is that of a site's 410 response.
CREATE TABLE IF NOT EXISTS withdrawals (
    genesis_hash TEXT, version, message TEXT, PRIMARY KEY (genesis_hash, version)
) WITHOUT ROWID;
"""


class StepStore:
    """The highest step and the withdrawals of one consortium. SQLite locks and syncs the file."""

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

    def read_withdrawals(self) -> dict[int | str, str]:
        """Return the withdrawn steps and weights hashes. A message is empty if no site sent one."""
        statement = "SELECT version, message FROM withdrawals WHERE genesis_hash = ?"
        return dict(self._execute_statement(statement))

    def record_withdrawals(self, versions: Iterable[int | str], message: str = "") -> None:
        """Durably add steps and weights hashes. Nothing removes them."""
        if not (versions := set(versions)):
            return
        stored = self.read_withdrawals()
        if new_versions := [v for v in versions if v not in stored or (message and not stored[v])]:
            self._execute_statement(
                "INSERT INTO withdrawals SELECT ?, value, ? FROM json_each(?) WHERE true "
                "ON CONFLICT (genesis_hash, version) "
                "DO UPDATE SET message = max(message, excluded.message)",
                message,
                json.dumps(new_versions),
            )

    def _execute_statement(self, statement: str, *parameters: int | str) -> list[Any]:
        try:
            self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            with closing(sqlite3.connect(self._path, LOCK_TIMEOUT_S, isolation_level=None)) as db:
                db.executescript(SCHEMA)
                return db.execute(statement, (self._genesis_hash, *parameters)).fetchall()
        except (OSError, sqlite3.Error) as error:
            raise StorageError(
                f"cannot use {self._path}, which stores the highest step seen: {error}; "
                "set XDG_STATE_HOME, or state_directory in Python, to a writable directory"
            ) from None
