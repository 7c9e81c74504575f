"""What a site has released, and what that costs under any limit."""

import functools
import math
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from enum import IntEnum
from typing import NamedTuple

import msgspec

from parallax_walk.notes.corpus import Split
from parallax_walk.protocol.spending import Account, RunCost, RunKey, Spending
from parallax_walk.protocol.versions import Estimate
from parallax_walk.training.privacy.accountant import RenyiFilter

# A smaller difference is an error of rounding between two sums of the same costs.
_COST_TOLERANCE = 1e-9
# A declared cost that exhausts every limit. It is finite because `Spending` must be.
UNBOUNDED_COST = 1e9


class Mechanism(NamedTuple):
    """A subsampled Gaussian mechanism. The splits share no unit, so each has its own budget."""

    split: Split
    noise_multiplier: float
    sample_rate: float


@functools.lru_cache(maxsize=1 << 15)
def compute_release_cost(mechanism: Mechanism, order: int) -> float:
    accountant = RenyiFilter(order, 0.0, 0.0)
    return accountant.compute_cost(mechanism.sample_rate, mechanism.noise_multiplier)


class DeclarationState(IntEnum):
    NEW = 0
    SEEN_BY_NODE = 1
    REJECTED = 2


class Declaration(NamedTuple):
    """An operator's last declaration. A node adds it to `Spending` once it has rejoined."""

    run_id: int = 0
    state: DeclarationState = DeclarationState.NEW
    # The limit that the command found at the site, which a restore can have made outdated.
    epsilon: float = 0.0
    delta: float = 0.0
    # The ctime of the marker file that the command wrote, which no copy of that file has.
    marker_time_ns: int = 0
    costs: tuple[tuple[tuple[int, Account], float], ...] = ()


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


