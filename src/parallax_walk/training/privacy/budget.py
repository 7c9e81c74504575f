"""A site's durable record of the privacy that it has spent, accounted with Renyi DP."""

import contextlib
import functools
import sqlite3
import warnings
from collections.abc import Iterator
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np
from opacus.accountants import RDPAccountant
from opacus.accountants.analysis import rdp

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import PrivacyBudgetError, StorageError

BUDGET_FORMAT_VERSION = 1
_ORDERS = RDPAccountant.DEFAULT_ALPHAS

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
    """A subsampled Gaussian mechanism. The splits share no note, so each has its own budget."""

    split: Literal["training", "held_out"]
    noise_multiplier: float
    sample_rate: float


@functools.cache
def compute_release_rdp(mechanism: Mechanism) -> np.ndarray:
    return rdp.compute_rdp(
        q=mechanism.sample_rate,
        noise_multiplier=mechanism.noise_multiplier,
        steps=1,
        orders=_ORDERS,
    )


def compute_epsilon(charges: list[tuple[Mechanism, int]], delta: float) -> float:
    """Return the epsilon of `charges`, which pair each mechanism with its release count."""
    if not any(count for _, count in charges):
        return 0.0
    total = sum(count * compute_release_rdp(mechanism) for mechanism, count in charges)
    # Opacus warns if the best order is the first or the last. The bound is valid all the same.
    with warnings.catch_warnings(action="ignore", category=UserWarning):
        return float(rdp.get_privacy_spent(orders=_ORDERS, rdp=total, delta=delta)[0])


class PrivacyBudget:
    """Charges are never refunded. A file that cannot be read or written stops training."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def get_epsilon(self, split: str, delta: float) -> float:
        with self._open_transaction() as connection:
            return compute_epsilon(_read_charges(connection, split), delta)

    def count_affordable_releases(
        self, mechanism: Mechanism, settings: PrivacySettings, max_count: int
    ) -> int:
        with self._open_transaction() as connection:
            charges = _read_charges(connection, mechanism.split)
        for count in range(max_count, 0, -1):
            if compute_epsilon([*charges, (mechanism, count)], settings.delta) <= settings.epsilon:
                return count
        return 0

    def charge_releases(
        self,
        mechanism: Mechanism,
        settings: PrivacySettings,
        count: int,
        end_position: int | None = None,
    ) -> None:
        """Record `count` releases durably, or raise PrivacyBudgetError and record nothing.

        `end_position` is the site's data position once these releases are committed.
        """
        with self._open_transaction() as connection:
            _add_charge(connection, mechanism, count)
            epsilon = compute_epsilon(_read_charges(connection, mechanism.split), settings.delta)
            if not epsilon <= settings.epsilon:
                raise create_budget_error(settings)
            if end_position is not None:
                connection.execute("UPDATE progress SET data_position = ?", (end_position,))

    def charge_unrecorded_steps(self, mechanisms: list[Mechanism], data_position: int) -> None:
        """Charge each mechanism once for every committed step that this file does not know of.

        The token's `data_position` is ahead of the file if the file was lost or restored.
        """
        with self._open_transaction() as connection:
            [recorded] = connection.execute("SELECT data_position FROM progress").fetchone()
            if data_position > recorded:
                for mechanism in mechanisms:
                    _add_charge(connection, mechanism, data_position - recorded)
                connection.execute("UPDATE progress SET data_position = ?", (data_position,))

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            if not self._path.exists():
                self._path.touch(mode=0o600)
            with contextlib.closing(sqlite3.connect(self._path, isolation_level=None)) as database:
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
                f"cannot use notes.privacy_budget_file {self._path}: {error}"
            ) from None


def create_budget_error(settings: PrivacySettings) -> PrivacyBudgetError:
    return PrivacyBudgetError(
        "the privacy budget is spent: another step would exceed "
        f"training.privacy.epsilon = {settings.epsilon}"
    )


def _read_charges(connection: sqlite3.Connection, split: str) -> list[tuple[Mechanism, int]]:
    rows = connection.execute("SELECT * FROM charges WHERE split = ?", (split,))
    return [(Mechanism(*row[:3]), row[3]) for row in rows]


def _add_charge(connection: sqlite3.Connection, mechanism: Mechanism, count: int) -> None:
    connection.execute(
        "INSERT INTO charges VALUES (?, ?, ?, ?) ON CONFLICT (split, noise_multiplier, sample_rate)"
        " DO UPDATE SET release_count = release_count + excluded.release_count",
        (*mechanism, count),
    )
