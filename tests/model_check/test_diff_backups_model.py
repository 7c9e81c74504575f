"""The model of the backups, and rules after which only the log can rebuild a save."""

import pytest

from models.check import DiffBackupsSize, check_model, read_model

TWO_RECORDS, TWO_SITES = DiffBackupsSize(site_count=1), DiffBackupsSize(record_count=1)

# Name: original text and replacement.
MUTANTS = {
    "round_needs_no_backup": (":: r <= backed_up ->", ":: true ->"),
    "receipt_covers_earlier_diffs": (":: is_complete && is_on_line", ":: is_on_line"),
    "receipt_is_matched_by_its_step": ("is_complete && is_on_line(id)", "is_complete"),
    "receipt_of_a_log_site_counts": (":: has_bit(outside_sites, s) ->", ":: true ->"),
    "learner_keeps_its_receipts": ("receipts[s] = 0; backed_up = 0", "backed_up = 0"),
    "learner_reopens_no_update": ("receipts[s] = 0; backed_up = 0", "receipts[s] = 0"),
    "replacement_reopens_no_update": ("committed = r; backed_up = 0;", "committed = r;"),
    "certified_weights_release_diffs": (
        ":: get_step(j) <= base_step -> diffs",
        ":: get_step(j) <= get_step(newest) -> diffs",
    ),
    "witnessed_record_releases_diffs": (
        ":: get_step(j) <= base_step -> diffs",
        ":: get_step(j) <= known -> diffs",
    ),
    "certified_weights_release_snapshots": (" && get_step(j) <= base_step ->\n", " ->\n"),
}


@pytest.mark.parametrize("size", [TWO_RECORDS, TWO_SITES], ids=str)
def test_model_has_no_violation(size):
    result = check_model(read_model(size), size, memory_limit_mb=512)
    assert result.violation is None
    assert result.state_count > 100


@pytest.mark.parametrize("name", MUTANTS)
def test_mutant_is_caught(name):
    original, replacement = MUTANTS[name]
    source = read_model(TWO_RECORDS)
    assert source.count(original) == 1
    result = check_model(source.replace(original, replacement), TWO_RECORDS, memory_limit_mb=512)
    assert "protected" in (result.violation or "no violation")
