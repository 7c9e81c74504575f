"""One privacy budget for all enrolments that use the same notes. This module does not import torch.

See journal/budget-follows-notes.md.
"""

import contextlib
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.notes.corpus import SPLITS, Split
from parallax_walk.storage.companion_files import get_companion_path, has_colliding_name
from parallax_walk.storage.continuity import KERNEL_BOOT_ID_PATH
from parallax_walk.storage.spending_file import SpendingEntry, SpendingFile
from parallax_walk.training.privacy.accountant import RenyiFilter, create_filter
from parallax_walk.training.privacy.history import UNBOUNDED_COST, History
from parallax_walk.training.privacy.other_spending import NO_OTHER_SPENDING, OtherSpending

_COPY_SUFFIX = ".notes.json"
# At the default delta, every epsilon from 2 up selects an order of at most this.
_MAX_PRECOMPUTED_ORDER = 16
_REMEDY = (
    "so the site neither trains nor reports; start that node on these notes or, if it never runs "
    "again, have its site removed from its consortium and run `parallax site declare-budget`"
)
_UNKNOWN_MESSAGE = (
    "the spent privacy budget is unknown: these notes were also used as {}, whose recorded "
    f"spending predates a copy, a restore or a reboot, or is for a weaker limit, {_REMEDY}"
)
_UNINFORMED_MESSAGE = (
    "the privacy budget is not shared yet: these notes were also used as {}, whose consortium has "
    f"not recorded this enrolment, {_REMEDY}"
)
_NO_COSTS: dict[str, dict[int, float]] = {split: {2: 0.0} for split in SPLITS}
# Stands for an enrolment that only a reservation or the budget file names. It is unconfirmed.
_LOST_ENTRY = SpendingEntry(0, "lost in a restore", _NO_COSTS)

Entries = dict[str, SpendingEntry]


