from itertools import combinations
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from parallax_walk.errors import InvalidMessageError
from parallax_walk.protocol import state as replica_state
from parallax_walk.protocol.acceptor import (
    AcceptorState,
    accept_proposal,
    learn_commit,
    promise_ballot,
)
from parallax_walk.protocol.candidate import has_quorum, select_chain, select_promised_chain
from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.inputs import LearnChain
from parallax_walk.protocol.machine import apply_input
from parallax_walk.protocol.reads import is_published_step_confirmed
from parallax_walk.protocol.records import (
    INITIAL_BALLOT,
    Certificate,
    Holder,
    Kind,
    Signature,
    Voter,
    get_quorum_size,
)
from parallax_walk.protocol.rejoin import Identity
from parallax_walk.protocol.state import WitnessState
from parallax_walk.protocol.versions import Version
from tests.protocol.chains import (
    FIRST_BALLOT,
    NEXT_VOTERS,
    SECOND_BALLOT,
    VOTERS,
    append_record,
    commit_entry,
    create_started_chain,
)


def create_state(chain, ballot=FIRST_BALLOT):
    return AcceptorState(chain, ballot, ballot)


def create_replica_state(site, voter_id):
    acceptor = create_state(create_started_chain())
    return replica_state.create_state(
        Holder(site, 1), acceptor, WitnessState(acceptor.chain, acceptor.chain), Identity(voter_id)
    )


def learn_chain(state, chain):
    """Every signature is valid."""
    environment = SimpleNamespace(
        manifest_serial=0,
        max_protocol_level=1,
        site_keys=[[b""]] * 7,
        verify_signature=lambda *args: True,
    )
    return apply_input(state, LearnChain(chain), environment).state


@pytest.mark.parametrize("acceptor_count", range(1, 12))
def test_quorums_intersect_and_outnumber_three_restores(acceptor_count):
    quorum_size = get_quorum_size(acceptor_count)
    assert acceptor_count < 2 * quorum_size <= 2 * acceptor_count
    assert quorum_size > 3 or quorum_size == acceptor_count


def test_wiped_store_does_not_count_toward_a_quorum():
    anchor = create_started_chain().anchor
    assert has_quorum(anchor, VOTERS[:4])
    assert not has_quorum(anchor, [*VOTERS[:3], Voter(3, 999)])


def test_promise_fences_the_holder():
    chain = create_started_chain(1)
    state = promise_ballot(create_state(chain.get_prefix(1)), SECOND_BALLOT)
    assert accept_proposal(state, Proposal(FIRST_BALLOT, chain), 1) is None
    assert promise_ballot(state, FIRST_BALLOT) is None


def test_delayed_proposal_does_not_shorten_the_accepted_chain():
    chain = create_started_chain(3)
    state = create_state(chain)
    assert accept_proposal(state, Proposal(FIRST_BALLOT, chain.get_prefix(2)), 1) is state


def test_longer_conflicting_chain_of_the_same_ballot_is_refused():
    base = create_started_chain()
    conflicting = append_record(append_record(base, Kind.SKIP))
    state = create_state(append_record(base))
    assert accept_proposal(state, Proposal(FIRST_BALLOT, conflicting), 2) is None


def test_new_ballot_is_accepted_only_with_its_regenerate_record():
    chain = append_record(create_started_chain(2), Kind.REGENERATE, ballot=SECOND_BALLOT)
    state, proposal = create_state(chain.get_prefix(3)), Proposal(SECOND_BALLOT, chain)
    assert accept_proposal(state, proposal, 1) is None
    assert accept_proposal(state, proposal, 3).chain == chain


