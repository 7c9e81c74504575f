"""The safety rule of the privacy budget. Every value here is public.

1. A process reads its site's reservation as of a record that was witnessed after its start, and
   counts it as spent, unless the budget files show how much of it was used.
2. It then releases a result only while a witnessed reservation of its own covers the site's total.

The newest reservation therefore bounds all releases of the site, whatever happened to its disk.
"""

import math
from enum import IntEnum
from typing import Annotated, Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from parallax_walk.protocol.records import Position

MAX_ORDER = 256
# No notes directory has this import.
UNKNOWN_IMPORT_ID = 0
Order = Annotated[int, msgspec.Meta(ge=2, le=MAX_ORDER)]
SplitName = Literal["training", "held_out"]
# The bound leaves room for later ids in a 64-bit column.
RunId = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
FiniteFloat = Annotated[float, msgspec.Meta(ge=0, le=1e100)]
# Upper bounds of one Renyi divergence, by order.
CostCurve = Annotated[dict[Order, FiniteFloat], msgspec.Meta(min_length=1)]
Costs = Annotated[dict[SplitName, CostCurve], msgspec.Meta(min_length=2)]


def compute_bound(curve: CostCurve, order: int) -> float:
    """Return an upper bound of the cost at `order`, which is infinite above the highest order."""
    if order in curve:
        return curve[order]
    upper = min((other for other in curve if other > order), default=None)
    lower = max((other for other in curve if other < order), default=None)
    if upper is None:
        return math.inf
    if lower is None:
        return curve[upper]
    # (order - 1) times a Renyi divergence is convex in the order.
    low, high = ((other - 1) * curve[other] for other in (lower, upper))
    return (low + (high - low) * (order - lower) / (upper - lower)) / (order - 1)


def covers_costs(reserved: Costs, costs: Costs) -> bool:
    """Return whether every bound in `reserved` holds for the splits in `costs`."""
    return all(
        compute_bound(curve, order) <= bound
        for split, curve in costs.items()
        for order, bound in reserved[split].items()
    )


class Guarantee(NamedTuple):
    """The privacy guarantee under which a site enrolled."""

    is_private: bool
    epsilon: FiniteFloat
    delta: FiniteFloat

    def select_stricter(self, other: "Guarantee | None") -> "Guarantee":
        other = other or self
        return Guarantee(
            self.is_private or other.is_private,
            min(self.epsilon, other.epsilon),
            min(self.delta, other.delta),
        )


def select_stricter(first: Guarantee | None, second: Guarantee | None) -> Guarantee | None:
    return first.select_stricter(second) if first else second


class Cohort(NamedTuple):
    """The patients on whom the budget is being spent. Every cost refers to one cohort.

    They arrived after the import `start_import_id`, up to and including `end_import_id`. No
    release has sampled a later patient, and none will sample an earlier one again.
    """

    number: Annotated[int, msgspec.Meta(ge=0)] = 0
    # Orders the states of a cohort. It is 0 until the site has compared it with its notes.
    changed_us: RunId = 0
    start_import_id: int = UNKNOWN_IMPORT_ID
    end_import_id: int = UNKNOWN_IMPORT_ID

    def merge_copy(self, other: "Cohort") -> "Cohort":
        """A cohort that changed after its successor began may have taken in any patient."""
        earlier, later = sorted((self, other))
        if earlier.changed_us > later.changed_us:
            return Cohort(later.number, earlier.changed_us + 1)
        return later


# Marks costs that only generated notes have caused. Any cohort of patients replaces it in a merge.
# Its end is not UNKNOWN_IMPORT_ID, so release 0.6.0 also changes it before it samples patients.
SYNTHETIC_COHORT = Cohort(changed_us=1, end_import_id=1)


class Reservation(msgspec.Struct, frozen=True, array_like=True):
    """An upper bound of the cost of a site's runs up to `run_id`. Each process starts a run."""

    costs: Costs
    run_id: RunId
    visit_count: int = 0
    # The share of the training budget that was reserved and not yet charged at the request.
    unused_share: FiniteFloat = 0.0
    # The step offset and the position of the newest witnessed record at the request. The offset
    # rises with each lossy recovery. The position orders processes without trusting their clocks.
    step_offset: int = 0
    position: Position = (0, 0)
    # Counts the requests of one process from 1. It is 0 in the maximum of several processes.
    serial: int = 0
    # Set if the site had not verified its spending, as no release before 0.5.0 did.
    is_lower_bound: bool = False
    # The other enrolments that use the site's notes, which a restored disk may not show.
    other_enrolment_ids: frozenset[str] = frozenset()
    cohort: Cohort = Cohort()

    @property
    def is_migrated(self) -> bool:
        """Whether it precedes every record, so that none vouches for it."""
        return self.position < (0, 0)

    def merge_copy(self, other: "Reservation | None") -> "Reservation":
        """Return the later reservation, or the maximum of both if their order is unknown."""
        if other is None or other == self:
            return self
        if (self.step_offset, self.position) != (other.step_offset, other.position) or (
            self.run_id == other.run_id and 0 != self.serial != other.serial != 0
        ):
            return max(self, other, key=lambda item: (item.step_offset, item.position, item.serial))
        costs = {
            split: _compute_maximum(curve, other.costs[split])
            for split, curve in self.costs.items()
        }
        return replace(
            self,
            costs=costs,
            run_id=min(self.run_id, other.run_id),
            visit_count=max(self.visit_count, other.visit_count),
            unused_share=max(self.unused_share, other.unused_share),
            step_offset=min(self.step_offset, other.step_offset),
            serial=0,
            is_lower_bound=self.is_lower_bound and other.is_lower_bound,
            other_enrolment_ids=self.other_enrolment_ids | other.other_enrolment_ids,
            cohort=self.cohort.merge_copy(other.cohort),
        )


