"""The model of the log of diffs, and rules that leave a record on too few disks."""

import pytest

from models.check import DiffLogSize, check_model, read_model

TWO_RECORDS = DiffLogSize(committee_size=2, quorum_size=1)
THREE_ACCEPTORS = DiffLogSize(record_count=1)
COMMIT, SAVE = "count>=1", "saved"

# Name: original text, replacement, and part of the assertion that must fail.
MUTANTS = {
    "vote_needs_only_the_last_diff": (
        ":: has_bit(rebuilt, r) ->\n        tail",
        ":: has_bit(diffs[s], r) ->\n        tail",
        COMMIT,
    ),
    "keeper_needs_only_the_last_diff": (
        ":: has_bit(rebuilt, r) ->\n        kept",
        ":: has_bit(diffs[s], r) ->\n        kept",
        SAVE,
    ),
    "receiver_trusts_the_voters": ("&& r <= protected)", ")", SAVE),
    "quorum_of_keepers_suffices": ("(count >= COPY_COUNT &&", "(count >= QUORUM_SIZE &&", SAVE),
    "certificate_releases_older_weights": ("-> bit(j) : pins)", "-> 0 : pins)", SAVE),
    "pin_does_not_cover_earlier_diffs": ("is_needed && has_bit(diffs[s], j)", "false", COMMIT),
}


@pytest.mark.parametrize("size", [TWO_RECORDS, THREE_ACCEPTORS], ids=str)
def test_model_has_no_violation(size):
    result = check_model(read_model(size), size, memory_limit_mb=512)
    assert result.violation is None
    assert result.state_count > 100


@pytest.mark.parametrize("name", MUTANTS)
def test_mutant_is_caught(name):
    original, replacement, expected_text = MUTANTS[name]
    source = read_model(TWO_RECORDS)
    assert source.count(original) == 1
    result = check_model(source.replace(original, replacement), TWO_RECORDS, memory_limit_mb=512)
    assert expected_text in (result.violation or "no violation")
