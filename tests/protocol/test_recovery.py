"""What `parallax recover` resumes from, and what it says about a loss."""

import pytest
from msgspec.structs import replace

from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.chain import Proposal
from parallax_walk.protocol.forks import Fork
from parallax_walk.protocol.holder import create_child
from parallax_walk.protocol.inventory import (
    Inventory,
    Provenance,
    WeightLabel,
    create_label,
    list_proposal_labels,
)
from parallax_walk.protocol.records import Holder, Kind, LedgerRow, MemberList, Voter
from parallax_walk.protocol.recovery import (
    NO_CHOICES,
    create_recovery_entry,
    explain_loss,
    may_have_unfenced_quorum,
    select_recovered_chain,
)
from parallax_walk.protocol.rejoin import Identity
from parallax_walk.protocol.state import WitnessState, create_state
from parallax_walk.protocol.surviving_weights import (
    RecoveryPoint,
    drop_abandoned_weights,
    list_kept_versions,
    select_recovery_point,
)
from parallax_walk.protocol.verification import check_child
from parallax_walk.protocol.versions import HeldVersion, Review, Version
from tests.protocol.chains import FIRST_BALLOT, SECOND_BALLOT, append_record, commit_entry
from tests.protocol.reports import ACCEPTOR, COMMITTED, MEMBERS, create_reports

STEP_OFFSET = 7_000_000
STATE = create_state(Holder(0, 1), ACCEPTOR, WitnessState(COMMITTED, COMMITTED), Identity(100))
FORKED_STATE = replace(STATE, fork=Fork(*[LedgerRow(COMMITTED.anchor, None)] * 2))
WEIGHTS = Version(1, COMMITTED.anchor.weights_hash, 0)
OTHER_COMMITTEE = tuple(Voter(site, 100 + site) for site in range(9, 16))
CLOSING = append_record(
    COMMITTED, weights_hash=WEIGHTS.weights_hash, next_acceptors=OTHER_COMMITTEE
)


def create_entry(parent, weights, sources, loss=None, versions=(), generation=1, **options):
    point, versions = (
        RecoveryPoint(parent, create_label(weights)),
        [*versions, parent.record.published],
    )
    return create_recovery_entry(
        point, versions, loss, sources, OTHER_COMMITTEE, generation, 4, STEP_OFFSET, **options
    )


def test_recovery_takes_the_newest_weights_of_the_chain_or_of_any_site():
    staged, published, retained = (Version(step, b"%d" % step, 0) for step in (7, 4, 2))
    chain = append_record(COMMITTED, step=9, weights_hash=b"9", staged=staged, published=published)
    chain = append_record(commit_entry(chain), weights_hash=b"10", epoch=1)
    labels = (
        WeightLabel(b"8", 8, Provenance.PROPOSED),
        WeightLabel(b"5", 5),
        WeightLabel(b"unknown", 3, Provenance.UNKNOWN),
        WeightLabel(b"discarded", 0, Provenance.PROPOSED),
    )
    expected_hashes = [b"10", b"9", b"8", b"7", b"5", b"4", b"2"]
    for index, expected_hash in enumerate(expected_hashes):
        sources = dict.fromkeys([*expected_hashes[index:], b"discarded", b"unknown"], 0)
        point = select_recovery_point(chain, [Inventory(labels)], [create_label(retained)], sources)
        assert point.weights.weights_hash == expected_hash
        assert point.parent == chain.entries[index == 0]


def test_lossless_recovery_inherits_the_generation_of_a_recovery_of_0_4_0():
    sources = {WEIGHTS.weights_hash: 0}
    entry = create_entry(
        COMMITTED.entries[0], WEIGHTS, sources, generation=2, previous_lossy_generation=1
    )
    assert (entry.record.lossy_generation, entry.record.step_offset) == (1, 0)


def append_updates(chain, count):
    for _ in range(count):
        chain = append_record(chain)
    return chain


def get_tail_label(chain):
    return list_proposal_labels(chain.anchor, [entry.record for entry in chain.entries[1:]])[-1]


def select_weights(chain, labels, lost_labels=()):
    sources = dict.fromkeys((label.weights_hash for label in labels), 0)
    inventory = Inventory((*labels, *lost_labels))
    return select_recovery_point(chain, [inventory], [], sources).weights


ELECTED = append_record(append_record(COMMITTED), Kind.REGENERATE, ballot=SECOND_BALLOT)
SUPERSEDED_LABEL = get_tail_label(append_updates(COMMITTED, 4))


