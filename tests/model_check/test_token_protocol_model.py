"""Exhaustive checks of the Promela model, and mutants that prove the checks can fail."""

import shutil

import pytest

from models.check import MODEL_FILE, ModelSize, check_model

pytestmark = pytest.mark.skipif(
    not (shutil.which("spin") and shutil.which("cc")),
    reason="the model check needs Spin and a C compiler: apt-get install spin gcc",
)

TWO_BALLOTS = ModelSize(handoff_count=1, ballot_count=2, term_count=2)
PIPELINE = ModelSize(handoff_count=3, term_count=2)
FULL_COMMITTEE = ModelSize(committee_size=7, quorum_size=5, rollback_count=2, handoff_count=1)
READER = PIPELINE._replace(
    committee_size=4, quorum_size=3, rollback_count=1, ballot_count=0, has_reader=1
)

FORK = "lineage"
STALE_READ = "confirmation_count"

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
        FORK,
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
}


@pytest.mark.parametrize("size", [TWO_BALLOTS, PIPELINE, FULL_COMMITTEE, READER], ids=str)
def test_model_has_no_violation(size):
    result = check_model(MODEL_FILE.read_text(), size, memory_limit_mb=512)
    assert result.violation is None
    assert result.state_count > 1000


@pytest.mark.parametrize("changes", [{"quorum_size": 4}, {"rollback_count": 3}], ids=str)
def test_smaller_quorum_or_third_rollback_forks(changes):
    size = FULL_COMMITTEE._replace(**changes)
    assert FORK in check_model(MODEL_FILE.read_text(), size, memory_limit_mb=512).violation


@pytest.mark.parametrize("name", MUTANTS)
def test_mutant_is_caught(name):
    size, original, replacement, expected_variable = MUTANTS[name]
    source = MODEL_FILE.read_text()
    assert source.count(original) == 1
    result = check_model(source.replace(original, replacement), size, memory_limit_mb=512)
    assert expected_variable in (result.violation or "no violation")
