"""What identities and reports show about a disk, and which reported proposals are usable."""

import pytest
from msgspec.structs import replace

from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.records import Certificate, Kind, Signature, Voter
from parallax_walk.protocol.rejoin import (
    MAX_FORMER_ID_COUNT,
    Continuity,
    Identity,
    get_continuity,
    renew_identity,
)
from parallax_walk.protocol.reports import list_obtainable_proposals
from tests.protocol.chains import (
    FIRST_BALLOT,
    NEXT_VOTERS,
    SECOND_BALLOT,
    append_record,
    commit_entry,
    create_started_chain,
)
from tests.protocol.reports import COMMITTED, create_reports

UPDATED = append_record(COMMITTED)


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
