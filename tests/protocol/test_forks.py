"""What two committed records show about their histories."""

import pytest

from parallax_walk.protocol.forks import (
    Fork,
    is_ancestry_hidden,
    is_conflict,
    is_same_history,
    may_have_other_history,
)
from parallax_walk.protocol.holder import MAX_EARLIER_ELECTION_COUNT
from parallax_walk.protocol.records import Ballot, Kind, LedgerRow
from tests.protocol.chains import SECOND_BALLOT, append_record, create_started_chain

FIRST = create_started_chain(6)


def create_branch(entry_count, ballot=SECOND_BALLOT, update_count=8):
    """Return the history in which an election follows the first `entry_count` entries of FIRST."""
    chain = append_record(FIRST.get_prefix(entry_count), Kind.REGENERATE, ballot=ballot)
    for _ in range(update_count):
        chain = append_record(chain)
    return chain


def create_recovery(chain):
    return append_record(chain, Kind.RECOVER, generation=1).tail


def test_conflict_is_found_between_distant_records_and_never_within_one_history():
    records = [entry.record for entry in create_branch(3).entries]
    assert not any(is_conflict(a, b) for a in records for b in records)
    assert all(is_conflict(entry.record, b) for entry in FIRST.entries[3:] for b in records[3:])


def test_elections_after_the_same_record_conflict():
    first, second = create_branch(3), create_branch(3, Ballot(3, 2, 1), update_count=4)
    assert is_conflict(first.tail, second.tail)


def test_neighboring_slots_conflict_even_in_one_election():
    skipped = append_record(FIRST.get_prefix(6), Kind.SKIP)
    assert is_conflict(FIRST.tail, skipped.tail)
    assert is_conflict(skipped.tail, append_record(FIRST).tail)


@pytest.mark.parametrize("field", ["epoch", "term", "step"])
def test_counter_that_falls_is_a_conflict(field):
    newer = FIRST.tail.replace_fields(slot=20, election_slot=19, earlier_elections=())
    assert not is_conflict(FIRST.tail, newer)
    assert is_conflict(FIRST.tail.replace_fields(**{field: 9}), newer)


def test_records_of_different_generations_never_conflict():
    assert not is_conflict(FIRST.tail, create_recovery(FIRST.get_prefix(6)))


def test_ancestry_is_hidden_only_by_more_elections_than_a_record_lists():
    older = FIRST.entries[2].record
    chain = create_branch(4)
    for number in range(MAX_EARLIER_ELECTION_COUNT):
        assert is_same_history(older, chain.tail)
        assert is_conflict(FIRST.tail, chain.tail)
        chain = append_record(chain, Kind.REGENERATE, ballot=Ballot(3 + number, 2, 1))
    chain = append_record(chain, Kind.REGENERATE, ballot=Ballot(99, 2, 1))
    for record in (older, FIRST.tail):
        assert not is_ancestry_hidden(record, chain.tail), "the walk has not started"
        started = record.replace_fields(walk_state_hash=b"started")
        assert is_ancestry_hidden(started, chain.tail)
        assert not is_same_history(chain.tail, started)
        assert not is_ancestry_hidden(started.replace_fields(kind=Kind.RECOVER), chain.tail)
        assert not is_ancestry_hidden(started, create_recovery(chain))
    assert not is_ancestry_hidden(older, FIRST.tail)
    assert not is_ancestry_hidden(older, create_branch(3, update_count=0).tail)
    assert not is_ancestry_hidden(older, create_recovery(create_branch(4)))
    assert not is_ancestry_hidden(older.replace_fields(epoch=9), create_branch(4).tail)
    assert not is_ancestry_hidden(create_branch(3).entries[3].record, create_branch(3).tail)


@pytest.mark.parametrize("has_proof", [False, True])
def test_site_keeps_its_history_only_if_the_recovery_continues_it(has_proof):
    second = create_branch(3)
    fork = Fork(LedgerRow(FIRST.tail, None), LedgerRow(second.tail, None)) if has_proof else None
    assert may_have_other_history(FIRST.tail, create_recovery(second), fork)
    assert not may_have_other_history(second.tail, create_recovery(second), fork)


def test_proof_of_a_fork_counts_although_a_later_election_hides_it_from_the_recovery():
    second = create_branch(3)
    fork = Fork(LedgerRow(FIRST.tail, None), LedgerRow(second.tail, None))
    recovery = create_recovery(append_record(second, Kind.REGENERATE, ballot=Ballot(3, 2, 1)))
    assert may_have_other_history(FIRST.tail, recovery, fork)


def test_recovery_that_continues_neither_history_of_a_fork_may_leave_both():
    fork = Fork(LedgerRow(FIRST.tail, None), LedgerRow(create_branch(3).tail, None))
    for anchor in (fork.own_row.record, fork.other_row.record):
        assert may_have_other_history(anchor, create_recovery(create_branch(2)), fork)
