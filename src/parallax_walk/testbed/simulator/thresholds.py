"""The documented quorum sizes and bounds. They are independent of the rules that they check."""

from collections.abc import Callable, Iterable, Set

from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.records import Record


def get_witness_count(member_count: int) -> int:
    return max(member_count // 2 + 1, min(member_count, 4))


def get_answer_count(member_count: int) -> int:
    """Return the number of members that can replace a committee."""
    overlap_count = member_count - get_witness_count(member_count) + 4
    return min(member_count, max((3 * member_count + 4) // 5, overlap_count))


def get_rollback_limit(member_count: int) -> int:
    """Return the fewest unnoticed rollbacks that may lose a saved update."""
    return get_witness_count(member_count) + get_answer_count(member_count) - member_count


def get_max_wait_turns(member_count: int) -> int:
    """Return the bound of docs/walk.md for a site that stays on the route."""
    return max(2 * member_count - 1, member_count + 16)


def get_max_excluded_turns(member_count: int) -> int:
    """Return the most turns that a time off the route adds to that."""
    return max(1024, 8 * member_count)


def list_members(manifest: Manifest) -> set[int]:
    return {index for index, site in enumerate(manifest.sites) if not site.removed}


def list_memberships(record: Record, manifest: Manifest) -> list[set[int]]:
    """Return each list of members in `record`, or else that of `manifest`."""
    lists = [set(range(count)).difference(removed) for count, removed in record.memberships]
    return lists or [list_members(manifest)]


def has_threshold(
    memberships: Iterable[Set[int]], sites: Set[int], get_count: Callable[[int], int]
) -> bool:
    return all(len(members & sites) >= get_count(len(members)) for members in memberships)