class History(msgspec.Struct):
    """Every value only grows, so the greatest one in any copy is the newest.

    `Spending` describes runs. The fields hold evidence only, and `compute_cost` derives every
    assumption anew, so evidence that arrives late replaces it.
    """

    # The number of releases, by run id. Mechanisms, unlike costs, serve any later (epsilon, delta).
    charges: dict[tuple[int, Mechanism], int] = {}
    # Its `runs` are those of which the other sites knew more releases than `charges` did.
    spending: Spending = msgspec.field(default_factory=Spending)
    # The highest data position seen in the token.
    token_position: int = 0
    # While the first is greater, an operator's declaration accounts for the token's uncharged
    # steps. The next charged step makes the two equal.
    waiver_count: int = 0
    expired_waiver_count: int = 0
    # The run to which releases are charged, the last one that a restore started, the last one that
    # a declaration started, and the last one before which no release can be missing.
    run_id: int = 0
    restored_run_id: int = 0
    declared_run_id: int = 0
    verified_run_id: int = 0
    # The last run that began with a restored or deleted state directory.
    lost_state_run_id: int = 0
    # The last run that no quorum had verified before a recovery with a possible loss.
    recovered_run_id: int = 0
    declaration: Declaration = Declaration()
    # `Spending.generation` by genesis hash, because the files outlive a consortium.
    generations: dict[bytes, int] = {}
    example_share: ExampleShare = ExampleShare()
    # The last run in which no declaration covered a possible restore under a release before 0.5.0.
    legacy_recovery_run_id: int = 0

    @property
    def data_position(self) -> int:
        """The data position after the last recorded step."""
        return self.spending.data_position

    @property
    def committed_visit_count(self) -> int:
        """The number of private visits that the token counted when the site last saw it."""
        return max(0, self.spending.visit_count - (self.data_position > self.token_position))

    @property
    def has_legacy_spending(self) -> bool:
        """Whether run 0, which is that of the releases before 0.5.0, has a cost."""
        keys = (*self.charges, *self.spending.runs, *self.spending.declarations)
        return bool(self.spending.costs) or any(run_id == 0 for run_id, _ in keys)

    @property
    def has_waiver(self) -> bool:
        return self.waiver_count > self.expired_waiver_count

    @property
    def missing_step_count(self) -> int:
        return 0 if self.has_waiver else max(0, self.token_position - self.data_position)

    @property
    def is_declared(self) -> bool:
        """Whether a declaration accounts for the releases that may be missing."""
        return self.declared_run_id > self.verified_run_id and not self.has_rejected_declaration

    @property
    def has_rejected_declaration(self) -> bool:
        return self.declaration.state is DeclarationState.REJECTED

    @property
    def has_pending_declaration(self) -> bool:
        return self.is_declared and self.declaration.run_id == self.declared_run_id

    @property
    def declared_costs(self) -> dict[tuple[int, Account], float]:
        pending_costs = dict(self.declaration.costs) if self.has_pending_declaration else {}
        return self.spending.declarations | pending_costs

    @property
    def is_restored(self) -> bool:
        """Whether a restore is detected or assumed, and nothing bounds what the files lost."""
        run_id = max(self.restored_run_id, self.legacy_recovery_run_id)
        return run_id > self.verified_run_id and not self.is_declared

    @property
    def is_restore_assumed(self) -> bool:
        """Whether `is_restored` holds only because releases before 0.5.0 recorded no restores."""
        return self.is_restored and self.restored_run_id <= self.verified_run_id

    @property
    def needs_all_replies(self) -> bool:
        """Whether a single member may know of a release that the files and a quorum lack."""
        run_id = max(self.restored_run_id, self.legacy_recovery_run_id, self.recovered_run_id)
        return run_id > self.verified_run_id and not self.is_declared

    @property
    def is_verified(self) -> bool:
        return self.run_id == self.verified_run_id or self.is_declared

    def advance_position(self, data_position: int) -> None:
        self.spending = self.spending.merge_copy(Spending(data_position))

    def record_step(self, end_position: int) -> None:
        if self.data_position <= self.token_position < end_position:
            visit_count = self.spending.visit_count + 1
            self.spending = self.spending.merge_copy(Spending(visit_count=visit_count))
        # A site with a restored state directory can start a visit at an old position.
        self.advance_position(max(self.token_position, end_position))
        self.expired_waiver_count = self.waiver_count

    def start_run(self) -> int:
        """The time makes the id differ from that of any run that the files have lost."""
        known_ids = [run_id for run_id, _ in (*self.spending.runs, *self.spending.declarations)]
        known_ids += [run.last_run_id for run in self.spending.runs.values()]
        now_us = time.time_ns() // 1000
        self.run_id = max(now_us, max([self.run_id, *known_ids]) + 1 + now_us % 1_000_000)
        return self.run_id

    def assume_restore(self) -> None:
        """Releases before 0.5.0 recorded no restores, so no files can show that there was none."""
        if self.run_id == self.verified_run_id:
            self.start_run()
        self.legacy_recovery_run_id = self.run_id

    def has_unverified_upgrade(self, has_legacy_state: bool) -> bool:
        """Return whether the site ran a release before 0.5.0, and no later run was verified."""
        return not self.verified_run_id and (has_legacy_state or self.has_legacy_spending)

    def count_releases(self) -> Counter[tuple[int, Split]]:
        """Return the number of releases in `charges`, by run id and split."""
        counts: Counter[tuple[int, Split]] = Counter()
        for (run_id, mechanism), count in self.charges.items():
            counts[run_id, mechanism.split] += count
        return counts

    def sum_charges(self, key: RunKey, last_run_id: int, orders: Iterable[int]) -> RunCost:
        """Return the cost of the run of `key`, and of all later runs up to `last_run_id`."""
        first_id, split = key
        charges = [
            (mechanism, count)
            for (run_id, mechanism), count in self.charges.items()
            if first_id <= run_id <= (last_run_id or first_id) and mechanism.split == split
        ]
        costs = {
            order: math.fsum(count * compute_release_cost(item, order) for item, count in charges)
            for order in orders
        }
        return RunCost(sum(count for _, count in charges), costs, last_run_id)

    def has_charges(self, key: RunKey, run: RunCost) -> bool:
        """Return whether `charges` has every release of `run`.

        In a combined entry, one run's unannounced charges could offset another's in a count.
        """
        if not run.last_run_id:
            return self.sum_charges(key, 0, ()).release_count >= run.release_count
        recorded = self.sum_charges(key, run.last_run_id, run.costs)
        return recorded.release_count == run.release_count and all(
            math.isclose(cost, recorded.costs[order]) for order, cost in run.costs.items()
        )

    def list_filter_costs(
        self, split: Split, accountant: RenyiFilter
    ) -> list[tuple[RenyiFilter, float]]:
        """Return the filters that together enforce the limit of `accountant`, with their costs.

        A cost that is known at one order bounds no higher one, so its filter stays at that order.
        Only the newest total of release 0.4.0 is complete, and it may be any, so each has a filter.
        """
        declared_orders = [item.order for _, item in self.declared_costs if item.split == split]
        missing_costs = {
            account: cost
            for account, cost in self.compute_missing_legacy_costs().items()
            if account.split == split
        }
        filter_costs = []
        for account, cost in (missing_costs or {Account(accountant.order, split): 0.0}).items():
            selected = _select_filter(accountant, min([account.order, *declared_orders]))
            total = self._compute_total_cost(split, selected, _get_bound(cost, account, selected))
            filter_costs.append((selected, total))
        return filter_costs

    def compute_cost(self, split: Split, accountant: RenyiFilter) -> float:
        """Return the highest spent share of any filter, times `accountant.limit`."""
        filter_costs = self.list_filter_costs(split, accountant)
        return max(cost * (accountant.limit / selected.limit) for selected, cost in filter_costs)

    def _compute_total_cost(
        self, split: Split, accountant: RenyiFilter, missing_legacy_cost: float
    ) -> float:
        run_costs = self._compute_recorded_costs(split, accountant)
        run_costs[0] += missing_legacy_cost
        declared_totals = [
            _get_bound(cost, account, accountant)
            + math.fsum(later for other_id, later in run_costs.items() if other_id >= run_id)
            for (run_id, account), cost in self.declared_costs.items()
            if run_id and account.split == split
        ]
        return max([math.fsum(run_costs.values()), *declared_totals])

    def compute_missing_legacy_costs(self) -> dict[Account, float]:
        """Return what run 0 lacks of the totals that release 0.4.0 announced."""
        missing_costs = {}
        for account, total in self.spending.compute_totals().items():
            # With a limit of 0, a declaration at a lower order offsets nothing.
            costs = self._compute_recorded_costs(account.split, RenyiFilter(account.order, 0, 0))
            if total - costs[0] > _COST_TOLERANCE:
                missing_costs[account] = total - costs[0]
        return missing_costs

    def merge_copy(self, other: "History") -> None:
        counters = msgspec.structs.asdict(other)
        self.spending = self.spending.merge_copy(counters.pop("spending"))
        for name in ("charges", "generations"):
            own = getattr(self, name)
            own |= {key: max(count, own.get(key, 0)) for key, count in counters.pop(name).items()}
        for name, value in counters.items():
            setattr(self, name, max(getattr(self, name), value))

    def _compute_recorded_costs(self, split: Split, accountant: RenyiFilter) -> dict[int, float]:
        costs: dict[int, float] = defaultdict(float)
        for (run_id, mechanism), count in self.charges.items():
            if mechanism.split == split:
                costs[run_id] += count * compute_release_cost(mechanism, accountant.order)
        for key, run in self.spending.runs.items():
            if key[1] == split and not self.has_charges(key, run):
                bound = run.compute_bound(accountant.order)
                bound = accountant.limit if bound is None else bound
                recorded = self.sum_charges(key, run.last_run_id, [accountant.order])
                missing_cost = bound - recorded.costs[accountant.order]
                costs[run.last_run_id or key[0]] += max(0.0, missing_cost)
        for (run_id, account), cost in self.spending.declarations.items():
            if not run_id and account.split == split:
                costs[0] += _get_bound(cost, account, accountant)
        return costs


def _select_filter(accountant: RenyiFilter, max_order: int) -> RenyiFilter:
    if max_order >= accountant.order:
        return accountant
    converted = accountant.convert_to_order(max_order)
    return converted if converted.limit > 0 else accountant


def _get_bound(cost: float, account: Account, accountant: RenyiFilter) -> float:
    """A cost bounds the divergence at lower orders, and not at higher ones."""
    is_bound = accountant.order <= account.order and cost < UNBOUNDED_COST
    return cost if is_bound else accountant.limit
