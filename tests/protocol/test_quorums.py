"""The sizes of the quorums of members, and the lists in which they are counted."""

import pytest

from parallax_walk.protocol import quorums
from parallax_walk.protocol.leases import RECOVERY_DELAY_S, may_publish
from parallax_walk.protocol.records import MemberList
from parallax_walk.protocol.versions import Version
from tests.protocol.chains import create_started_chain

OLD, NEW, NEWEST = MemberList(10), MemberList(30), MemberList(30, (4,))


def create_record(*memberships, **changes):
    return create_started_chain().anchor.replace_fields(memberships=memberships, **changes)


def get_sizes(count):
    return quorums.get_witness_quorum_size(count), quorums.get_replacement_quorum_size(count)


def test_quorums_share_four_members_or_all_at_every_size():
    for count in range(1, 3000):
        witness_size, replacement_size = get_sizes(count)
        assert count / 2 < witness_size <= replacement_size <= count
        assert witness_size + replacement_size - count >= min(count, 4)


@pytest.mark.parametrize(
    ("count", "expected"),
    [(4, (4, 4)), (7, (4, 7)), (8, (5, 7)), (24, (13, 15)), (600, (301, 360))],
)
def test_quorum_sizes(count, expected):
    assert get_sizes(count) == expected


def test_replacement_can_miss_four_acceptors_from_14_members_on():
    counts = range(1, 100)
    fenced = [item for item in counts if quorums.is_committee_always_fenced([set(range(item))])]
    assert fenced == list(range(1, 14))


@pytest.mark.parametrize(
    ("parent", "witnessed", "manifest_list", "witness_count", "expected"),
    [
        ((), (), OLD, 10, (OLD,)),
        ((OLD,), (OLD,), NEW, 17, (OLD,)),
        ((OLD,), (OLD,), NEW, 30, (OLD, NEW)),
        ((OLD, NEW), (OLD,), NEW, 30, (OLD, NEW)),
        ((OLD, NEW), (OLD,), NEWEST, 30, (OLD, NEW, NEWEST)),
        ((OLD, NEW), (OLD, NEW), NEW, 17, (OLD, NEW)),
        ((OLD, NEW), (OLD, NEW), NEW, 18, (NEW,)),
        ((NEW,), (NEW,), NEWEST, 16, (NEW, NEWEST)),
        ((OLD, NEW), (OLD, NEW), NEWEST, 30, (NEW, NEWEST)),
    ],
)
def test_old_list_ends_once_the_new_one_is_witnessed_and_has_a_quorum(
    parent, witnessed, manifest_list, witness_count, expected
):
    records, sites = (create_record(*parent), create_record(*witnessed)), set(range(witness_count))
    assert quorums.plan_memberships(*records, manifest_list, sites, sites) == expected


@pytest.mark.parametrize(("inherited_list", "expected"), [(None, 1), (OLD, 1), (NEW, 2)])
def test_confirmation_needs_the_lists_that_a_replacement_inherited(inherited_list, expected):
    record = create_record(OLD, NEW, NEWEST, inherited_list=inherited_list)
    assert quorums.count_fencing_lists(record) == expected


def test_only_the_first_publication_after_a_replacement_waits_for_leases():
    assert may_publish(create_record(), 0)
    assert not may_publish(create_record(leased_step=0), RECOVERY_DELAY_S - 1)
    assert may_publish(create_record(leased_step=0), RECOVERY_DELAY_S)
    assert may_publish(create_record(leased_step=0, published=Version(1, b"", 0)), 0)


def test_acceptor_outside_the_lists_of_a_record_is_counted_in_the_manifest():
    assert quorums.list_voting_memberships(create_record(OLD), NEW) == [set(range(10))]
    assert quorums.list_voting_memberships(create_record(MemberList(6)), NEW) == [set(range(30))]
