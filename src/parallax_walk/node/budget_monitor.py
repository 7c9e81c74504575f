"""Reads the spent privacy budget for the status, whether or not a worker is running."""

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import StorageError
from parallax_walk.training.contribution import BudgetStatus
from parallax_walk.training.privacy.budget import PrivacyBudget


class BudgetMonitor:
    """The files are read again only after one of them has changed."""

    def __init__(self, budget: PrivacyBudget) -> None:
        self._budget = budget
        self._key: tuple[object, ...] = ()
        self._status: BudgetStatus | None = None

    def get_status(self, settings: PrivacySettings) -> BudgetStatus | None:
        if not settings.enabled:
            return None
        key = (settings, self._budget.files.get_revisions())
        if key != self._key:
            try:
                self._status, self._key = self._budget.read_status(settings), key
            except StorageError as error:
                return BudgetStatus(None, None, None, settings.epsilon, str(error))
        return self._status
