"""The rules for voters whose disks may have gone back. Sites 0 to 6 are the acceptors of 16."""

import pytest
from msgspec.structs import replace

from parallax_walk.protocol import holder, replica, voting
from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.forks import is_conflict
from parallax_walk.protocol.records import Ballot, Certificate, Holder, Kind, Signature, Voter
from parallax_walk.protocol.rejoin import Continuity, Identity, renew_identity
from parallax_walk.protocol.resumption import (
    Rule,
    SiteReport,
    create_mandate,
    judge_reports,
    select_resumed_chain,
)
from tests.protocol.chains import (
    FIRST_BALLOT,
    SECOND_BALLOT,
    append_record,
    commit_entry,
    create_started_chain,
)

MEMBERS = frozenset(range(16))
HOLDER = 9
COMMITTED = commit_entry(append_record(create_started_chain(), next_holder=Holder(HOLDER, 1)))
ACCEPTOR = AcceptorState(COMMITTED, FIRST_BALLOT, FIRST_BALLOT, COMMITTED.anchor.position)


def create_identity(site, continuity):
    return renew_identity(Identity(100 + site), continuity, 200 + site)


def create_state(site, continuity):
    return replica.create_state(Holder(site, 1), ACCEPTOR, create_identity(site, continuity))


def create_reports(absent=(), restored=(), continuous=()):
    continuities = dict.fromkeys(restored, Continuity.RESTORED)
    continuities |= dict.fromkeys(continuous, Continuity.CONTINUOUS)
    return {
        site: SiteReport(
            create_identity(site, continuities.get(site, Continuity.REBOOTED)),
            ACCEPTOR,
            ACCEPTOR.accepted,
            [],
        )
        for site in MEMBERS.difference(absent)
    }


def judge(reports, committed=COMMITTED, unwritable=()):
    return judge_reports(committed, reports, MEMBERS, reports.keys() - set(unwritable))[:2]


def count_votes(state, chain, ballot):
    state = replica.observe_proposal(state, Proposal(ballot, chain)).state
    return len(voting.accept_latest(state, lambda weights_hash: True).outputs)


@pytest.mark.parametrize("continuity", Continuity)
def test_only_a_continuous_site_votes_in_its_old_role(continuity):
    state, expected_count = create_state(0, continuity), continuity is Continuity.CONTINUOUS
    assert count_votes(state, append_record(COMMITTED), FIRST_BALLOT) == expected_count
    assert len(voting.receive_prepare(state, SECOND_BALLOT, ()).outputs) == expected_count


def test_resumption_admits_only_the_named_process_and_only_in_its_ballot():
    state = create_state(0, Continuity.REBOOTED)
    assert not voting.receive_prepare(state, SECOND_BALLOT, (Voter(0, 999),)).outputs
    state = voting.receive_prepare(state, SECOND_BALLOT, (state.voter,)).state
    for ballot, expected_count in ((SECOND_BALLOT, 1), (Ballot(3, 1, 1), 0)):
        chain = append_record(COMMITTED, Kind.REGENERATE, ballot=ballot)
        assert count_votes(state, chain, ballot) == expected_count


def test_certificate_with_a_forgotten_vote_ends_the_voter_id():
    entries = append_record(COMMITTED).entries[-1:]
    committed = Chain(Certificate(FIRST_BALLOT, (Signature(0, b""),)), entries)
    for site, is_exposed in ((0, True), (1, False)):
        state = replica.commit_chain(create_state(site, Continuity.CONTINUOUS), committed).state
        assert (state.voter not in state.anchor.acceptors) == is_exposed
    assert judge(create_reports(absent=[15]), committed) == (None, set())


def test_blackout_needs_every_acceptor_and_the_holder():
    assert judge(create_reports(absent=[14, 15])) == (Rule.BLACKOUT, set())
    assert judge(create_reports(absent=[6, HOLDER, 15])) == (Rule.BLACKOUT, {6, HOLDER})
    assert judge(create_reports(), unwritable=[2, 15]) == (Rule.BLACKOUT, {2})