class SharedSpending:
    """Without a `notes_directory` and an `enrolment_id`, nothing is shared.

    `history` is that of the budget file at `budget_path`. `is_known` is False while it is known
    to lack releases.
    """

    def __init__(
        self, budget_path: Path, notes_directory: str | None = None, enrolment_id: str = ""
    ) -> None:
        self._budget_file = str(budget_path).encode(errors="replace").decode()
        self._enrolment_id = enrolment_id
        self._file = None
        if notes_directory and enrolment_id:
            copy_path = get_companion_path(budget_path, _COPY_SUFFIX)
            self._file = SpendingFile(Path(notes_directory), enrolment_id, copy_path)
        self.paths = [self._file.path] if self._file else []

    def read_entries(self) -> Entries:
        """Create no file and wait for no lock."""
        return self._file.read_spending().entries if self._file else {}

    def read_others(self, history: History, accountant: RenyiFilter) -> OtherSpending:
        """Create no file and wait for no lock."""
        entries = self.read_entries()
        self._join_entries(entries, history, accountant)
        return self._sum_others(entries, accountant)

    def count_visits(self, history: History, settings: PrivacySettings) -> int:
        """Return the committed private visits of all enrolments."""
        others = self.read_others(history, create_filter(settings.epsilon, settings.delta))
        return history.committed_visit_count + others.visit_count

    @contextlib.contextmanager
    def record_costs(
        self,
        history: History,
        accountant: RenyiFilter,
        is_known: bool = True,
        max_order: int = 0,
        witnessed_ids: Collection[str] = (),
    ) -> Iterator[OtherSpending]:
        """Lock out the other enrolments, and store the costs of `history` unless the block raises.

        They are stored at the orders that others use, and at all up to `max_order`.
        """
        if self._file is None:
            yield NO_OTHER_SPENDING
            return
        with self._file.edit_spending() as spending:
            entries = spending.entries
            self._join_entries(entries, history, accountant)
            history.add_enrolments(self._select_others(entries))
            yield self._sum_others(entries, accountant)
            orders = {min(entry.costs["training"]) for entry in entries.values()}
            orders = {max(accountant.order, order) for order in (*orders, *range(max_order + 1))}
            self._update_own_entry(entries, history, accountant, sorted(orders), is_known)
            own = entries[self._enrolment_id]
            known_ids = tuple(sorted({*own.known_enrolment_ids, *witnessed_ids}))
            _set_entry(entries, self._enrolment_id, replace(own, known_enrolment_ids=known_ids))

    def publish_costs(
        self,
        history: History,
        accountant: RenyiFilter,
        is_known: bool,
        witnessed_ids: Collection[str],
    ) -> None:
        """Store the costs also for a later consortium that has a stricter limit."""
        if self._file is not None and self._file.path.parent.is_dir():
            with self.record_costs(
                history, accountant, is_known, _MAX_PRECOMPUTED_ORDER, witnessed_ids
            ):
                pass

    def apply_declaration(
        self, history: History, accountant: RenyiFilter, shares: Mapping[Split, float]
    ) -> dict[Split, float]:
        """End the entries that prevent releases, and return `shares` less all ended ones."""
        entries: Entries = {}
        enrolment_ids = {*self.read_entries(), *history.other_enrolment_ids}
        if self._file is not None and enrolment_ids - {self._enrolment_id}:
            with self._file.edit_spending() as spending:
                entries = spending.entries
                self._join_entries(entries, history, accountant)
                for key, entry in self._select_others(entries).items():
                    if _is_unknown(entry, accountant.order) or self._is_uninformed(entry):
                        costs = {
                            split: known | {accountant.order: _get_bound(known, accountant.order)}
                            for split, known in entry.costs.items()
                        }
                        _set_entry(entries, key, replace(entry, costs=costs, has_ended=True))
        ended = {key: entry for key, entry in entries.items() if entry.has_ended}
        ended_costs = self._sum_others(ended, accountant).costs
        return {
            split: share if share >= 1 else max(0.0, share - ended_costs[split] / accountant.limit)
            for split, share in shares.items()
        }

    def _read_boot_and_mount_id(self) -> str:
        return f"{_read_boot_id()} {self._file and self._file.read_mount_identity()}"

    def _select_others(self, entries: Entries) -> Entries:
        return {key: entry for key, entry in entries.items() if key != self._enrolment_id}

    def _is_uninformed(self, entry: SpendingEntry) -> bool:
        """Return whether that enrolment could forget this one in a restore, and spend its share."""
        return not entry.has_ended and self._enrolment_id not in entry.known_enrolment_ids

    def _join_entries(self, entries: Entries, history: History, accountant: RenyiFilter) -> None:
        """Mark the entries that may be outdated, and take over that of a former enrolment.

        All enrolments share one cohort, so what any has spent on a retired one no longer counts.
        """
        if self._file is None:
            return
        for entry in entries.values():
            history.merge_cohort(entry.cohort)
        for key, entry in entries.items():
            if entry.cohort.number < history.cohort.number:
                entries[key] = replace(entry, costs=_NO_COSTS, visit_count=0, cohort=history.cohort)
        for lost_id in {*history.other_enrolment_ids} - {*entries, self._enrolment_id}:
            entries[lost_id] = _LOST_ENTRY
        # A restore from a disk image keeps every ctime, but needs a reboot or a new mount.
        for key, entry in self._select_others(entries).items():
            if entry.boot_id != self._read_boot_and_mount_id():
                entries[key] = replace(entry, boot_id="")
        key = self._file.read_previous_enrolment() or ""
        previous = self._select_others(entries).get(key)
        if previous is None or previous.has_successor:
            return
        # The copy is then that of another budget file, whose costs this one does not include.
        if has_colliding_name(Path(self._budget_file), Path(previous.budget_file)):
            return
        # The earlier entry keeps only what the budget file has lost since.
        costs: dict[str, dict[int, float]] = {
            split: {
                order: max(0.0, cost - _compute_bound(history, split, accountant, order))
                for order, cost in previous.costs[split].items()
            }
            for split in SPLITS
        }
        has_ended = previous.has_ended or bool(previous.boot_id)
        previous = replace(previous, costs=costs, has_ended=has_ended, has_successor=True)
        visit_count = max(0, previous.visit_count - history.committed_visit_count)
        _set_entry(entries, key, replace(previous, visit_count=visit_count))

    def _update_own_entry(
        self,
        entries: Entries,
        history: History,
        accountant: RenyiFilter,
        orders: list[int],
        is_known: bool,
    ) -> None:
        previous = entries.get(self._enrolment_id)
        costs: dict[str, dict[int, float]] = {}
        for split in SPLITS:
            compute_bound = partial(_compute_bound, history, split, accountant)
            known = dict(previous.costs[split]) if previous else {}
            if orders - known.keys() or known[accountant.order] != compute_bound(accountant.order):
                known = {order: compute_bound(order) for order in orders}
            costs[split] = known
        boot_id = self._read_boot_and_mount_id() if is_known else ""
        if previous is not None and not (is_known and history.is_verified):
            # The consortium has yet to show that the budget file is the newest.
            boot_id = previous.boot_id
            for split in SPLITS:
                for order, cost in costs[split].items():
                    costs[split][order] = max(cost, _get_bound(previous.costs[split], order))
        entry = SpendingEntry(
            0,
            self._budget_file,
            costs,
            boot_id,
            visit_count=history.committed_visit_count,
            known_enrolment_ids=(previous.known_enrolment_ids if previous else tuple(entries)),
            cohort=history.cohort,
        )
        _set_entry(entries, self._enrolment_id, entry)

    def _sum_others(self, entries: Entries, accountant: RenyiFilter) -> OtherSpending:
        others, order = self._select_others(entries), accountant.order
        costs = {
            split: min(
                accountant.limit,
                sum(_get_bound(entry.costs[split], order) for entry in others.values()),
            )
            for split in SPLITS
        }
        budget_files = tuple(sorted({entry.budget_file for entry in others.values()}))
        error = None
        if names := _list_names(others, partial(_is_unknown, order=order)):
            error = _UNKNOWN_MESSAGE.format(names)
        elif names := _list_names(others, self._is_uninformed):
            error = _UNINFORMED_MESSAGE.format(names)
        visit_count = sum(entry.visit_count for entry in others.values())
        return OtherSpending(costs, budget_files, error, visit_count)


