"""A site's durable record of the privacy that it has spent. This module does not import torch."""

import contextlib
import functools
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import StorageError
from parallax_walk.notes.corpus import Split
from parallax_walk.training.privacy.accountant import RenyiFilter, create_filter
from parallax_walk.training.privacy.plan import create_budget_error, plan_runs

BUDGET_FORMAT_VERSION = 1

_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS charges (
    split TEXT, noise_multiplier REAL, sample_rate REAL, release_count INTEGER NOT NULL,
    PRIMARY KEY (split, noise_multiplier, sample_rate)
);
CREATE TABLE IF NOT EXISTS progress AS SELECT 0 AS data_position;
PRAGMA user_version = {BUDGET_FORMAT_VERSION};
COMMIT;
"""


class Mechanism(NamedTuple):
    """A subsampled Gaussian mechanism. The splits share no unit, so each has its own budget."""

    split: Split
    noise_multiplier: float
    sample_rate: float


class PrivacyBudget:
    """Charges are never refunded. A file that cannot be read or written stops training.

    The file lists mechanisms rather than costs, so it serves any later (epsilon, delta). Several
    threads and processes may use it at once.
    """

    def __init__(self, path: Path) -> None:
        self.path = path

    def get_spent_cost(self, split: Split, settings: PrivacySettings) -> float:
        """Return the total cost of `split`, in the unit of `RenyiFilter.limit`."""
        with self._open_transaction() as connection:
            return _sum_costs(connection, split, create_filter(settings.epsilon, settings.delta))

    def charge_release(
        self, mechanism: Mechanism, settings: PrivacySettings, end_position: int | None = None
    ) -> float:
        """Record a release durably and return the split's total cost, or raise PrivacyBudgetError.

        `end_position` is the site's data position once this release is committed.
        """
        accountant = create_filter(settings.epsilon, settings.delta)
        with self._open_transaction() as connection:
            _add_charge(connection, mechanism, 1)
            spent = _sum_costs(connection, mechanism.split, accountant)
            if not spent <= accountant.limit:
                raise create_budget_error(accountant)
            if end_position is not None:
                # A site with a restored state directory can start a visit at an old position.
                query = "UPDATE progress SET data_position = max(data_position, ?)"
                connection.execute(query, (end_position,))
        return spent

    def charge_unrecorded_steps(
        self, settings: TrainingSettings, unit_count: int, data_position: int
    ) -> None:
        """Charge every committed step that this file does not know of, as `settings` plan it.

        The token's `data_position` is ahead of the file if the file was lost or restored. Nothing
        counts the lost releases of the held-out split, so its whole budget is charged.
        """
        accountant = create_filter(settings.privacy.epsilon, settings.privacy.delta)
        with self._open_transaction() as connection:
            [position] = connection.execute("SELECT data_position FROM progress").fetchone()
            if data_position <= position:
                return
            connection.execute("UPDATE progress SET data_position = ?", (data_position,))
            held_out_noise = accountant.find_noise_multiplier(1.0, accountant.limit)
            if _sum_costs(connection, "held_out", accountant) < accountant.limit:
                _add_charge(connection, Mechanism("held_out", held_out_noise, 1.0), 1)
            spent = _sum_costs(connection, "training", accountant)
            for plan, run_length in plan_runs(settings, unit_count, spent):
                count = min(run_length, data_position - position)
                mechanism = Mechanism("training", plan.noise_multiplier, plan.sample_rate)
                _add_charge(connection, mechanism, count)
                if (position := position + count) == data_position:
                    break

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            if not self.path.exists():
                self.path.touch(mode=0o600)
            with contextlib.closing(sqlite3.connect(self.path, isolation_level=None)) as database:
                # EXTRA also syncs the directory, which makes the commit survive a power loss.
                database.execute("PRAGMA synchronous = EXTRA")
                [format_version] = database.execute("PRAGMA user_version").fetchone()
                if format_version == 0:
                    database.executescript(_SCHEMA)
                elif format_version != BUDGET_FORMAT_VERSION:
                    raise sqlite3.DatabaseError(f"unknown format version {format_version}")
                with database:
                    database.execute("BEGIN IMMEDIATE")
                    yield database
        except (sqlite3.Error, OSError) as error:
            raise StorageError(
                f"cannot use notes.privacy_budget_file {self.path}: {error}"
            ) from None


_compute_cost = functools.lru_cache(maxsize=1 << 14)(RenyiFilter.compute_cost)


def _sum_costs(connection: sqlite3.Connection, split: Split, accountant: RenyiFilter) -> float:
    query = "SELECT sample_rate, noise_multiplier, release_count FROM charges WHERE split = ?"
    rows = connection.execute(query, (split,))
    return sum((count * _compute_cost(accountant, rate, noise) for rate, noise, count in rows), 0.0)


def _add_charge(connection: sqlite3.Connection, mechanism: Mechanism, count: int) -> None:
    connection.execute(
        "INSERT INTO charges VALUES (?, ?, ?, ?) ON CONFLICT (split, noise_multiplier, sample_rate)"
        " DO UPDATE SET release_count = release_count + excluded.release_count",
        (*mechanism, count),
    )
