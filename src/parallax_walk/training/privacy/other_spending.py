"""The sum of what the other enrolments on a site's notes have spent."""

from typing import NamedTuple

from parallax_walk.notes.corpus import SPLITS, Split
from parallax_walk.training.privacy.accountant import RenyiFilter
from parallax_walk.training.privacy.history import History


class OtherSpending(NamedTuple):
    """What the other enrolments have spent, in the unit of `RenyiFilter.limit`."""

    costs: dict[Split, float]
    # Their budget files.
    budget_files: tuple[str, ...] = ()
    # Why `costs` may be too low. Nothing may be released then.
    error: str | None = None
    visit_count: int = 0

    def select_filter(
        self, history: History, split: Split, accountant: RenyiFilter
    ) -> tuple[RenyiFilter, float]:
        """Return `history.select_filter`, with this spending added."""
        selected, cost = history.select_filter(split, accountant)
        return selected, cost + self.costs[split]

    def add_history(self, history: History, split: Split, accountant: RenyiFilter) -> float:
        """Return `history.compute_cost`, including this spending."""
        selected, cost = self.select_filter(history, split, accountant)
        return cost * (accountant.limit / selected.limit)


NO_OTHER_SPENDING = OtherSpending(dict.fromkeys(SPLITS, 0.0))
