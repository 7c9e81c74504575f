"""Who takes part in a resumption, and which chain it continues."""

import pytest
from msgspec.structs import replace
from parallax_walk.protocol.resumption import (
    Rule,
    judge_reports,
    list_obtainable_proposals,
    list_receivers,
    plan_resumption,
    select_resumed_chain,
)

from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import Chain, Proposal, create_root_chain
from parallax_walk.protocol.records import (
    Ballot,
    Certificate,
    Entry,
    Holder,
    Kind,
    Signature,
    Voter,
    create_genesis_record,
)
from parallax_walk.protocol.rejoin import (
    MAX_FORMER_ID_COUNT,
    Continuity,
    Identity,
    get_continuity,
    renew_identity,
)
from tests.protocol.chains import (
    FIRST_BALLOT,
    NEXT_VOTERS,
    SECOND_BALLOT,
    VOTERS,
    append_record,
    commit_entry,
    create_started_chain,
)
from tests.protocol.test_restores import ACCEPTOR, COMMITTED, HOLDER, MEMBERS, create_reports, judge

UPDATED = append_record(COMMITTED)


def create_genesis_reports(**options):
    genesis = create_root_chain(Entry(create_genesis_record(b"", b"", VOTERS), b""))
    acceptor = AcceptorState(genesis)
    reports = create_reports(**options).items()
    return {s: replace(r, acceptor=acceptor, latest=acceptor.accepted) for s, r in reports}, genesis


def test_reboot_keeps_the_knowledge_of_lost_state():
    identity = renew_identity(Identity(1, has_lost_state=True), Continuity.REBOOTED, 2)
    assert identity == Identity(2, (1,), has_lost_state=True)


def test_many_reboots_forget_only_ids_that_no_committee_names():
    identity = Identity(1)
    for new_id in range(2, 2 * MAX_FORMER_ID_COUNT):
        identity = renew_identity(identity, Continuity.REBOOTED, new_id, [1])
    assert identity.former_ids == (1, *range(new_id - MAX_FORMER_ID_COUNT, new_id))


def test_vote_under_another_voter_id_exposes_no_restore():
    certified = Chain(Certificate(FIRST_BALLOT, (Signature(0, b""),)), UPDATED.entries[-1:])
    assert get_continuity(Voter(0, 5), Identity(5), (0, 0), [certified]) is Continuity.CONTINUOUS


@pytest.mark.parametrize("voting_ids", [(5, 6), (6, 5)])
def test_forgotten_vote_in_any_certificate_counts(voting_ids):
    certified = [
        Chain(Certificate(FIRST_BALLOT, (Signature(0, b"", voter_id),)), UPDATED.entries[-1:])
        for voter_id in voting_ids
    ]
    assert get_continuity(Voter(0, 5), Identity(5), (0, 0), certified) is Continuity.RESTORED


def test_last_receivers_are_the_holders_after_the_anchor():
    chain = append_record(COMMITTED, next_holder=Holder(11, 1))
    chain = append_record(append_record(chain, next_holder=Holder(12, 1)), next_holder=None)
    assert list_receivers(chain) == [Holder(11, 1), Holder(12, 1)]


def test_continuous_witnesses_need_no_other_site():
    reports = create_reports(absent=[HOLDER], continuous=range(4))
    assert judge(reports) == (Rule.WITNESSES, set())
    assert judge(reports, unwritable=[0]) == (Rule.BLACKOUT, {0, HOLDER})


def test_pause_for_witnesses_names_the_restored_sites():
    reports = create_reports(absent=range(3, 7), restored=[0])
    assert judge_reports(COMMITTED, reports, MEMBERS, MEMBERS) == (
        Rule.WITNESSES,
        {3, 4, 5, 6},
        {0},
    )


def test_blackout_resumes_when_every_member_is_needed():
    members = {*range(7), HOLDER}
    reports = create_reports(absent=MEMBERS - members)
    assert judge_reports(COMMITTED, reports, members, members).rule is Rule.BLACKOUT


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"absent": [4, 5, 6]}, (Rule.FIRST_START, set())),
        ({"absent": [3, 4, 5, 6]}, (Rule.BLACKOUT, {3, 4, 5, 6})),
        ({"restored": [0]}, (None, set())),
        ({"restored": [0], "absent": [3, 4, 5, 6]}, (None, set())),
    ],
)
def test_first_start_needs_a_quorum_and_no_restore(options, expected):
    assert judge(*create_genesis_reports(**options)) == expected


