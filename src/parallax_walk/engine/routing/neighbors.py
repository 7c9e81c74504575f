"""What this site knows about its direct neighbors."""

from parallax_walk.engine.messages import NeighborStatus
from parallax_walk.protocol.records import Holder, Record


class Neighbors:
    def __init__(self) -> None:
        # The newest status of each live neighbor, or None before the first one arrives.
        self.statuses: dict[int, NeighborStatus | None] = {}
        # A running process beyond the neighbors, and its anchor whose ancestry is hidden.
        self.distant_anchor: tuple[Holder, Record] | None = None

    def get_anchors(self) -> dict[int, Record]:
        """Return the anchors of the neighbors and `distant_anchor`, by site."""
        anchors = {site: status.committed.anchor for site, status in self.list_statuses()}
        if self.distant_anchor is not None:
            process, anchor = self.distant_anchor
            anchors.setdefault(process.site, anchor)
        return anchors

    def has_election_after(self, slot: int) -> bool:
        """Return whether the newest election of one of `get_anchors` follows `slot`."""
        for status in self.statuses.values():
            if status is not None and status.committed.anchor.election_slot > slot:
                return True
        if self.distant_anchor is None:
            return False
        return self.get_anchors()[self.distant_anchor[0].site].election_slot > slot

    def list_live(self) -> list[int]:
        return sorted(self.statuses)

    def has_any_outside(self, sites: frozenset[int]) -> bool:
        return not sites.issuperset(self.statuses)

    def list_statuses(self) -> list[tuple[int, NeighborStatus]]:
        return [(site, status) for site, status in self.statuses.items() if status is not None]
