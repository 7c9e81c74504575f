"""Protocol levels, which let sites of adjacent releases run together.

A level names the messages, records and rules that are in force. The ledger decides it, so every
site changes at the same slot. docs/upgrades.md says what a release may change at which level.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple, TypeVar

from parallax_walk.protocol.quorums import get_replacement_quorum_size, get_witness_quorum_size

T = TypeVar("T")


class LevelRange(NamedTuple):
    lowest: int
    highest: int

    def has_level(self, level: int) -> bool:
        return self.lowest <= level <= self.highest


SUPPORTED_LEVELS = LevelRange(1, 1)


def get_activation_quorum_size(member_count: int) -> int:
    """Return a replacement quorum, so that the sites that go on can resume after a blackout.

    Where that is every member, one may be left behind if the others are a witness quorum.
    """
    size = min(get_replacement_quorum_size(member_count), member_count - 1)
    return max(size, get_witness_quorum_size(member_count))


def find_largest_component(neighbors: Mapping[T, Iterable[T]]) -> frozenset[T]:
    """Return the most keys that are connected through keys. A site left behind relays nothing."""
    remaining, largest = set(neighbors), frozenset[T]()
    while len(remaining) > len(largest):
        component = [remaining.pop()]
        for site in component:
            component += (found := remaining.intersection(neighbors[site]))
            remaining -= found
        largest = max(largest, frozenset(component), key=len)
    return largest
