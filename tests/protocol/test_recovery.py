"""What `parallax recover` resumes from, and what it says about a loss."""

import pytest
from msgspec.structs import replace

from parallax_walk.protocol.forks import Fork
from parallax_walk.protocol.records import Holder, LedgerRow, Voter
from parallax_walk.protocol.recovery import explain_loss, list_candidates, may_have_unfenced_quorum
from parallax_walk.protocol.rejoin import Identity
from parallax_walk.protocol.state import create_state
from parallax_walk.protocol.versions import HeldVersion, Review, Version
from tests.protocol.chains import append_record, commit_entry
from tests.protocol.test_restores import ACCEPTOR, COMMITTED, create_reports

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