def test_next_term_gets_no_vote_before_the_closing_record_commits():
    chain = append_record(append_record(create_started_chain(), next_acceptors=NEXT_VOTERS))
    state, proposal = create_state(chain.get_prefix(1)), Proposal(FIRST_BALLOT, chain)
    assert accept_proposal(state, proposal, 2) is None
    committed = commit_entry(chain, 1)
    state = learn_commit(promise_ballot(state, SECOND_BALLOT), committed)
    assert state.promised_ballot == INITIAL_BALLOT
    assert accept_proposal(state, proposal.rebase(committed), 1).chain.tail == chain.tail


def test_commit_keeps_the_promise_and_the_accepted_descendants():
    chain = create_started_chain(3)
    state = learn_commit(AcceptorState(chain, SECOND_BALLOT, FIRST_BALLOT), commit_entry(chain, 1))
    assert state.promised_ballot == SECOND_BALLOT
    assert state.chain.entries == chain.entries[1:]


def test_commit_discards_a_conflicting_accepted_chain():
    base = create_started_chain()
    committed = commit_entry(append_record(base, Kind.REGENERATE, ballot=SECOND_BALLOT))
    state = learn_commit(create_state(create_started_chain(3)), committed)
    assert state == create_state(committed, SECOND_BALLOT)


@pytest.mark.parametrize(("voter_id", "is_exposed"), [(100, True), (101, False)])
def test_forgotten_vote_ends_only_the_voter_id_that_the_site_was_named_with(voter_id, is_exposed):
    certificate = Certificate(FIRST_BALLOT, tuple(Signature(site, b"") for site in range(4)))
    chain = Chain(certificate, create_started_chain(1).entries[1:])
    state = learn_chain(create_replica_state(0, voter_id), chain)
    assert state.identity.has_lost_state == is_exposed


def test_forgotten_vote_keeps_the_former_ids_that_are_newer_than_the_restore():
    certificate = Certificate(FIRST_BALLOT, tuple(Signature(site, b"") for site in range(4)))
    chain = Chain(certificate, create_started_chain(1).entries[1:])
    identity = Identity(103, (99, 100, 101, 102), has_lost_state=True)
    state = learn_chain(replace(create_replica_state(0, 103), identity=identity), chain)
    assert state.identity == Identity(103, (101, 102), True, is_restored=True)


@pytest.mark.parametrize(
    ("voting_id", "next_id", "expected_former_ids"),
    [(101, 100, (102,)), (0, 101, (102,)), (102, 101, ()), (55, 100, (101, 102))],
)
def test_forgotten_vote_ends_the_id_that_cast_it_and_the_ids_that_its_record_names(
    voting_id, next_id, expected_former_ids
):
    closing = append_record(create_started_chain(), next_acceptors=(Voter(0, next_id),))
    certificate = Certificate(FIRST_BALLOT, tuple(Signature(s, b"", voting_id) for s in range(4)))
    state = replace(create_replica_state(0, 103), identity=Identity(103, (100, 101, 102)))
    state = learn_chain(state, Chain(certificate, closing.entries[1:]))
    assert state.identity == Identity(103, expected_former_ids, True, is_restored=True)


def test_chain_without_entries_is_an_invalid_message():
    with pytest.raises(InvalidMessageError, match="no entries"):
        learn_chain(create_replica_state(0, 100), create_started_chain().get_prefix(0))


def test_proposal_on_another_anchor_is_not_observed():
    state, chain = (
        create_replica_state(0, 100),
        append_record(commit_entry(create_started_chain(1))),
    )
    assert replica_state.observe_proposal(state, Proposal(SECOND_BALLOT, chain)) is state


def test_promise_can_be_repeated():
    state = create_state(create_started_chain())
    assert promise_ballot(state, FIRST_BALLOT) is state


def test_proposal_on_another_anchor_is_refused():
    chain = create_started_chain(2)
    state = AcceptorState(commit_entry(chain, 1))
    assert accept_proposal(state, Proposal(FIRST_BALLOT, chain), 2) is None


