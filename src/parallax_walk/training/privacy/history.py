"""What a site has released, and what that costs under any limit."""

import functools
import math
from collections.abc import Iterable, Mapping
from enum import IntEnum
from typing import NamedTuple

import msgspec

from parallax_walk.notes.corpus import SPLITS, Split
from parallax_walk.protocol.reservations import (
    MAX_ORDER,
    SYNTHETIC_COHORT,
    Cohort,
    CostCurve,
    Costs,
    Guarantee,
    UnknownCause,
    compute_bound,
    select_stricter,
)
from parallax_walk.protocol.versions import Estimate
from parallax_walk.training.privacy.accountant import RenyiFilter

# At the default delta, these give the exact cost for every epsilon from 2 up. The last one is the
# order of the strictest settings.
RESERVED_ORDERS = (*range(2, 13), 16, 24, 32, 48, 64, 91)
# A smaller relative difference is an error of rounding between two sums of the same costs.
COST_TOLERANCE = 1e-9
# A declared cost that exhausts every limit. It is finite because a reservation must be.
UNBOUNDED_COST = 1e9
# The fields of a history that start anew with each cohort.
_COHORT_FIELDS = (
    "charges",
    "bounds",
    "visit_count",
    "forfeited_share",
    "example_share",
    "run_starts",
    "own_run_starts",
)


class Mechanism(NamedTuple):
    """A subsampled Gaussian mechanism. The splits share no unit, so each has its own budget."""

    split: Split
    noise_multiplier: float
    sample_rate: float


@functools.lru_cache(maxsize=1 << 15)
def compute_release_cost(mechanism: Mechanism, order: int) -> float:
    accountant = RenyiFilter(order, 0.0, 0.0)
    return accountant.compute_cost(mechanism.sample_rate, mechanism.noise_multiplier)


class BoundKey(NamedTuple):
    """Identifies the total cost of the runs with an id below `run_id`."""

    run_id: int
    split: Split
    order: int


class DeclarationState(IntEnum):
    NEW = 0
    SEEN_BY_NODE = 1
    REJECTED = 2
    FINAL = 3


class Declaration(NamedTuple):
    """An operator's last declaration. A node makes it final once it has rejoined."""

    run_id: int = 0
    state: DeclarationState = DeclarationState.FINAL
    # The limit that the command found at the site, which a restore can have made outdated.
    epsilon: float = 0.0
    delta: float = 0.0
    # The ctime of the marker file that the command wrote, which no copy of that file has.
    marker_time_ns: int = 0
    bounds: tuple[tuple[BoundKey, float], ...] = ()
    # Whether a share above 0 was declared, even one that the files already showed.
    has_spending: bool = False


class ReservationUse(NamedTuple):
    """The reservations whose use the files show. The first field orders its copies."""

    # The last run that may have reserved, and the run whose reservation it counted at its start.
    run_id: int = 0
    counted_run_id: int = -1
    # Whether the files have every release of `run_id`. This stays true in any later disk image.
    is_closed: bool = False


class ExampleShare(NamedTuple):
    """The last noisy share of examples that was charged. The first two fields order its copies."""

    run_id: int = 0
    serial: int = 0
    # The releases of this statistic alone since the last comparison.
    release_count: int = 0
    # Identifies the notes that it describes, and depends on no note's content.
    notes_key: bytes = b""
    split: Split = "held_out"
    estimate: Estimate = Estimate(0.0, 0.0)


class OwnRunStart(NamedTuple):
    """What a budget file had in one split when a `PrivacySettings.run_id` began."""

    visit_count: int
    # By order, because a share would hold for one limit only.
    costs: tuple[tuple[int, float], ...]