def test_blackout_needs_a_majority():
    reports = create_reports(absent=MEMBERS - {*range(7), HOLDER})
    assert create_mandate(COMMITTED, Rule.BLACKOUT, reports, MEMBERS, MEMBERS) is None


def test_stored_proposal_of_the_holder_names_the_next_site_to_wait_for():
    reports = create_reports(absent=[12])
    chain = append_record(COMMITTED, next_holder=Holder(12, 1))
    reports[HOLDER] = replace(reports[HOLDER], latest=Proposal(FIRST_BALLOT, chain))
    assert judge(reports) == (Rule.BLACKOUT, {12})


@pytest.mark.parametrize("restored", [[0], [HOLDER], range(7)])
@pytest.mark.parametrize("absent", [[], [15], [4, 5, 6]])
def test_after_a_known_restore_rebooted_disks_prove_nothing(restored, absent):
    assert judge(create_reports(absent, restored)) == (None, set())


def test_running_sites_cannot_vouch_for_a_restored_quorum():
    assert judge(create_reports(restored=range(4), continuous=range(4, 16))) == (None, set())


def test_restore_of_an_uninvolved_site_leaves_a_plain_blackout():
    assert judge(create_reports(restored=[15])) == (Rule.BLACKOUT, set())


def test_receiver_that_remembers_its_process_counts_as_intact():
    reports = create_reports()
    identity = renew_identity(Identity(1, has_lost_state=True), Continuity.REBOOTED, 2)
    reports[HOLDER] = replace(reports[HOLDER], identity=identity)
    assert judge(reports) == (Rule.BLACKOUT, set())


def test_after_a_known_restore_only_absent_acceptors_can_be_witnesses():
    reports = create_reports(absent=[4, 5, 6, 15], restored=[0], continuous=[3])
    assert judge(reports) == (Rule.WITNESSES, {4, 5, 6})


@pytest.mark.parametrize("removed", [6, HOLDER])
def test_removed_acceptor_or_receiver_ends_the_wait_for_other_sites(removed):
    reports = create_reports(absent=[removed, 14, 15])
    verdict = judge_reports(COMMITTED, reports, MEMBERS - {removed}, reports.keys())
    assert verdict[:2] == (None, set())


def test_resumption_continues_a_proposal_that_only_its_receiver_remembers():
    chain, reports = append_record(COMMITTED), create_reports()
    latest, hashes = Proposal(FIRST_BALLOT, chain), [chain.tail.weights_hash]
    reports[12] = replace(reports[12], latest=latest, weights_hashes=hashes)
    mandate = create_mandate(COMMITTED, Rule.BLACKOUT, reports, MEMBERS, MEMBERS)
    promises = dict.fromkeys(mandate.participants, ACCEPTOR)
    assert select_resumed_chain(COMMITTED, mandate, promises, ()) == chain
    promises.popitem()
    assert select_resumed_chain(COMMITTED, mandate, promises, ()) is None


def test_token_is_taken_once_and_has_one_child():
    state = holder.take_token(create_state(HOLDER, Continuity.CONTINUOUS)).state
    assert not holder.has_token(holder.take_token(holder.drop_token(state).state).state)
    state = holder.propose_child(state, append_record(COMMITTED).entries[-1]).state
    with pytest.raises(ValueError, match="no token"):
        holder.propose_child(state, append_record(COMMITTED, Kind.SKIP).entries[-1])


def test_conflict_is_found_between_distant_records_and_never_within_one_history():
    first = create_started_chain(6)
    second = append_record(first.get_prefix(3), Kind.REGENERATE, ballot=SECOND_BALLOT)
    for _ in range(8):
        second = append_record(second)
    records = [entry.record for entry in second.entries]
    assert not any(is_conflict(a, b) for a in records for b in records)
    assert all(is_conflict(entry.record, b) for entry in first.entries[3:] for b in records[3:])