def _list_names(entries: Entries, predicate: Callable[[SpendingEntry], bool]) -> str:
    return ", ".join(
        f"{key} ({entry.budget_file})" for key, entry in entries.items() if predicate(entry)
    )


def _set_entry(entries: Entries, key: str, entry: SpendingEntry) -> None:
    """Give a changed entry a serial above those in all copies, including the lost ones."""
    serial = entries[key].serial if key in entries else 0
    if entries.get(key) != replace(entry, serial=serial):
        entries[key] = replace(entry, serial=max(serial + 1, time.time_ns() // 1000))


def _compute_bound(history: History, split: Split, accountant: RenyiFilter, order: int) -> float:
    """Return UNBOUNDED_COST in place of the limit, which `history` assumes for an unknown cost."""
    if order > accountant.order:
        accountant = accountant.convert_to_order(order)
    selected, cost = history.select_filter(split, accountant)
    return cost if selected == accountant and cost < accountant.limit else UNBOUNDED_COST


def _get_bound(costs: dict[int, float], order: int) -> float:
    """A cost bounds all lower orders. Return 0 if `costs` has no bound for `order`."""
    return min((cost for known, cost in costs.items() if known >= order), default=0.0)


def _is_unknown(entry: SpendingEntry, order: int) -> bool:
    lacks_bound = any(max(costs) < order and min(costs.values()) for costs in entry.costs.values())
    return lacks_bound or not (entry.boot_id or entry.has_ended)


def _read_boot_id() -> str:
    return KERNEL_BOOT_ID_PATH.read_text().strip()