def test_participants_are_a_quorum_of_acceptors_that_reported_and_can_write():
    reports = create_reports(absent=[0])
    plan = plan_resumption(COMMITTED, Rule.BLACKOUT, reports, MEMBERS, MEMBERS - {1, 2})
    assert (plan.rule, dict(plan.participants).keys()) == (Rule.BLACKOUT, {3, 4, 5, 6})
    assert plan_resumption(COMMITTED, Rule.BLACKOUT, reports, MEMBERS, MEMBERS - {1, 2, 3}) is None


def test_every_witness_is_a_participant_and_none_is_spare():
    reports = create_reports(continuous=[3, 4, 5, 6])
    plan = plan_resumption(COMMITTED, Rule.WITNESSES, reports, MEMBERS, MEMBERS)
    assert plan.participants == VOTERS[3:]


def test_ballot_exceeds_every_reported_promise_and_proposal():
    reports, promised, proposed = create_reports(), Ballot(5, 0, 1), Ballot(6, 0, 1)
    reports[1] = replace(reports[1], acceptor=replace(ACCEPTOR, promised_ballot=promised))
    reports[12] = replace(reports[12], latest=Proposal(proposed, COMMITTED))
    plan = plan_resumption(COMMITTED, Rule.BLACKOUT, reports, MEMBERS, MEMBERS)
    assert {promised, proposed} <= set(plan.list_ballots())


@pytest.mark.parametrize(
    ("rule", "continuous", "voter_count", "is_unobtainable", "is_kept"),
    [
        (Rule.BLACKOUT, [], 1, False, True),
        (Rule.BLACKOUT, [], 1, True, True),
        (Rule.WITNESSES, [3, 4, 5, 6], 3, True, False),
        (Rule.WITNESSES, [0, 1, 2, 3], 1, True, True),
    ],
)
def test_unobtainable_record_is_left_out_only_if_it_cannot_have_been_committed(
    rule, continuous, voter_count, is_unobtainable, is_kept
):
    reports = create_reports(continuous=continuous)
    plan = plan_resumption(COMMITTED, Rule.BLACKOUT, reports, MEMBERS, MEMBERS)._replace(rule=rule)
    promises = dict.fromkeys(plan.participants, ACCEPTOR)
    promises |= dict.fromkeys(plan.participants[:voter_count], replace(ACCEPTOR, chain=UPDATED))
    chain = select_resumed_chain(COMMITTED, plan, promises, [UPDATED.tail.hash] * is_unobtainable)
    assert chain == (UPDATED if is_kept else COMMITTED)


def test_reported_proposal_whose_weights_never_arrived_is_left_out():
    reports, latest = create_reports(), Proposal(FIRST_BALLOT, UPDATED)
    reports[12] = replace(reports[12], latest=latest, weights_hashes=[UPDATED.tail.weights_hash])
    plan = plan_resumption(COMMITTED, Rule.BLACKOUT, reports, MEMBERS, MEMBERS)
    promises = dict.fromkeys(plan.participants, ACCEPTOR)
    assert select_resumed_chain(COMMITTED, plan, promises, [UPDATED.tail.hash]) == COMMITTED


def test_obtainable_prefixes_end_in_a_votable_record_with_weights():
    chain = append_record(UPDATED, Kind.REGENERATE, ballot=SECOND_BALLOT)
    chain = append_record(append_record(append_record(chain), next_acceptors=NEXT_VOTERS))
    hashes = [chain.entries[index].record.weights_hash for index in (1, 4, 5)]
    outdated = AcceptorState(commit_entry(create_started_chain()))
    report = replace(
        create_reports()[0],
        acceptor=outdated,
        latest=Proposal(SECOND_BALLOT, chain),
        weights_hashes=hashes,
    )
    proposals = list_obtainable_proposals(COMMITTED, [report])
    assert [proposal.chain for proposal in proposals] == [chain.get_prefix(3), chain.get_prefix(5)]
