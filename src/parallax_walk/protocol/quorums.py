"""The two quorums of members, and the lists of members in which they are counted.

A witness quorum makes a record final, and a replacement quorum replaces a committee. A saved
update is lost only if every member that two such quorums share is rolled back unnoticed.
"""

from collections.abc import Set
from functools import lru_cache

from parallax_walk.protocol.committees import get_committee_size
from parallax_walk.protocol.records import MemberList, Record, get_quorum_size

REPLACEMENT_PERCENT = 60
# The fewest members that the two quorums share, in a consortium that has as many.
MIN_SHARED_COUNT = 4


def get_witness_quorum_size(member_count: int) -> int:
    return get_quorum_size(member_count)


def get_replacement_quorum_size(member_count: int) -> int:
    share_count = -(-REPLACEMENT_PERCENT * member_count // 100)
    overlap_count = member_count - get_witness_quorum_size(member_count) + MIN_SHARED_COUNT
    return min(member_count, max(share_count, overlap_count))


@lru_cache(16)
def list_members(member_list: MemberList) -> frozenset[int]:
    return frozenset(range(member_list.site_count)).difference(member_list.removed_sites)


def list_memberships(record: Record, manifest_list: MemberList) -> list[frozenset[int]]:
    """Return the members of each list of `record`. One without lists uses `manifest_list`."""
    return [list_members(item) for item in record.memberships or (manifest_list,)]


def count_fencing_lists(record: Record) -> int:
    """Return how many lists of `record` must answer to show that its configuration is current.

    The lists that the configuration appended itself need not. Added members start empty, so a new
    list may have no quorum until they have rejoined.
    """
    lists, inherited = record.memberships, record.inherited_list
    return 1 + (lists.index(inherited) if inherited in lists else 0)


def has_witness_quorum(memberships: list[frozenset[int]], sites: Set[int]) -> bool:
    return all(len(item & sites) >= get_witness_quorum_size(len(item)) for item in memberships)


def has_replacement_quorum(memberships: list[frozenset[int]], sites: Set[int]) -> bool:
    return all(len(item & sites) >= get_replacement_quorum_size(len(item)) for item in memberships)


def is_committee_always_fenced(memberships: list[frozenset[int]]) -> bool:
    """Return whether the members outside any replacement quorum are too few to certify a record."""
    absent_count = sum(len(item) - get_replacement_quorum_size(len(item)) for item in memberships)
    return absent_count < get_quorum_size(get_committee_size(min(map(len, memberships))))


def can_committee_admit(memberships: list[frozenset[int]], is_restored: bool) -> bool:
    """Return whether the acceptors' replies prove that a disk without state forgot no promise.

    A wiped or restored disk may also have forgotten a recovery, which fences only a majority.
    """
    if not is_restored:
        return is_committee_always_fenced(memberships)
    sizes = [get_witness_quorum_size(len(item)) for item in memberships]
    absent_count = min(
        sum(map(len, memberships)) - sum(sizes), len(frozenset().union(*memberships)) - max(sizes)
    )
    quorum_size = get_quorum_size(get_committee_size(min(map(len, memberships))))
    return absent_count < quorum_size and is_committee_always_fenced(memberships)


def list_voting_memberships(record: Record, manifest_list: MemberList) -> list[frozenset[int]]:
    """Like `list_memberships`, but use the manifest's list if an acceptor is in no other yet."""
    memberships = list_memberships(record, manifest_list)
    is_listed = all(any(site in item for item in memberships) for site, _ in record.child_acceptors)
    return memberships if is_listed else [list_members(manifest_list)]


def plan_memberships(
    parent: Record,
    witnessed: Record,
    manifest_list: MemberList,
    witness_sites: Set[int],
    writable_sites: Set[int],
) -> tuple[MemberList, ...]:
    """Return the lists for a child of `parent`, which descends from `witnessed`.

    A new list is appended once `writable_sites` suffice for it, and both quorums are then needed in
    each list. The old lists end once a record with the new one is witnessed, and `witness_sites`,
    which have not lost state, suffice for it.
    """
    lists = parent.memberships
    if not lists:
        return (manifest_list,)
    is_superseded = len(lists) > 1 and witnessed.memberships[-1:] == lists[-1:]
    if is_superseded and _can_switch(lists[0], lists[-1], witness_sites):
        lists = lists[-1:]
    is_due = manifest_list not in lists and _can_switch(lists[-1], manifest_list, writable_sites)
    return (*lists, manifest_list) if is_due else lists


def _can_switch(old: MemberList, new: MemberList, sites: Set[int]) -> bool:
    """An added member that has never run would not count after a blackout, unlike an absent one."""
    has_quorum = has_replacement_quorum if new.site_count > old.site_count else has_witness_quorum
    return has_quorum([list_members(new)], sites)