@pytest.mark.parametrize("chain", [COMMITTED, ELECTED, commit_entry(ELECTED)])
def test_weights_of_a_lost_proposal_beyond_the_chain_are_chosen(chain):
    label = get_tail_label(append_updates(chain, 3))
    assert select_weights(chain, [create_label(chain.tail), label]) == label


@pytest.mark.parametrize("chain", [COMMITTED, append_updates(COMMITTED, 4), ELECTED])
def test_update_after_an_election_outranks_a_superseded_proposal_with_a_higher_step(chain):
    label = get_tail_label(append_record(ELECTED))
    assert label.step < SUPERSEDED_LABEL.step
    assert select_weights(chain, [SUPERSEDED_LABEL, label]) == label


@pytest.mark.parametrize("chain", [ELECTED, commit_entry(ELECTED)])
def test_superseded_update_on_the_newest_weights_is_chosen_unless_it_is_a_rollback(chain):
    label = get_tail_label(append_record(COMMITTED))
    assert select_weights(chain, [label, SUPERSEDED_LABEL]) == SUPERSEDED_LABEL
    target = WeightLabel(SUPERSEDED_LABEL.weights_hash, 1)
    assert select_weights(chain, [label, SUPERSEDED_LABEL, target]).step == label.step


def test_superseded_proposal_counts_only_the_steps_before_the_election():
    older, newer = create_label(COMMITTED.anchor), create_label(append_record(ELECTED).tail)
    chain = commit_entry(append_updates(ELECTED, 9))
    assert select_weights(chain, [older, SUPERSEDED_LABEL]) == SUPERSEDED_LABEL
    assert select_weights(chain, [SUPERSEDED_LABEL, newer]) == newer


def test_next_term_outranks_an_election_only_once_the_closing_record_is_committed():
    elected = append_record(COMMITTED, Kind.REGENERATE, ballot=SECOND_BALLOT)
    label = get_tail_label(append_record(elected))
    speculative = get_tail_label(append_updates(CLOSING, 2))
    assert select_weights(COMMITTED, [speculative, label]) == label
    confirmed = get_tail_label(append_record(commit_entry(CLOSING)))
    assert select_weights(COMMITTED, [speculative, label], [confirmed]) == speculative


def test_unknown_file_that_a_site_wrote_before_another_is_not_chosen():
    older, newer = (WeightLabel(item, 0, Provenance.UNKNOWN) for item in (b"older", b"newer"))
    inventories = [Inventory((older,)), Inventory((older, newer))]
    sources = {b"older": 0, b"newer": 1, COMMITTED.anchor.published.weights_hash: 0}
    point = select_recovery_point(COMMITTED, inventories, [], sources)
    assert (point.weights.weights_hash, point.unordered_hashes) == (b"newer", {b"older"})


def test_held_weights_are_kept_for_another_verdict_and_not_published():
    held, published = Version(8, b"held", 0), Version(6, b"published", 0)
    review = Review(held=(HeldVersion(8, "", 0.0, 0),), consecutive_held_count=1)
    chain = commit_entry(
        append_record(COMMITTED, step=9, staged=held, published=published, review=review)
    )
    sources = {b"held": 0, b"published": 0}
    point = select_recovery_point(chain, [], [], sources)
    record = create_entry(point.parent, point.weights, sources, "loss").record
    assert (record.weights_hash, record.staged.weights_hash) == (b"held", b"held")
    assert {item.weights_hash for item in (record.published, *record.recovery.versions)} == {
        b"published"
    }
    assert record.review == review


def test_abandoned_versions_return_only_with_abandoned_weights():
    initial, kept, abandoned = (Version(step, b"%d" % step, 0) for step in (0, 4, 8))
    parent = append_record(COMMITTED, step=5, published=kept).entries[-1]
    previous = create_entry(parent, kept, {b"0": 0, b"4": 0}, "loss", [initial]).record
    inventories = [Inventory(versions=(kept, abandoned))]
    for step, expected in [(previous.step + 1, [kept]), (4, [kept]), (9, [kept, abandoned])]:
        assert list_kept_versions([], inventories, WeightLabel(b"", step), previous) == expected


