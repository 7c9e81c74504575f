"""The part of a site's budget that the current run may spend. See docs/runs.md.

It only lowers what a site spends. The limit that protects the patients does not depend on it.
"""

from typing import NamedTuple

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import PrivacyBudgetError
from parallax_walk.notes.corpus import Split
from parallax_walk.training.privacy.history import History


class RunBudget(NamedTuple):
    """A range of spent shares, and the site's private visits before the run."""

    start_share: float = 0.0
    end_share: float = 1.0
    start_visit_count: int = 0

    def create_error(self) -> PrivacyBudgetError:
        return PrivacyBudgetError(
            f"this run's share of the privacy budget is spent, which ends at {self.end_share:.1%}; "
            "the authority can raise training.privacy.budget_share, or start another run. New "
            "patients wait for that too, unless they are four times the current cohort"
        )


WHOLE_BUDGET = RunBudget()


def record_run_start(
    history: History, settings: PrivacySettings, split: Split, share: float, visit_count: int
) -> RunBudget:
    """Return the run's budget. If `history` has no start of it, that is the spent `share`."""
    start = (0.0, 0)
    if settings.run_id:
        start = history.run_starts.setdefault((settings.run_id, split), (share, visit_count))
    # A higher epsilon lowers the spent share.
    start_share = min(start[0], share, 1.0)
    end_share = 1 - (1 - settings.budget_share) * (1 - min(start[0], 1.0))
    return RunBudget(start_share, end_share, start[1])
