"""The rules for voters whose disks may have gone back. Sites 0 to 6 are the acceptors of 16."""

import pytest
from msgspec.structs import replace
from parallax_walk.protocol.resumption import (
    Rule,
    SiteReport,
    judge_reports,
    plan_resumption,
    select_resumed_chain,
)

from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.records import Certificate, Holder, Signature
from parallax_walk.protocol.rejoin import Continuity, Identity, renew_identity
from tests.protocol.chains import (
    FIRST_BALLOT,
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


def test_certificate_with_a_forgotten_vote_exposes_a_restore():
    entries = append_record(COMMITTED).entries[-1:]
    committed = Chain(Certificate(FIRST_BALLOT, (Signature(0, b""),)), entries)
    assert judge(create_reports(absent=[15]), committed) == (None, set())


def test_blackout_needs_every_member():
    assert judge(create_reports()) == (Rule.BLACKOUT, set())
    assert judge(create_reports(absent=[14, 15])) == (Rule.BLACKOUT, {14, 15})
    assert judge(create_reports(absent=[6, HOLDER, 15])) == (Rule.BLACKOUT, {6, HOLDER, 15})
    assert judge(create_reports(), unwritable=[2, 15]) == (Rule.BLACKOUT, {2})


def test_blackout_needs_a_majority():
    reports = create_reports(absent=MEMBERS - {*range(7), HOLDER})
    assert plan_resumption(COMMITTED, Rule.BLACKOUT, reports, MEMBERS, MEMBERS) is None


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


@pytest.mark.parametrize(
    ("continuity", "expected_rule"),
    [(Continuity.REBOOTED, Rule.BLACKOUT), (Continuity.RESTORED, None)],
)
def test_receiver_remembers_a_process_that_kept_its_voter_id(continuity, expected_rule):
    reports = create_reports()
    boot_id = COMMITTED.anchor.next_holder.boot_id
    identity = renew_identity(Identity(50, has_lost_state=True), Continuity.CONTINUOUS, boot_id)
    assert identity.voter_id == 50
    reports[HOLDER] = replace(reports[HOLDER], identity=renew_identity(identity, continuity, 51))
    assert judge(reports) == (expected_rule, set())


def test_after_a_known_restore_only_absent_acceptors_can_be_witnesses():
    reports = create_reports(absent=[4, 5, 6, 15], restored=[0], continuous=[3])
    assert judge(reports) == (Rule.WITNESSES, {4, 5, 6})


@pytest.mark.parametrize("removed", [6, HOLDER])
def test_removed_acceptor_or_receiver_ends_the_wait_for_other_sites(removed):
    reports = create_reports(absent=[removed, 14, 15])
    decision = judge_reports(COMMITTED, reports, MEMBERS - {removed}, reports.keys())
    assert decision[:2] == (None, set())


def test_resumption_continues_a_proposal_that_only_its_receiver_remembers():
    chain, reports = append_record(COMMITTED), create_reports()
    latest, hashes = Proposal(FIRST_BALLOT, chain), [chain.tail.weights_hash]
    reports[12] = replace(reports[12], latest=latest, weights_hashes=hashes)
    plan = plan_resumption(COMMITTED, Rule.BLACKOUT, reports, MEMBERS, MEMBERS)
    promises = dict.fromkeys(plan.participants, ACCEPTOR)
    assert select_resumed_chain(COMMITTED, plan, promises, ()) == chain
    promises.popitem()
    assert select_resumed_chain(COMMITTED, plan, promises, ()) is None