def test_second_closing_record_gets_no_vote_in_the_first_ones_term():
    chain = append_record(create_started_chain(), next_acceptors=NEXT_VOTERS)
    chain = append_record(chain, next_acceptors=VOTERS)
    assert not Proposal(FIRST_BALLOT, chain).is_votable(chain.tail)


def test_commit_of_an_older_record_changes_nothing():
    chain = append_record(create_started_chain(1), next_acceptors=NEXT_VOTERS)
    state = create_state(commit_entry(chain), INITIAL_BALLOT)
    assert learn_commit(state, commit_entry(chain, 1)) is state
    assert learn_commit(state, commit_entry(chain)) is state


def test_commit_in_a_higher_ballot_raises_the_promise():
    chain = append_record(create_started_chain(), Kind.REGENERATE, ballot=SECOND_BALLOT)
    assert learn_commit(create_state(chain), commit_entry(chain)).promised_ballot == SECOND_BALLOT


@pytest.mark.parametrize("changes", [{}, {"next_acceptors": NEXT_VOTERS}])
def test_commit_accepts_no_descendant_and_keeps_the_newest_accepted_position(changes):
    base = create_started_chain()
    chain = append_record(base, Kind.SKIP, **changes)
    committed = append_record(commit_entry(chain))
    state = learn_commit(AcceptorState(append_record(base), accepted_position=(0, 2)), committed)
    assert (state.chain, state.accepted_position) == (commit_entry(chain), (0, 2))


def test_chain_of_another_history_or_without_records_is_not_selected():
    base = create_started_chain()
    committed = append_record(commit_entry(append_record(base)))
    other = append_record(commit_entry(append_record(base, Kind.SKIP)))
    proposals = [Proposal(SECOND_BALLOT, chain) for chain in (other, committed.get_prefix(1))]
    assert select_chain(committed, proposals) == committed.get_prefix(1)
    assert select_chain(committed, [*proposals, Proposal(FIRST_BALLOT, committed)]) == committed


def test_child_records_the_start_of_its_term():
    chain = append_record(create_started_chain(1), next_acceptors=NEXT_VOTERS, hop_count=2)
    child = append_record(append_record(chain)).tail
    assert (child.term_start_slot, child.hop_count) == (chain.tail.slot, 0)


def test_read_is_confirmed_by_acceptors_whose_records_are_committed_or_displaced():
    base = create_started_chain()
    committed = commit_entry(append_record(base, next_acceptors=VOTERS))
    displaced = append_record(base, published=Version(1, b"", 0))
    for accepted in (committed, displaced):
        assert is_published_step_confirmed(committed, dict.fromkeys(VOTERS[:4], accepted))


def test_every_quorum_finds_a_committed_record():
    chain = create_started_chain(2)
    empty = create_state(chain.get_prefix(1))
    states = {voter: create_state(chain) if voter.site < 4 else empty for voter in VOTERS}
    for quorum in combinations(VOTERS, 4):
        promises = {voter: states[voter] for voter in quorum}
        assert select_promised_chain(empty.chain, promises, {quorum[0]}) == chain


def test_higher_ballot_outranks_a_longer_chain():
    base = create_started_chain()
    regenerated = append_record(base, Kind.REGENERATE, ballot=SECOND_BALLOT)
    promises = dict.fromkeys(VOTERS[:3], create_state(create_started_chain(5)))
    promises[VOTERS[3]] = create_state(regenerated, SECOND_BALLOT)
    assert select_promised_chain(base, promises, set()) == regenerated


@pytest.mark.parametrize(
    "changes", [{"published": Version(1, b"", 0)}, {"next_acceptors": NEXT_VOTERS}]
)
def test_read_is_not_confirmed_by_acceptors_that_may_know_a_newer_version(changes):
    committed = create_started_chain()
    replies = dict.fromkeys(VOTERS[:4], append_record(committed))
    assert is_published_step_confirmed(committed, replies)
    replies[VOTERS[0]] = append_record(committed, **changes)
    assert not is_published_step_confirmed(committed, replies)
