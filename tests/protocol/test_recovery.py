"""What `parallax recover` resumes from, and what it says about a loss."""

import pytest
from msgspec.structs import replace

from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.chain import Proposal
from parallax_walk.protocol.forks import Fork
from parallax_walk.protocol.holder import create_child
from parallax_walk.protocol.records import Holder, Kind, LedgerRow, Voter
from parallax_walk.protocol.recovery import (
    create_recovery_entry,
    explain_loss,
    list_candidates,
    may_have_unfenced_quorum,
    select_recovered_chain,
)
from parallax_walk.protocol.rejoin import Identity
from parallax_walk.protocol.state import create_state
from parallax_walk.protocol.verification import check_child
from parallax_walk.protocol.versions import HeldVersion, Review, Version
from tests.protocol.chains import FIRST_BALLOT, append_record, commit_entry
from tests.protocol.test_restores import ACCEPTOR, COMMITTED, MEMBERS, create_reports

STATE = create_state(Holder(0, 1), ACCEPTOR, Identity(100))
FORKED_STATE = replace(STATE, fork=Fork(*[LedgerRow(COMMITTED.anchor, None)] * 2))
WEIGHTS = Version(1, COMMITTED.anchor.weights_hash, 0)
OTHER_COMMITTEE = tuple(Voter(site, 100 + site) for site in range(9, 16))
CLOSING = append_record(
    COMMITTED, weights_hash=WEIGHTS.weights_hash, next_acceptors=OTHER_COMMITTEE
)


@pytest.mark.parametrize(
    ("held_steps", "expected_steps"), [([7], [8, 6, 4, 2]), ([7, 8], [6, 4, 2])]
)
def test_candidates_are_the_newest_weights_and_then_versions_that_were_not_held(
    held_steps, expected_steps
):
    staged, published, *retained = (Version(step, b"", 0) for step in (8, 6, 2, 4))
    review = Review(held=tuple(HeldVersion(step, "", 0.0, 0) for step in held_steps))
    chain = append_record(COMMITTED, step=9, staged=staged, published=published, review=review)
    chain = append_record(commit_entry(chain))
    candidates = list(list_candidates(chain, retained))
    assert [version.step for _, version in candidates] == [10, 9, *expected_steps]
    assert candidates[0] == (chain.entries[1], Version(10, chain.tail.weights_hash, 0))
    assert all(entry == chain.entries[0] for entry, _ in candidates[1:])


@pytest.mark.parametrize(
    ("reports", "expected"),
    [
        (create_reports(continuous=range(4)), None),
        (create_reports(continuous=range(3), absent=[4, 5, 6]), "1 of 7 acceptors have rebooted"),
        (
            create_reports(continuous=[0], absent=[3], restored=[4, 5, 6]),
            "4 of 7 acceptors are gone",
        ),
    ],
)
def test_only_continuous_witnesses_rule_out_a_loss(reports, expected):
    explanation = explain_loss(STATE, COMMITTED, WEIGHTS, reports)
    assert explanation is None if expected is None else explanation.startswith(expected)
    assert may_have_unfenced_quorum(STATE, COMMITTED, reports, 20) == (expected is not None)


def test_fork_older_weights_and_an_unheard_next_committee_are_possible_losses():
    reports = create_reports(continuous=range(7), absent=range(9, 16))
    assert "two histories" in explain_loss(FORKED_STATE, COMMITTED, WEIGHTS, reports)
    assert "no reachable site" in explain_loss(STATE, COMMITTED, Version(0, b"", 0), reports)
    assert "7 of 7" in explain_loss(STATE, CLOSING, WEIGHTS, reports)
    assert may_have_unfenced_quorum(FORKED_STATE, COMMITTED, reports, 16)
    assert may_have_unfenced_quorum(STATE, CLOSING, reports, 16)


def test_fewer_absent_sites_than_the_smaller_quorum_cannot_run_the_old_generation():
    reports = create_reports()
    assert not may_have_unfenced_quorum(STATE, COMMITTED, reports, 19)
    small = append_record(COMMITTED, next_acceptors=OTHER_COMMITTEE[:3])
    assert may_have_unfenced_quorum(STATE, small, reports, 19)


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


@pytest.mark.parametrize(("weights_hash", "expected_step"), [(b"newest", 2), (b"older", 3)])
def test_recovery_record_publishes_nothing_and_gives_other_weights_a_new_step(
    weights_hash, expected_step
):
    published = Version(2, b"newest", 0, 1.5)
    parent = append_record(COMMITTED, weights_hash=b"newest", published=published).entries[-1]
    weights = Version(1, weights_hash, 0)
    record = create_recovery_entry(parent, weights, {weights_hash: 5}, OTHER_COMMITTEE, 1, 4).record
    check_child(parent.record, record)
    assert (record.step, record.weights_hash, record.author) == (expected_step, weights_hash, 5)
    assert (record.next_holder, record.next_acceptors, record.manifest_serial) == (
        None,
        OTHER_COMMITTEE,
        4,
    )
    assert record.published == published
    assert record.staged == (published if expected_step == 2 else Version(3, b"older", 0))


@pytest.mark.parametrize(
    ("options", "sources", "staged_step"),
    [
        ({}, [b"new", b"old"], 2),
        ({"has_linear_hash": True}, [b"new", b"old"], 1),
        ({"has_linear_hash": True}, [b"new"], 2),
    ],
)
def test_recovery_stages_a_linear_hash_only_if_the_published_weights_are_lost(
    options, sources, staged_step
):
    published, weights = Version(1, b"old", 0), Version(2, b"new", 0)
    parent = append_record(COMMITTED, weights_hash=b"new", published=published).entries[-1]
    sources = dict.fromkeys(sources, 0)
    entry = create_recovery_entry(parent, weights, sources, OTHER_COMMITTEE, 1, 1, **options)
    assert entry.record.staged.step == staged_step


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
    record = create_recovery_entry(parent, WEIGHTS, sources, OTHER_COMMITTEE, 1, 1).record
    assert record.review == expected_review


def test_recovery_record_keeps_the_walk_state_and_so_every_data_position():
    parent = create_child(COMMITTED.anchor, Kind.SKIP, 0, b"positions")
    entry = create_recovery_entry(parent, WEIGHTS, {WEIGHTS.weights_hash: 0}, OTHER_COMMITTEE, 1, 1)
    assert entry.walk_state == b"positions"
