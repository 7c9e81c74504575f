"""The privacy spending that releases 0.4.0 and 0.5.0 stored for every site, by its index."""

import math
from collections import defaultdict
from collections.abc import Callable, Mapping

import msgspec

from parallax_walk.config.manifest import Manifest
from parallax_walk.config.recovery_histories import get_legacy_generation
from parallax_walk.notes.corpus import SPLITS, Split
from parallax_walk.protocol.reservation_table import SiteEntry
from parallax_walk.protocol.reservations import (
    MAX_ORDER,
    CostCurve,
    Costs,
    FiniteFloat,
    Guarantee,
    Order,
    Reservation,
    RunId,
    SplitName,
    compute_bound,
)
from parallax_walk.protocol.steps import STEPS_PER_SECOND
from parallax_walk.training.privacy.history import (
    COST_TOLERANCE,
    RESERVED_ORDERS,
    Mechanism,
    compute_release_cost,
)

Account = tuple[Order, SplitName]
Charges = Mapping[tuple[int, Mechanism], int]
# The number of fields in the payload of a record that release 0.5.0 created.
_PAYLOAD_FIELD_COUNT_0_5_0 = 16


class RunCost(msgspec.Struct, frozen=True, array_like=True):
    release_count: int
    costs: CostCurve
    # If this is not 0, the value combines all runs from that of its key to this one.
    last_run_id: RunId = 0


class Spending(msgspec.Struct, frozen=True, array_like=True):
    """Run 0 is that of the releases before 0.5.0."""

    data_position: int = 0
    # What release 0.4.0 announced of run 0, by the boot id of the process.
    costs: dict[tuple[int, Account], FiniteFloat] = {}
    runs: dict[tuple[RunId, SplitName], RunCost] = {}
    # An upper bound of all runs with a lower id. Those of run 0 add to that run's cost instead.
    declarations: dict[tuple[RunId, Account], FiniteFloat] = {}
    # See `convert_to_step_offset`.
    generation: int = 0
    guarantee: Guarantee | None = None
    visit_count: int = 0
    provisional_guarantee: Guarantee | None = None

    @property
    def last_run_id(self) -> int:
        ids = [max(run_id, run.last_run_id) for (run_id, _), run in self.runs.items()]
        return max([0, *ids, *(run_id - 1 for run_id, _ in self.declarations)])

    def compute_totals(self, charges: Charges) -> Costs:
        """Return the cost of the runs up to `last_run_id`, of which `charges` has a part."""
        last_run_id = self.last_run_id
        charges = {key: count for key, count in charges.items() if key[0] <= last_run_id}
        return {split: self._compute_curve(charges, split) for split in SPLITS}

    def _compute_curve(self, charges: Charges, split: Split) -> CostCurve:
        # Only the newest total of release 0.4.0 is complete, and it may be that of any order.
        missing_costs = {}
        for order in {order for _, (order, other) in self.costs if other == split}:
            total = math.fsum(cost for key, cost in self.costs.items() if key[1] == (order, split))
            if (cost := total - self._sum_runs(charges, split, order)[0]) > COST_TOLERANCE:
                missing_costs[order] = cost
        declarations = {key: cost for key, cost in self.declarations.items() if key[1][1] == split}
        max_order = min([MAX_ORDER, *missing_costs, *(order for _, (order, _) in declarations)])
        orders = {*RESERVED_ORDERS}.union(*(run.costs for run in self.runs.values()))
        curve = {}
        for order in sorted({min(order, max_order, RESERVED_ORDERS[-1]) for order in orders}):
            costs = self._sum_runs(charges, split, order)
            costs[0] += max(missing_costs.values(), default=0.0)
            totals = [
                declared + math.fsum(cost for other, cost in costs.items() if other >= run_id)
                for (run_id, _), declared in declarations.items()
                if run_id
            ]
            curve[order] = max([math.fsum(costs.values()), *totals])
        # A cost that only repeats that of a higher order would never match the site's charges.
        top = max(curve)
        return {order: cost for order, cost in curve.items() if order == top or cost < curve[top]}

    def _sum_runs(self, charges: Charges, split: Split, order: int) -> dict[int, float]:
        """Return the cost of each run. A combined entry adds to its last run."""
        recorded: dict[int, float] = defaultdict(float)
        for (run_id, mechanism), count in charges.items():
            if mechanism.split == split:
                recorded[run_id] += count * compute_release_cost(mechanism, order)
        costs = defaultdict(float, recorded)
        for (first_id, run_split), run in self.runs.items():
            last_id = run.last_run_id or first_id
            if run_split == split:
                known = math.fsum(
                    recorded[item] for item in recorded if first_id <= item <= last_id
                )
                costs[last_id] += max(0.0, compute_bound(run.costs, order) - known)
        for (run_id, account), cost in self.declarations.items():
            if not run_id and account[1] == split and account[0] >= order:
                costs[0] += cost
        return costs


def convert_to_step_offset(generation: int) -> int:
    """Release 0.5.0 added a site's `move_count`, and stored a generation if the offset was 0."""
    return generation - generation % STEPS_PER_SECOND


def decode_spending(value: bytes) -> SiteEntry:
    spending, reservation = msgspec.msgpack.decode(value, type=Spending), None
    run_ids = [run_id for run_id, _ in (*spending.runs, *spending.declarations)]
    if run_ids or spending.costs or spending.generation:
        # Without a serial, the members' copies merge to their maximum.
        reservation = Reservation(
            spending.compute_totals({}),
            spending.last_run_id,
            spending.visit_count,
            step_offset=convert_to_step_offset(spending.generation),
            position=(-1, spending.last_run_id),
            # An upgraded site announced a generation, or a later run, only after a declaration.
            is_lower_bound=not (spending.generation or spending.last_run_id),
        )
    return SiteEntry(reservation, spending.guarantee, spending.provisional_guarantee)


def load_spending_table(
    read_value: Callable[[str], bytes | None], manifest: Manifest
) -> dict[str, SiteEntry]:
    return {
        site.site_id: decode_spending(value)
        for index, site in enumerate(manifest.sites)
        if (value := read_value(f"spending/{index}"))
    }


def predates_reservations(manifest: Manifest) -> bool:
    """Return whether a release before 0.6.0 created the consortium."""
    return _count_genesis_fields(manifest) <= _PAYLOAD_FIELD_COUNT_0_5_0


def may_have_unrecorded_period(manifest: Manifest, has_lost_state: bool) -> bool:
    """Return whether a site with unused budget files may have released what no member stores.

    In a consortium from before release 0.5.0, only the state directory shows a later enrolment.
    """
    return get_legacy_generation(manifest) > 0 or (
        has_lost_state and _count_genesis_fields(manifest) < _PAYLOAD_FIELD_COUNT_0_5_0
    )


def may_be_unlisted(manifest: Manifest, site: int) -> bool:
    """Release 0.5.0 did not carry a site's spending over to a new index."""
    return manifest.sites[site].move_count > 0 and predates_reservations(manifest)


def _count_genesis_fields(manifest: Manifest) -> int:
    genesis = manifest.genesis
    return 0 if genesis.format_version == 1 else len(msgspec.msgpack.decode(genesis.data)[2])