@pytest.mark.parametrize(
    ("reports", "expected"),
    [
        (create_reports(continuous=range(4), absent=range(10, 16)), None),
        (create_reports(continuous=range(4), restored=range(8, 16)), "Too few members"),
        (
            create_reports(continuous=range(3), absent=[4, 5, 6, 13, 14, 15]),
            "1 of 7 acceptors have rebooted",
        ),
        (
            create_reports(continuous=[0], absent=[3, 14, 15], restored=[4, 5, 6]),
            "4 of 7 acceptors are gone",
        ),
    ],
)
def test_below_a_replacement_quorum_only_continuous_acceptors_rule_out_a_loss(reports, expected):
    explanation = explain_loss(STATE, COMMITTED, WEIGHTS, reports, MemberList(20))
    assert explanation is None if expected is None else explanation.startswith(expected)
    assert may_have_unfenced_quorum(STATE, COMMITTED, reports, MemberList(20)) == (
        expected is not None
    )


def test_replacement_quorum_rules_out_a_loss_but_not_a_lease():
    reports = create_reports(absent=range(4))
    assert explain_loss(STATE, COMMITTED, WEIGHTS, reports, MemberList(16)) is None
    assert may_have_unfenced_quorum(STATE, COMMITTED, reports, MemberList(16))


def test_continuous_acceptors_prove_nothing_after_a_promise_to_replace_them():
    reports = create_reports(continuous=range(7), absent=range(9, 16))
    assert explain_loss(STATE, COMMITTED, WEIGHTS, reports, MemberList(16)) is None
    reports[8] = replace(reports[8], promised_configuration=SECOND_BALLOT)
    assert "was replaced" in explain_loss(STATE, COMMITTED, WEIGHTS, reports, MemberList(16))


def test_fork_older_weights_and_an_unheard_next_committee_are_possible_losses():
    reports = create_reports(continuous=range(7), absent=range(9, 16))
    assert "two histories" in explain_loss(
        FORKED_STATE, COMMITTED, WEIGHTS, reports, MemberList(16)
    )
    assert "no reachable site" in explain_loss(
        STATE, COMMITTED, Version(0, b"", 0), reports, MemberList(16)
    )
    assert "7 of 7" in explain_loss(STATE, CLOSING, WEIGHTS, reports, MemberList(16))
    assert may_have_unfenced_quorum(FORKED_STATE, COMMITTED, reports, MemberList(16))
    assert may_have_unfenced_quorum(STATE, CLOSING, reports, MemberList(16))


def test_fewer_absent_sites_than_the_smaller_quorum_cannot_run_the_old_generation():
    reports = create_reports()
    assert not may_have_unfenced_quorum(STATE, COMMITTED, reports, MemberList(19))
    small = append_record(COMMITTED, next_acceptors=OTHER_COMMITTEE[:3])
    assert may_have_unfenced_quorum(STATE, small, reports, MemberList(19))


@pytest.mark.parametrize(
    ("min_generation", "fenced_generation", "members", "message"),
    [
        (0, 0, MEMBERS, "generation 0 has already started"),
        (2, 1, MEMBERS, "0 of 16 sites have stored generation 2"),
        (1, 1, MEMBERS | {16, 17}, "9 of 18 sites"),
        (1, 1, MEMBERS - {0, 1}, "7 of 14 sites"),
    ],
)
def test_recovery_needs_a_majority_that_is_fenced_for_its_generation(
    min_generation, fenced_generation, members, message
):
    state, reports = (
        replace(STATE, min_generation=min_generation),
        create_reports(absent=range(9, 16)),
    )
    with pytest.raises(ConfigurationError, match=message):
        select_recovered_chain(state, fenced_generation, reports, members)


def test_recovery_continues_accepted_records_and_proposals_with_weights():
    state, reports = replace(STATE, min_generation=1), create_reports(absent=range(9, 16))
    accepted = append_record(COMMITTED)
    reports[0] = replace(reports[0], acceptor=replace(ACCEPTOR, chain=accepted))
    assert select_recovered_chain(state, 1, reports, MEMBERS | {16}) == accepted
    proposed = append_record(accepted)
    latest, hashes = Proposal(FIRST_BALLOT, proposed), [proposed.tail.weights_hash]
    reports[8] = replace(reports[8], latest=latest, weights_hashes=hashes)
    assert select_recovered_chain(state, 1, reports, MEMBERS) == proposed


