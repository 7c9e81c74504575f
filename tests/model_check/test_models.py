"""Exhaustive checks of the Promela models, and mutants that prove the checks can fail."""

import re

import pytest

from models.check import RestoresSize, TokenProtocolSize, VersionsSize, check_model, read_model

TWO_BALLOTS = TokenProtocolSize(handoff_count=1, ballot_count=2, term_count=2)
PIPELINE = TokenProtocolSize(handoff_count=3, term_count=2)
FULL_COMMITTEE = TokenProtocolSize(committee_size=7, quorum_size=4, handoff_count=1)
READER = PIPELINE._replace(ballot_count=0, has_reader=1)
RESTORES = RestoresSize(committee_size=5, quorum_size=3)
DETECTED_RESTORES = RestoresSize(has_hidden_restores=0)
TWO_RESUMPTIONS = DETECTED_RESTORES._replace(ballot_count=2)
RECOVERY = RESTORES._replace(has_recovery=1)
VERSIONS = VersionsSize()

# A commit that is about to be overwritten can lose its weights first.
FORK = "lineage|copy_count"
STALE_READ = "confirmation_count"
DETECTABLE_LOSS = "hidden_count"

# Name: size, original text, replacement, and a variable of the assertion that must fail.
MUTANTS = {
    "no_fencing": (PIPELINE, "b >= promised_ballot[site] && is_votable", "is_votable", FORK),
    "accepted_records_ignored": (PIPELINE, ":: tail[site] != anchor[site]", ":: false", FORK),
    "vote_for_prefix_before_regenerate_record": (
        TWO_BALLOTS._replace(handoff_count=2, term_count=1),
        "(ballot[record] == b || closes_term(record))",
        "true",
        FORK,
    ),
    "vote_beyond_uncommitted_closing_record": (
        PIPELINE,
        "(term[record] == open_term(site) &&",
        "(term[record] >= open_term(site) &&",
        FORK,
    ),
    "regenerate_record_after_closing_record": (
        PIPELINE,
        ":: child_term[holder_record] == child_term[committed_record]",
        ":: true",
        FORK,
    ),
    "longest_chain_selected_regardless_of_ballot": (
        TWO_BALLOTS._replace(handoff_count=2, term_count=1),
        "&& has_higher_rank(i, j)",
        "&& slot[i] > slot[best_tail]",
        FORK,
    ),
    "promises_of_another_term_counted": (
        PIPELINE,
        "promise_count[b] == 0 ||",
        "true ||",
        FORK,
    ),
    "commit_resets_promise": (
        PIPELINE,
        ":: promised_ballot[site] < ballot[record] ->",
        ":: true ->",
        FORK,
    ),
    "commit_discards_accepted_records": (
        PIPELINE,
        ":: !descends_from(tail[site], record) ->",
        ":: true ->",
        "copy_count",
    ),
    "commit_releases_weights": (
        PIPELINE,
        "has_tail_weights[site] && descends_from(tail[site], record);",
        "false;",
        "copy_count",
    ),
    "holder_creates_two_children": (
        PIPELINE,
        "holder_record = record_count;",
        "select(holder_record : 0 .. record_count);",
        FORK,
    ),
    "read_ignores_closing_record": (READER, "(closes_term(tail[site]) ||", "(false ||", STALE_READ),
    "read_ignores_accepted_publication": (
        READER,
        "published[tail[site]] != published[read_anchor]",
        "false",
        STALE_READ,
    ),
    "rebooted_acceptor_keeps_its_voter_id": (
        RestoresSize(ballot_count=2),
        "continuity[s] = (is_detected -> RESTORED : REBOOTED)",
        "continuity[s] = (is_detected -> RESTORED : CONTINUOUS)",
        DETECTABLE_LOSS,
    ),
    "blackout_needs_only_a_quorum": (
        RestoresSize(),
        "(participant_count == COMMITTEE_SIZE)",
        "(participant_count >= QUORUM_SIZE)",
        DETECTABLE_LOSS,
    ),
    "blackout_ignores_detected_restores": (
        DETECTED_RESTORES,
        "&& !has_restored_voter &&",
        "&&",
        DETECTABLE_LOSS,
    ),
    "rebooted_acceptors_count_as_continuous": (
        RestoresSize(),
        "(continuity[s] == CONTINUOUS && is_writable)",
        "(continuity[s] != RESTORED && is_writable)",
        DETECTABLE_LOSS,
    ),
    "too_few_continuous_acceptors": (
        DETECTED_RESTORES,
        "(continuous_count >= BLOCKING_COUNT &&",
        "(continuous_count >= BLOCKING_COUNT - 1 &&",
        DETECTABLE_LOSS,
    ),
    "acceptor_that_cannot_write_is_left_unfenced": (
        RestoresSize(ballot_count=2),
        "(participant_count == COMMITTEE_SIZE)",
        "(report_count == COMMITTEE_SIZE)",
        DETECTABLE_LOSS,
    ),
    "recover_trusts_any_majority": (
        RECOVERY,
        "(may_resume && (is_recovery",
        "((may_resume || is_recovery(survey)) && (is_recovery",
        DETECTABLE_LOSS,
    ),
    "rollback_compared_with_the_certificate": (
        VERSIONS,
        "order_serial > tail.rollback_serial",
        "order_serial > anchor.rollback_serial",
        "applied",
    ),
    "discarded_rollback_counts_as_done": (
        VERSIONS,
        "target.rollback_serial = source.rollback_serial",
        "anchor.rollback_serial = tail.rollback_serial",
        "applied",
    ),
    "retention_deletes_the_rollback_target": (VERSIONS, " | get_pinned_steps", "", "order_step"),
    "checkpoint_intervals_do_not_nest": (
        VERSIONS,
        "i >> shift != interval ->\n            interval = i >> shift",
        "i / (shift + 1) != interval -> interval = i / (shift + 1)",
        "checkpoints",
    ),
}
SIZES = [
    TWO_BALLOTS,
    PIPELINE,
    FULL_COMMITTEE,
    READER,
    RESTORES,
    TWO_RESUMPTIONS,
    RECOVERY,
    VERSIONS,
]


@pytest.mark.parametrize("size", SIZES, ids=str)
def test_model_has_no_violation(size):
    result = check_model(read_model(size), size, memory_limit_mb=512)
    assert result.violation is None
    assert result.state_count > 1000


def test_quorum_of_three_in_seven_forks():
    size = FULL_COMMITTEE._replace(quorum_size=3)
    assert re.search(FORK, check_model(read_model(size), size, memory_limit_mb=512).violation)


@pytest.mark.parametrize("name", MUTANTS)
def test_mutant_is_caught(name):
    size, original, replacement, expected_variable = MUTANTS[name]
    source = read_model(size)
    assert source.count(original) == 1
    result = check_model(source.replace(original, replacement), size, memory_limit_mb=512)
    assert re.search(expected_variable, result.violation or "no violation")
