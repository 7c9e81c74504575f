"""What this site knows about its direct neighbors."""

from parallax_walk.engine.messages import NeighborStatus


class Neighbors:
    def __init__(self) -> None:
        # The newest status of each live neighbor, or None before the first one arrives.
        self.statuses: dict[int, NeighborStatus | None] = {}

    def list_live(self) -> list[int]:
        return sorted(self.statuses)

    def has_any_outside(self, sites: frozenset[int]) -> bool:
        return not sites.issuperset(self.statuses)

    def list_statuses(self) -> list[tuple[int, NeighborStatus]]:
        return [(site, status) for site, status in self.statuses.items() if status is not None]
