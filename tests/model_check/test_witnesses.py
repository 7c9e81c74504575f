"""The model of the witness round, its margin of unnoticed rollbacks, and rules that fork."""

import pytest

from models.check import WitnessesSize, check_model, read_model

ONE_BALLOT = WitnessesSize(record_count=2)
TWO_BALLOTS = WitnessesSize(record_count=3, ballot_count=2)
WIPE = WitnessesSize(wipe_count=1)
ROLLBACK = WitnessesSize(5, 3, 4, record_count=2, rollback_count=1)
SMALL = WIPE._replace(record_count=2, ballot_count=2, quorum_size=2)
REJOINED = WitnessesSize(3, 2, 3, record_count=2, wipe_count=1, rollback_count=1, counts_rejoined=1)
# Two lists without a common member.
CHANGE = WitnessesSize(1, 1, 1, record_count=4, ballot_count=2, change_count=1)

ROUND = "count_sites(lists[record], has_bit(acknowledgments[i], record), WITNESS_COUNT)"
ANSWERS = "count_sites(lists[parent], has_bit(answers[i], b), get_answer_count(b))"
NEW_RECORD = ":: d_step { append_record(b, lists[head[b]]) }"
WIPE_STEP = ":: d_step { wipe_count < WIPE_COUNT"

# Name: a size at which the model has no violation, and each original text with its replacement.
MUTANTS = {
    "sealed_disks_of_a_majority_suffice": (
        ROLLBACK,
        {ANSWERS: ANSWERS.replace("get_answer_count(b)", "WITNESS_COUNT")},
    ),
    "majority_witnesses_from_memory": (
        ONE_BALLOT,
        {WIPE_STEP: f":: stored[site] = 0\n{WIPE_STEP}"},
    ),
    "votes_of_all_acceptors_need_no_round": (
        ONE_BALLOT,
        {NEW_RECORD: NEW_RECORD.replace(" }", "; finalize_record(record_count) }")},
    ),
    "answer_is_no_promise": (
        ONE_BALLOT,
        {"candidate(s, b) {\n    promised[s] = b;": "candidate(s, b) {"},
    ),
    "round_of_a_lower_ballot_is_stored": (ONE_BALLOT, {" && promised[s] <= ballot[record]": ""}),
    "certificates_ranked_without_their_ballot": (
        TWO_BALLOTS,
        {"(ballot[record] * 8 + (record))": "(record)"},
    ),
    "late_round_overwrites_a_newer_certificate": (
        TWO_BALLOTS,
        {"(get_rank(record) > get_rank(stored[s]) -> record : stored[s])": "record"},
    ),
    "site_that_lost_state_counts": (
        WIPE,
        {"is_counted(s) (!has_lost_state[s])": "is_counted(s) 1"},
    ),
    "first_record_clears_lost_state_at_any_time": (
        WIPE,
        {WIPE_STEP: f":: !stored[site] -> has_lost_state[site] = false\n{WIPE_STEP}"},
    ),
    "rejoin_by_a_round_for_an_older_certificate": (
        WIPE,
        {"store_record(s, head[b]);": "store_record(s, final_record);"},
    ),
    "rejoin_by_a_quorum_that_a_replacement_can_miss": (
        SMALL._replace(quorum_size=1),
        {"ANSWER_COUNT < QUORUM_SIZE": "ANSWER_COUNT <= QUORUM_SIZE"},
    ),
    "committee_named_after_the_answers": (
        SMALL,
        {"head[b] = parent;": "head[b] = parent; name_committee(b);"},
    ),
    "parent_older_than_an_answer": (ONE_BALLOT, {" && get_rank(parent) >= get_rank(head[b])": ""}),
    "promises_collected_in_one_pass": (WIPE, {"(has_bit(promises[s], b) || !WIPE_COUNT)": "true"}),
    "majority_that_has_not_rejoined": (
        REJOINED,
        {"(has_rejoined[s] || !needs_rejoined[b])": "true"},
    ),
    "rejoined_majority_beside_absent_members": (
        REJOINED,
        {"has_bit(promises[i], b), MEMBER_COUNT)": "has_bit(promises[i], b), WITNESS_COUNT)"},
    ),
    "round_outlasts_the_promise_of_its_coordinator": (
        REJOINED,
        {"(has_threshold && ballot[j] < b)": "0"},
    ),
    "round_in_the_new_list_only": (
        CHANGE,
        {ROUND: ROUND.replace("lists[record]", "get_newest_list(lists[record])")},
    ),
    "round_in_the_old_list_only": (
        CHANGE,
        {ROUND: ROUND.replace("lists[record]", "get_oldest_list(lists[record])")},
    ),
    "answers_of_the_new_list_only": (
        CHANGE,
        {ANSWERS: ANSWERS.replace("lists[parent]", "get_newest_list(lists[parent])")},
    ),
    "answers_of_the_old_list_only": (
        CHANGE,
        {ANSWERS: ANSWERS.replace("lists[parent]", "get_oldest_list(lists[parent])")},
    ),
    "answers_of_the_candidates_manifest": (
        CHANGE,
        {ANSWERS: ANSWERS.replace("lists[parent]", "2")},
    ),
    "lease_of_the_first_list": (CHANGE, {"count_sites(get_confirming_lists(b)": "count_sites(1"}),
    "lease_without_an_inherited_list": (CHANGE, {" | lists[head[b]] & inherited[b]": ""}),
    "old_list_dropped_before_a_round": (CHANGE, {"has_bit(witnessed, i) &&": "true &&"}),
    "replacement_drops_the_old_list": (
        CHANGE,
        {
            "OPEN;\n        append_record(b, lists[head[b]])": (
                "OPEN; append_record(b, get_newest_list(lists[head[b]]))"
            )
        },
    ),
}


@pytest.mark.parametrize(
    "size", [ONE_BALLOT, TWO_BALLOTS, WIPE, SMALL, ROLLBACK, REJOINED, CHANGE], ids=str
)
def test_model_has_no_violation(size):
    result = check_model(read_model(size), size, memory_limit_mb=512)
    assert result.violation is None
    assert result.state_count > 100


def test_as_many_rollbacks_as_the_thresholds_overlap_lose_a_save():
    overlap = ROLLBACK.witness_count + ROLLBACK.answer_count - ROLLBACK.member_count
    size = ROLLBACK._replace(rollback_count=overlap)
    assert "final_record" in check_model(read_model(size), size, memory_limit_mb=512).violation


@pytest.mark.parametrize("name", MUTANTS)
def test_mutant_is_caught(name):
    size, replacements = MUTANTS[name]
    source = read_model(size)
    for original, replacement in replacements.items():
        assert source.count(original) == 1
        source = source.replace(original, replacement)
    assert "final_record" in (check_model(source, size, memory_limit_mb=512).violation or "")
