"""Every site's reservation, and the proof that a copy of them is complete.

Reservations are grouped in batches, of which each names its parent. A record names only the newest
batch, and a holder may replace it only by a descendant. So a table that has merged the batch of a
witnessed record, and all its ancestors, has every reservation under which a result was released.
A lossy recovery starts a new line of batches. The root of a line has an id of at most 0.
"""

from collections.abc import Mapping, Sequence

import msgspec

from parallax_walk.protocol.quorums import has_replacement_quorum, has_witness_quorum
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.reservations import Guarantee, Reservation, ShareStart, select_stricter

MAX_BATCH_COUNT = 64


class SiteEntry(msgspec.Struct, frozen=True, array_like=True):
    reservation: Reservation | None = None
    guarantee: Guarantee | None = None
    # The strictest guarantee with which the site ran before it could confirm its enrolment.
    provisional_guarantee: Guarantee | None = None
    # Release 0.6.0 drops this field, so no comparison of two sites' entries may include it.
    share_start: ShareStart | None = None

    def merge_copy(self, other: "SiteEntry") -> "SiteEntry":
        own = self.reservation
        return SiteEntry(
            own.merge_copy(other.reservation) if own else other.reservation,
            select_stricter(self.guarantee, other.guarantee),
            select_stricter(self.provisional_guarantee, other.provisional_guarantee),
            max(filter(None, [self.share_start, other.share_start]), default=None),
        )


class Batch(msgspec.Struct, frozen=True, array_like=True):
    batch_id: int
    parent_id: int
    step_offset: int
    # By site id, which outlasts a change of the site's index.
    entries: dict[str, SiteEntry]


def select_batch_id(parent: Record, lineage: Sequence[int]) -> int:
    """Return the batch for a child of `parent`. `lineage` is a batch, followed by its ancestors."""
    return lineage[0] if parent.reservation_batch_id in lineage else parent.reservation_batch_id


class TableState(msgspec.Struct, array_like=True):
    """What a table is known to contain."""

    # Identifies the line of batches.
    step_offset: int = 0
    # Whether it has the entries from before the root. No record vouches for those.
    has_earlier_entries: bool = False
    # Until then, the members whose earlier entries it has, and those of them that lost none.
    merged_sites: frozenset[int] = frozenset()
    intact_sites: frozenset[int] = frozenset()
    # The parents of the newest merged batches, and the batches whose ancestors are all merged too.
    parent_ids: dict[int, int] = {}
    complete_ids: list[int] = []
    has_lost_entries: bool = False


class ReservationTable:
    """An entry from an abandoned batch does no harm: it bounds its site's spending as well."""

    def __init__(self, site: int, state: TableState, entries: dict[str, SiteEntry]) -> None:
        self._site = site
        self.state = state
        self.entries = entries

    def start_line(self, step_offset: int) -> None:
        is_intact = self.state.has_earlier_entries and not self.state.has_lost_entries
        self.state = TableState(step_offset, has_lost_entries=not is_intact)

    def merge_entries(self, entries: Mapping[str, SiteEntry]) -> list[str]:
        """Return the site ids whose entries have changed."""
        changes = {
            site_id: merged
            for site_id, entry in entries.items()
            if (merged := entry.merge_copy(self.entries.get(site_id, SiteEntry())))
            != self.entries.get(site_id)
        }
        self.entries |= changes
        return list(changes)

    def record_batch(self, batch: Batch) -> None:
        """Call this after merging the entries of `batch`."""
        self._record_parent(batch.batch_id, batch.parent_id)

    def record_table(self, other: TableState) -> None:
        """Call this after merging all entries of a table of the same line."""
        state = self.state
        state.has_earlier_entries |= other.has_earlier_entries
        state.merged_sites |= other.merged_sites
        state.intact_sites |= other.intact_sites
        for batch_id in other.complete_ids:
            self._record_complete(batch_id)
        for batch_id, parent_id in reversed(other.parent_ids.items()):
            self._record_parent(batch_id, parent_id)

    def list_lineage(self, batch_id: int) -> list[int]:
        """Return `batch_id` and its ancestors, up to the first that is not merged."""
        lineage, parent_ids = [batch_id], self.state.parent_ids
        while lineage[-1] in parent_ids and len(lineage) <= MAX_BATCH_COUNT:
            lineage.append(parent_ids[lineage[-1]])
        return lineage

    def check_completeness(self, batch_id: int) -> bool:
        """Return whether the table has the entries of `batch_id` and of all its ancestors."""
        complete_ids = self.state.complete_ids
        if batch_id <= 0 or batch_id in complete_ids:
            return True
        is_complete = self.state.parent_ids.get(batch_id) in complete_ids or any(
            item <= 0 or item in complete_ids for item in self.list_lineage(batch_id)
        )
        # Many abandoned children can displace their parent from `complete_ids`.
        is_complete = is_complete or batch_id in map(self.state.parent_ids.get, complete_ids)
        if is_complete:
            self._record_complete(batch_id)
        return is_complete

    def add_own_entries(self) -> None:
        self.state.merged_sites |= {self._site}
        if not self.state.has_lost_entries:
            self.state.intact_sites |= {self._site}

    def has_enough_tables(self, members: frozenset[int]) -> bool:
        """Return whether the merged tables stand for all entries from before the root.

        A lossy recovery suggests disk images, so it takes as many as a committee's replacement.
        """
        state = self.state
        if state.step_offset:
            return has_replacement_quorum([members], state.intact_sites)
        return has_witness_quorum([members], state.intact_sites)

    def _record_parent(self, batch_id: int, parent_id: int) -> None:
        self.state.parent_ids[batch_id] = parent_id
        self.check_completeness(parent_id)
        self.check_completeness(batch_id)
        if len(self.state.parent_ids) > MAX_BATCH_COUNT:
            del self.state.parent_ids[next(iter(self.state.parent_ids))]

    def _record_complete(self, batch_id: int) -> None:
        if batch_id not in self.state.complete_ids:
            self.state.complete_ids = [*self.state.complete_ids, batch_id][-MAX_BATCH_COUNT:]
