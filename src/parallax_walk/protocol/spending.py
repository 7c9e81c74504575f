"""What the consortium knows of one site's privacy spending. Every value in it is public."""

import math
from typing import Annotated, Literal, NamedTuple, TypeVar

import msgspec

K = TypeVar("K")
Order = Annotated[int, msgspec.Meta(ge=2, le=256)]
SplitName = Literal["training", "held_out"]
# The bound leaves room for later ids in a 64-bit column.
RunId = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
RunKey = tuple[RunId, SplitName]


class Account(NamedTuple):
    """Costs add up only within one split and one Renyi order."""

    order: Order
    split: SplitName


class Guarantee(NamedTuple):
    """The privacy guarantee under which a site enrolled."""

    is_private: bool
    epsilon: float
    delta: float

    def select_stricter(self, other: "Guarantee | None") -> "Guarantee":
        other = other or self
        return Guarantee(
            self.is_private or other.is_private,
            min(self.epsilon, other.epsilon),
            min(self.delta, other.delta),
        )


class RunCost(msgspec.Struct, frozen=True, array_like=True):
    """The total cost of the first `release_count` releases of one run and split, by Renyi order."""

    release_count: int
    costs: Annotated[dict[Order, float], msgspec.Meta(min_length=1)]
    # If this is not 0, the value combines all runs from that of its key to this one.
    last_run_id: RunId = 0

    @property
    def revision(self) -> tuple[int, int]:
        return self.last_run_id, self.release_count

    def compute_bound(self, order: int) -> float | None:
        """Return the cost at `order`, an upper bound of it, or None above the highest order."""
        upper = min((other for other in self.costs if other >= order), default=None)
        lower = max((other for other in self.costs if other < order), default=None)
        if upper is None:
            return None
        if upper == order or lower is None:
            return self.costs[upper]
        # (order - 1) times a Renyi divergence is convex in the order.
        low, high = ((other - 1) * self.costs[other] for other in (lower, upper))
        return (low + (high - low) * (order - lower) / (upper - lower)) / (order - 1)

    def merge_copy(self, other: "RunCost | None") -> "RunCost":
        if other is None or other.revision < self.revision:
            return self
        if other.revision > self.revision:
            return other
        return RunCost(self.release_count, self.costs | other.costs, self.last_run_id)


class Spending(msgspec.Struct, frozen=True, array_like=True):
    """Every field only grows, so copies merge in any order.

    A run is a sequence of releases during which the site's budget files cannot have gone back. Runs
    add up, so a release that a restored site hears of late is added to those it has made since.
    A combined entry of `runs` replaces the entries that it contains.
    """

    # The site's data position up to which the costs cover every private step.
    data_position: int = 0
    # What release 0.4.0 announced, by the boot id of the process. It describes run 0.
    costs: dict[tuple[int, Account], float] = {}
    runs: dict[RunKey, RunCost] = {}
    # An operator's upper bound of all runs with a lower id. Those of run 0 come from a file of
    # release 0.4.0, and add to that run's cost instead.
    declarations: dict[tuple[RunId, Account], float] = {}
    # The step offset of the newest lossy recovery after which the site's spending was known, plus
    # the site's `move_count` at that time.
    generation: int = 0
    guarantee: Guarantee | None = None
    # The private visits up to `data_position`. A repetition of a dropped visit does not count.
    visit_count: int = 0
    # The strictest guarantee with which the site ran before it could confirm its enrolment.
    provisional_guarantee: Guarantee | None = None

    @property
    def is_valid(self) -> bool:
        values = [*self.costs.values(), *self.declarations.values()]
        values += [cost for run in self.runs.values() for cost in run.costs.values()]
        values += [*(self.guarantee or ()), *(self.provisional_guarantee or ())]
        return all(0 <= value < math.inf for value in values)

    def compute_totals(self) -> dict[Account, float]:
        """Return the sums of `costs` over all processes."""
        return {
            account: math.fsum(cost for (_, other), cost in self.costs.items() if other == account)
            for account in dict.fromkeys(account for _, account in self.costs)
        }

    def select_combined_runs(self) -> dict[RunKey, RunCost]:
        return {key: run for key, run in self.runs.items() if run.last_run_id}

    def select_newest_run(self) -> "Spending":
        run_id = max((run_id for run_id, _ in self.runs), default=0)
        runs = {key: run for key, run in self.runs.items() if key[0] == run_id}
        return Spending(self.data_position, runs=runs, visit_count=self.visit_count)

    def select_changes(self, other: "Spending") -> "Spending":
        """Return the part of `other` that this value lacks, which is `Spending()` if none."""
        return Spending(
            other.data_position if other.data_position > self.data_position else 0,
            _select_greater(other.costs, self.costs),
            {
                key: merged
                for key, run in _omit_contained_runs(other.runs, self).items()
                if (merged := run.merge_copy(self.runs.get(key))) != self.runs.get(key)
            },
            _select_greater(other.declarations, self.declarations),
            other.generation if other.generation > self.generation else 0,
            _select_stricter(other.guarantee, self.guarantee),
            other.visit_count if other.visit_count > self.visit_count else 0,
            _select_stricter(other.provisional_guarantee, self.provisional_guarantee),
        )

    def merge_copy(self, other: "Spending") -> "Spending":
        changes = self.select_changes(other)
        return Spending(
            changes.data_position or self.data_position,
            self.costs | changes.costs,
            _omit_contained_runs(self.runs | changes.runs, changes),
            self.declarations | changes.declarations,
            changes.generation or self.generation,
            changes.guarantee or self.guarantee,
            changes.visit_count or self.visit_count,
            changes.provisional_guarantee or self.provisional_guarantee,
        )


def _omit_contained_runs(runs: dict[RunKey, RunCost], other: Spending) -> dict[RunKey, RunCost]:
    """Return `runs` without those that a combined entry of `other` contains under another key."""
    for (first_id, split), combined in other.select_combined_runs().items():
        runs = {
            (run_id, run_split): run
            for (run_id, run_split), run in runs.items()
            if run_split != split
            or run_id <= first_id
            or max(run_id, run.last_run_id) > combined.last_run_id
        }
    return runs


def _select_stricter(guarantee: Guarantee | None, known: Guarantee | None) -> Guarantee | None:
    """Return the combination of both, or None if it equals `known`."""
    merged = guarantee and guarantee.select_stricter(known)
    return None if merged == known else merged


def _select_greater(costs: dict[K, float], known: dict[K, float]) -> dict[K, float]:
    return {key: cost for key, cost in costs.items() if cost > known.get(key, 0)}