class History(msgspec.Struct):
    """Within a cohort, every value only grows, so the greatest one in any copy is the newest.

    A run is a sequence of releases during which the files cannot have gone back. Runs add up, so a
    copy that appears late is counted once.
    """

    # The number of releases, by run id. Mechanisms, unlike costs, serve any later (epsilon, delta).
    charges: dict[tuple[int, Mechanism], int] = {}
    # From declarations and reservations, for the runs of which `charges` may lack releases.
    bounds: dict[BoundKey, float] = {}
    # The data position after the last charged step, and the highest one seen in the token.
    data_position: int = 0
    token_position: int = 0
    # The private visits up to `data_position`. A repetition of a dropped visit does not count.
    visit_count: int = 0
    # The run to which releases are charged, and the last one before which none can be missing.
    run_id: int = 0
    verified_run_id: int = 0
    # The last run that began with a restored or deleted state directory.
    restored_run_id: int = 0
    # The last run before which a release is known to be missing here and at the other sites.
    incomplete_run_id: int = 0
    # The last run that could not be verified, and why.
    unverified_run: tuple[int, UnknownCause] = (0, UnknownCause.NONE)
    # The step offset at the last verification, by genesis hash: the files outlive a consortium.
    step_offsets: dict[bytes, int] = {}
    declaration: Declaration = Declaration()
    reservation_use: ReservationUse = ReservationUse()
    # The share of the training budget that was counted as spent and may not have been used.
    forfeited_share: float = 0.0
    example_share: ExampleShare = ExampleShare()
    # The strictest one under which the site has enrolled in any consortium.
    guarantee: Guarantee | None = None
    # The other enrolments that have used the same notes, sorted.
    other_enrolment_ids: tuple[str, ...] = ()
    cohort: Cohort = Cohort()
    # The spent share and the visits of all enrolments at the start of each
    # `PrivacySettings.run_id` but the first. Release 0.6.0 has only this, and drops what follows.
    run_starts: dict[tuple[int, Split], tuple[float, int]] = {}
    # The first run has one only if the files have served an earlier consortium.
    own_run_starts: dict[tuple[int, Split], OwnRunStart] = {}
    # Added to the positions in the token, which counts from 0 in each consortium.
    position_offset: int = 0

    @property
    def committed_visit_count(self) -> int:
        """The number of private visits that the token counted when the site last saw it."""
        return max(0, self.visit_count - (self.data_position > self.token_position))

    @property
    def has_costs(self) -> bool:
        return bool(self.charges or self.bounds)

    @property
    def has_pending_declaration(self) -> bool:
        return self.declaration.state < DeclarationState.REJECTED

    @property
    def is_verified(self) -> bool:
        return self.run_id == self.verified_run_id

    @property
    def is_restored(self) -> bool:
        return self.restored_run_id > self.verified_run_id

    @property
    def is_incomplete(self) -> bool:
        return self.incomplete_run_id > self.verified_run_id

    @property
    def unknown_cause(self) -> UnknownCause:
        run_id, cause = self.unverified_run
        return cause if run_id > self.verified_run_id else UnknownCause.NONE

    def has_unrecorded_period(self, has_legacy_state: bool) -> bool:
        """Return whether the site ran before its first run began, and no run was verified since."""
        return not self.verified_run_id and (
            has_legacy_state
            or self.unknown_cause is UnknownCause.UNRECORDED_PERIOD
            or any(run_id <= 1 for run_id, _ in self.charges)
            or any(key.run_id <= 1 for key in self.bounds)
        )

    @property
    def charged_position(self) -> int:
        """The position in the current consortium's token after the last charged step."""
        return max(0, self.data_position - self.position_offset)

    def get_run_ids(self) -> set[int]:
        """Return the ids that are start times. Runs of earlier releases are 0 and 1 everywhere."""
        charged_ids = (run_id for run_id, _ in self.charges)
        return {self.run_id, self.verified_run_id, *charged_ids} - {0, 1}

    def record_token_position(self, position: int) -> None:
        self.token_position = max(self.token_position, self.position_offset + position)

    def record_step(self, end_position: int) -> None:
        end_position += self.position_offset
        self.visit_count += self.data_position <= self.token_position < end_position
        # A site with a restored state directory can start a visit at an old position.
        self.data_position = max(self.data_position, self.token_position, end_position)

    def start_run(self, unix_time: float, after_id: int = 0) -> int:
        """The time makes the id differ from that of any run that the files have lost."""
        now_us = int(1e6 * unix_time)
        last_id = max(self.run_id, after_id)
        self.run_id = now_us if now_us > last_id else last_id + 1 + now_us % 1000
        return self.run_id

    def add_enrolments(self, enrolment_ids: Iterable[str]) -> None:
        self.other_enrolment_ids = tuple(sorted({*self.other_enrolment_ids, *enrolment_ids}))

    def add_bounds(self, bounds: Mapping[BoundKey, float]) -> None:
        """Keep only the bounds that the charges and the other bounds do not already reach."""
        self.bounds |= {key: max(cost, self.bounds.get(key, 0.0)) for key, cost in bounds.items()}
        for split in SPLITS:
            curves = _group_bounds(self.bounds, split)
            for run_id in sorted(curves):
                curve = curves.pop(run_id)
                orders = {min(order, _get_max_order(curves)) for order in curve}
                if any(
                    compute_bound(curve, order) + self._sum_charges(split, order, run_id)
                    > (1 + COST_TOLERANCE) * self._compute_total(split, order, curves)
                    for order in orders
                ):
                    curves[run_id] = curve
            self.bounds = {
                key: cost
                for key, cost in self.bounds.items()
                if key.split != split or key.run_id in curves
            }

    def compute_totals(self, own_order: int) -> Costs:
        """Return the cost at `own_order` and RESERVED_ORDERS, as far as it is bounded there."""
        totals, orders = {}, {own_order, *RESERVED_ORDERS}
        for split in SPLITS:
            curves = self._list_curves(split)
            bounded = sorted({min(order, _get_max_order(curves)) for order in orders})
            curve = {order: self._compute_total(split, order, curves) for order in bounded}
            totals[split] = curve if any(curve.values()) else {MAX_ORDER: 0.0}
        return totals

    def select_filter(self, split: Split, accountant: RenyiFilter) -> tuple[RenyiFilter, float]:
        """Return the filter that enforces the limit of `accountant`, with its cost.

        A cost that is known at one order bounds no higher one, so its filter stays at that order.
        """
        curves = self._list_curves(split)
        if (order := _get_max_order(curves)) < accountant.order:
            converted = accountant.convert_to_order(order)
            accountant = converted if converted.limit > 0 else accountant
        for run_id, curve in curves.items():
            if compute_bound(curve, accountant.order) >= UNBOUNDED_COST:
                curves[run_id] = {accountant.order: accountant.limit}
        return accountant, self._compute_total(split, accountant.order, curves)

    def compute_cost(self, split: Split, accountant: RenyiFilter) -> float:
        """Return the spent share, times `accountant.limit`."""
        selected, cost = self.select_filter(split, accountant)
        return cost * (accountant.limit / selected.limit)

    def merge_cohort(self, cohort: Cohort, has_costs: bool = False) -> bool:
        """Return whether the costs of `cohort` count. Those of a retired one are dropped."""
        if cohort.number > self.cohort.number:
            self._clear_costs()
        # Releases before 0.6.0 stored no cohort with the costs of patients.
        may_have_patients = (has_costs and cohort == Cohort()) or (
            self.has_costs and self.cohort == Cohort()
        )
        self.cohort = self.cohort.merge_copy(cohort)
        if may_have_patients and self.cohort == SYNTHETIC_COHORT:
            self.cohort = Cohort(changed_us=SYNTHETIC_COHORT.changed_us + 1)
        return cohort.number == self.cohort.number

    def drop_synthetic_costs(self) -> None:
        """A declaration is about patients, and has only the bounds that the costs do not reach."""
        if self.cohort == SYNTHETIC_COHORT and not self.declaration.has_spending:
            self.cohort = Cohort()
            self._clear_costs()

    def merge_copy(self, other: "History") -> None:
        omitted_names = () if self.merge_cohort(other.cohort, other.has_costs) else _COHORT_FIELDS
        for name, value in msgspec.structs.asdict(other).items():
            own = getattr(self, name)
            if name in omitted_names:
                continue
            if isinstance(own, dict):
                own |= {key: max(item, own.get(key, item)) for key, item in value.items()}
            elif name == "guarantee":
                self.guarantee = select_stricter(own, value)
            elif name == "other_enrolment_ids":
                self.add_enrolments(value)
            else:
                setattr(self, name, max(own, value))

    def _clear_costs(self) -> None:
        for name in _COHORT_FIELDS:
            setattr(self, name, getattr(History(), name))

    def _list_curves(self, split: Split) -> dict[int, CostCurve]:
        pending = dict(self.declaration.bounds) if self.has_pending_declaration else {}
        return _group_bounds(pending | self.bounds, split)

    def _compute_total(self, split: Split, order: int, curves: dict[int, CostCurve]) -> float:
        totals = [
            compute_bound(curve, order) + self._sum_charges(split, order, run_id)
            for run_id, curve in curves.items()
        ]
        return max([self._sum_charges(split, order, 0), *totals])

    def _sum_charges(self, split: Split, order: int, first_run_id: int) -> float:
        return math.fsum(
            count * compute_release_cost(mechanism, order)
            for (run_id, mechanism), count in self.charges.items()
            if run_id >= first_run_id and mechanism.split == split
        )


def convert_to_bounds(costs: Costs, last_run_id: int) -> dict[BoundKey, float]:
    return {
        BoundKey(last_run_id + 1, split, order): cost
        for split, curve in costs.items()
        for order, cost in curve.items()
    }


def _group_bounds(bounds: Mapping[BoundKey, float], split: Split) -> dict[int, CostCurve]:
    curves: dict[int, CostCurve] = {}
    for key, cost in bounds.items():
        if key.split == split:
            curves.setdefault(key.run_id, {})[key.order] = cost
    return curves


def _get_max_order(curves: dict[int, CostCurve]) -> int:
    return min(map(max, curves.values()), default=MAX_ORDER)
