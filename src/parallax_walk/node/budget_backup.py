"""Keeps a site's budget files and the consortium's copy of its spending equal."""

import contextlib
import logging
from collections.abc import Callable

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.engine.routing.spending_table import SpendingTable
from parallax_walk.errors import ParallaxError, StorageError, WorkerError
from parallax_walk.protocol.spending import Spending
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.lost_costs import describe_spending, restore_costs

logger = logging.getLogger(__name__)

_OUTDATED_FILE_MESSAGE = "the result was charged to an outdated privacy budget file"


class BudgetBackup:
    """`has_started` returns whether this process can have charged a release."""

    def __init__(
        self,
        budget: PrivacyBudget,
        table: SpendingTable,
        boot_id: int,
        has_started: Callable[[], bool],
    ) -> None:
        self._files = budget.files
        self._table = table
        self._boot_id = boot_id
        self.has_started = has_started
        # How often this process has written lost releases to the files.
        self.restore_count = 0
        # What the files are known to contain, or None before they have been compared.
        self._included: Spending | None = None
        self._announced_key: object = None
        # Called after lost releases were written to the files.
        self.on_restore: Callable[[], None] = lambda: None
        table.own_change_listeners.append(self._apply_own_change)
        self._apply_own_change()

    def announce_spending(
        self, settings: PrivacySettings, restore_count: int
    ) -> ParallaxError | None:
        """Call this before a charged result is sent. After an error the result must be dropped.

        `restore_count` is the value from before the charge, whose check ignored any later restore.
        """
        if restore_count != self.restore_count:
            return WorkerError(_OUTDATED_FILE_MESSAGE)
        key = (settings, self._table.get_own_spending(), self._files.get_revisions())
        if key == self._announced_key:
            return None
        try:
            history, known = self._files.read_history(), self._table.get_own_spending()
            if restore_costs(history, known) or known != self._included:
                self._restore_files()
                return WorkerError(_OUTDATED_FILE_MESSAGE)
        except StorageError as error:
            return error
        self._table.announce_spending(describe_spending(history, known, self._boot_id, settings))
        self._included = self._table.get_own_spending()
        self._announced_key = (settings, self._included, key[2])
        return None

    def _apply_own_change(self) -> None:
        # The next announcement meets the error again.
        with contextlib.suppress(StorageError):
            self._restore_files()

    def _restore_files(self) -> None:
        known, is_changed = self._table.get_own_spending(), False
        if known.costs:
            # The files may hold a charge that is not announced yet, which must not offset a cost.
            included = self._included if self.has_started() else None
            with self._files.edit_history() as history:
                is_changed = restore_costs(history, known, included)
        self._included = known
        if is_changed:
            self.restore_count += 1
            logger.warning("privacy_spending_restored")
            self.on_restore()