def _compute_maximum(first: CostCurve, second: CostCurve) -> CostCurve:
    orders = sorted(order for order in first | second if order <= min(max(first), max(second)))
    return {item: max(compute_bound(first, item), compute_bound(second, item)) for item in orders}


class ReleasePermit:
    """Decides whether a result may leave the site. One process has one for each step offset."""

    def __init__(self) -> None:
        # The newest witnessed reservation, if there is one, and all that were requested after it.
        self._reservations: list[Reservation] = []
        self._has_witnessed = False

    @property
    def newest(self) -> Reservation | None:
        return self._reservations[-1] if self._reservations else None

    @property
    def witnessed_enrolment_ids(self) -> frozenset[str]:
        """Every later reservation of the site includes these."""
        return self._reservations[0].other_enrolment_ids if self._has_witnessed else frozenset()

    def record_request(self, reservation: Reservation) -> None:
        self._reservations.append(reservation)

    def record_witnessed(self, reservation: Reservation) -> None:
        if reservation in self._reservations:
            del self._reservations[: self._reservations.index(reservation)]
            self._has_witnessed = True

    def allows_release(self, spent: Costs, cohort: Cohort) -> bool:
        """`spent` includes the result. Any later request may replace the witnessed reservation."""
        return self._has_witnessed and all(
            item.cohort == cohort and covers_costs(item.costs, spent) for item in self._reservations
        )


class ShareStart(NamedTuple):
    """What a site had spent when its share for `PrivacySettings.run_id` began.

    No safety rule reads it. The first three fields order a site's values.
    """

    process_run_id: RunId
    cohort_number: int
    visit_count: int
    run_id: int
    # The items of each split's curve, because a later `epsilon` has another order.
    costs: tuple[tuple[SplitName, tuple[tuple[Order, FiniteFloat], ...]], ...]


class Reading(NamedTuple):
    """What the members store for a site, as of a record witnessed after its process started."""

    reservation: Reservation | None
    step_offset: int = 0
    # As in `TableState`.
    has_earlier_entries: bool = True
    share_start: ShareStart | None = None


class FileEvidence(NamedTuple):
    """What a site's own files show about their completeness."""

    # They were verified, and the machine has not rebooted or been restored since.
    is_continuous: bool
    # The step offset at their last verification in this consortium, or 0.
    step_offset: int
    was_ever_verified: bool
    is_restored: bool
    # The site may have run a release that recorded neither losses nor restores.
    has_unrecorded_period: bool
    # It may have released although the members store nothing under its id.
    may_be_unlisted: bool


class UnknownCause(IntEnum):
    """Why the budget files and the reservation together may lack a release."""

    NONE = 0
    MISSING_TABLES = 1
    LOSSY_RECOVERY = 2
    UNRECORDED_PERIOD = 3
    UNLISTED = 4


def find_unknown_cause(files: FileEvidence, reading: Reading) -> UnknownCause:
    """An operator's declaration ends any cause. MISSING_TABLES also ends as members return."""
    reservation, step_offset = reading.reservation, files.step_offset
    if reservation is not None and not reservation.is_lower_bound:
        step_offset = max(step_offset, reservation.step_offset)
    elif not files.was_ever_verified and (files.has_unrecorded_period or reservation is not None):
        return UnknownCause.UNRECORDED_PERIOD
    if files.is_continuous:
        return UnknownCause.NONE
    if reservation is None and files.may_be_unlisted:
        return UnknownCause.UNLISTED
    is_recovered = step_offset < reading.step_offset
    # New files look the same after a recovery that erased an earlier membership.
    if is_recovered and (files.is_restored or not files.was_ever_verified):
        return UnknownCause.LOSSY_RECOVERY
    # A reboot can hide a disk image.
    needs_earlier_entries = is_recovered or reservation is None or reservation.is_migrated
    if needs_earlier_entries and not reading.has_earlier_entries:
        return UnknownCause.MISSING_TABLES
    return UnknownCause.NONE
