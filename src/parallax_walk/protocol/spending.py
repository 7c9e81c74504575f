"""What the consortium knows of one site's privacy spending. Every value in it is public."""

import math
from typing import Annotated, Literal, NamedTuple

import msgspec


class Account(NamedTuple):
    """Costs add up only within one split and one Renyi order."""

    order: Annotated[int, msgspec.Meta(ge=2, le=256)]
    split: Literal["training", "held_out"]


class Spending(msgspec.Struct, frozen=True, array_like=True):
    """Each process of the site has its own counters, which only grow.

    So a release that a restored site hears of late is added to those that it has made since.
    """

    # The site's data position up to which `costs` covers every step.
    data_position: int = 0
    # By the boot id of the process that first announced them.
    costs: dict[tuple[int, Account], float] = {}

    @property
    def is_valid(self) -> bool:
        return all(0 <= cost < math.inf for cost in self.costs.values())

    def compute_totals(self) -> dict[Account, float]:
        """Return the sums over all processes."""
        return {
            account: math.fsum(cost for (_, other), cost in self.costs.items() if other == account)
            for account in dict.fromkeys(account for _, account in self.costs)
        }

    def merge_copy(self, other: "Spending") -> "Spending":
        newer = {key: cost for key, cost in other.costs.items() if cost > self.costs.get(key, 0)}
        return Spending(max(self.data_position, other.data_position), self.costs | newer)
