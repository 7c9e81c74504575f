"""The node's budget code on simulated disks, and the check of what each site truly released."""

import contextlib
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.node.budget_backup import BudgetBackup
from parallax_walk.notes.corpus import SPLITS, Split
from parallax_walk.protocol.records import Record
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.host import SimulatedHost
from parallax_walk.training.privacy.accountant import create_filter, round_significant
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.history import (
    BoundKey,
    Declaration,
    DeclarationState,
    History,
    Mechanism,
    compute_release_cost,
)
from parallax_walk.training.privacy.history_files import HistoryFiles

# The operator looks at a site's status at this interval.
DECLARATION_INTERVAL_S = 5.0
SHARE_TOLERANCE = 1e-6


def create_mechanism(split: Split, settings: PrivacySettings, max_cost: float) -> Mechanism:
    noise = math.sqrt(create_filter(settings.epsilon, settings.delta).order / (2 * max_cost))
    return Mechanism(split, round_significant(noise, 2, math.ceil), 1.0)


class SimulatedFiles(HistoryFiles):
    """The budget file shares the fate of the disk. Its writes are durable at once."""

    def __init__(self, disk: SimulatedDisk) -> None:
        self._disk = disk

    def get_revisions(self) -> list[tuple[int, int, int] | None]:
        return [(0, hash(self._disk.budget_file), 0)]

    def read_history(self) -> History:
        data = self._disk.budget_file
        return msgspec.msgpack.decode(data, type=History) if data else History()

    @contextlib.contextmanager
    def edit_history(self, writes_unchanged: bool = False) -> Iterator[History]:
        yield (history := self.read_history())
        self._disk.budget_file = self._disk.counter.budget_file = msgspec.msgpack.encode(history)


class SimulatedBudget(PrivacyBudget):
    def __init__(self, disk: SimulatedDisk) -> None:
        super().__init__(Path("privacy-budget.sqlite"))
        self.files, self._disk = SimulatedFiles(disk), disk

    def has_runtime_copy(self) -> bool:
        """A real node would merge a newer copy. This one then relies on its reservation."""
        return self._disk.counter.budget_file == self._disk.budget_file

    def check_declaration(
        self, history: History, settings: PrivacySettings, is_restored: bool
    ) -> None:
        """The simulated operator writes no marker file."""


class SimulatedBudgets:
    def __init__(self, is_conflict_exempt: Callable[[list[Record]], bool]) -> None:
        self._is_conflict_exempt = is_conflict_exempt
        # Every result that left each site's trainer or evaluator. No restore changes this.
        self.releases: dict[int, Counter[Mechanism]] = defaultdict(Counter)
        # The witnessed records that allowed them.
        self._release_records: dict[int, set[Record]] = defaultdict(set)
        self.declaration_count = self.exemption_count = 0

    def open_budget(self, host: SimulatedHost) -> tuple[PrivacyBudget, BudgetBackup]:
        """Call this before the engine of `host` starts."""
        budget = SimulatedBudget(host.store)
        host.call_later(DECLARATION_INTERVAL_S, lambda: self._poll_status(host, False))
        return budget, BudgetBackup(budget, host.engine, host.run_compute)

    def compute_true_cost(self, site: int, split: Split, order: int) -> float:
        return math.fsum(
            count * compute_release_cost(mechanism, order)
            for mechanism, count in self.releases[site].items()
            if mechanism.split == split
        )

    def record_release(
        self, host: SimulatedHost, mechanism: Mechanism, settings: PrivacySettings
    ) -> None:
        """Raise ViolationError if the files show less than the site has truly released.

        As for a saved update, the documented number of unnoticed rollbacks is exempt.
        """
        records = self._release_records[host.site]
        records.add(host.engine.replica.witnessed.anchor)
        self.releases[host.site][mechanism] += 1
        accountant, recorded = host.budget.files.read_history().select_filter(
            mechanism.split, create_filter(settings.epsilon, settings.delta)
        )
        cost = self.compute_true_cost(host.site, mechanism.split, accountant.order)
        if cost <= min(recorded, accountant.limit) + SHARE_TOLERANCE * accountant.limit:
            return
        if any(self._is_conflict_exempt([item]) for item in records):
            self.exemption_count += 1
            del self.releases[host.site], self._release_records[host.site]
        else:
            raise ViolationError(
                f"site {host.site} has released a {mechanism.split} cost of {cost:.6f}; its files "
                f"show {recorded:.6f}, and the limit is {accountant.limit:.6f}",
            )

    def _poll_status(self, host: SimulatedHost, was_unknown: bool) -> None:
        """Declare the true spending if the status has asked for that twice in a row."""
        backup, anchor = host.budget_backup, host.engine.replica.anchor
        is_unknown = not backup.is_verified and bool(host.budget.files.read_history().unknown_cause)
        host.call_later(DECLARATION_INTERVAL_S, lambda: self._poll_status(host, is_unknown))
        if not (is_unknown and was_unknown):
            return
        if not anchor.step_offset:
            raise ViolationError(f"site {host.site} must declare without a lossy recovery")
        settings = backup.manifest.training.privacy
        order = create_filter(settings.epsilon, settings.delta).order
        self.declaration_count += 1
        with host.budget.files.edit_history() as history:
            run_id = history.start_run(host.get_unix_time())
            bounds = tuple(
                (BoundKey(run_id, split, order), self.compute_true_cost(host.site, split, order))
                for split in SPLITS
            )
            history.declaration = Declaration(run_id, DeclarationState.NEW, bounds=bounds)