@pytest.mark.parametrize(
    ("weights_step", "loss", "published_step"),
    [(9, None, 6), (9, "loss", 6), (6, "loss", 6), (5, "loss", 3), (3, "loss", 3)],
)
def test_recovery_record_publishes_no_new_weights_and_renumbers_after_a_loss(
    weights_step, loss, published_step
):
    older, published, weights = (Version(n, b"%d" % n, 0, 1.5) for n in (3, 6, weights_step))
    parent = append_record(COMMITTED, step=9, weights_hash=b"9", published=published).entries[-1]
    sources = {b"%d" % step: 5 for step in range(weights_step + 1)}
    record = create_entry(parent, weights, sources, loss, [older], generation=2).record
    check_child(parent.record, record)
    offset = STEP_OFFSET if loss else 0
    assert (record.step, record.author) == (offset + weights_step, 5)
    assert (record.next_holder, record.next_acceptors, record.manifest_serial) == (
        None,
        OTHER_COMMITTEE,
        4,
    )
    assert record.published == Version(
        offset + published_step, b"%d" % published_step, 0, 1.5, step_offset=offset
    )
    assert record.staged.step == record.step
    assert record.staged.weights_hash == record.weights_hash == weights.weights_hash


BASELINE, VERIFIED, PUBLISHED = (Version(step, b"%d" % step, 0) for step in (1, 2, 3))
REVIEW = Review(
    baseline=BASELINE, verified=VERIFIED, next_measurement_step=9, consecutive_held_count=1
)


@pytest.mark.parametrize(
    ("baseline", "available", "expected_review"),
    [
        (BASELINE, [BASELINE, VERIFIED, PUBLISHED], REVIEW),
        (BASELINE, [BASELINE, PUBLISHED], Review(baseline=BASELINE, consecutive_held_count=1)),
        (BASELINE, [BASELINE, VERIFIED], Review(baseline=BASELINE, consecutive_held_count=1)),
        (BASELINE, [VERIFIED, PUBLISHED], Review(baseline=PUBLISHED, consecutive_held_count=1)),
        (BASELINE, [VERIFIED], Review(consecutive_held_count=1)),
        (None, [PUBLISHED], Review(consecutive_held_count=1)),
    ],
)
def test_recovery_record_relies_on_no_lost_version(baseline, available, expected_review):
    review = replace(REVIEW, baseline=baseline)
    parent = append_record(COMMITTED, review=review, published=PUBLISHED).entries[-1]
    sources = {item.weights_hash: 0 for item in (WEIGHTS, *available)}
    record = create_entry(parent, WEIGHTS, sources).record
    assert record.review == expected_review


def test_version_that_is_newer_than_the_surviving_review_becomes_the_baseline():
    old, newer = Version(2, b"old", 0), Version(90, b"newer", 0)
    review = Review(baseline=old, best=old, verified=old, baseline_regret=0.1)
    parent = append_record(COMMITTED, review=review, published=old).entries[-1]
    record = create_entry(parent, newer, {b"old": 0, b"newer": 0}, "loss", [newer]).record
    assert record.review == Review(baseline=newer, best=old)


def test_recovery_does_not_select_a_rolled_back_version_as_best():
    discarded, newer = (Version(step, b"%d" % step, 0, step / 30, 0.0, "notes") for step in (2, 90))
    parent = append_record(COMMITTED, review=Review(rollback_step=3)).entries[-1]
    record = create_entry(parent, newer, {b"2": 0, b"90": 0}, "loss", [discarded, newer]).record
    assert record.review.best == newer


def test_recovery_record_keeps_the_walk_state_and_so_every_data_position():
    parent = create_child(COMMITTED.anchor, Kind.SKIP, 0, b"positions")
    entry = create_entry(parent, WEIGHTS, {WEIGHTS.weights_hash: 0})
    assert entry.walk_state == b"positions"


@pytest.mark.parametrize(("surviving_step", "expected_steps"), [(83, [83]), (70, [70, 289])])
def test_steps_that_release_0_4_0_abandoned_do_not_outrank_later_updates(
    surviving_step, expected_steps
):
    previous = COMMITTED.anchor.replace_fields(kind=Kind.RECOVER, generation=1, step=70)
    records = [
        previous.replace_fields(step=surviving_step),
        COMMITTED.anchor.replace_fields(step=289, weights_hash=b"289"),
    ]
    inventories = [Inventory((create_label(record, record),)) for record in records]
    kept = drop_abandoned_weights(inventories, NO_CHOICES, previous)
    assert [label.step for item in kept for label in item.labels] == expected_steps
