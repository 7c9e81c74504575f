"""The model of the backups, and rules after which only the log can rebuild a save."""

import pytest

from models.check import DiffBackupsSize, check_model, read_model

SIZE = DiffBackupsSize()

# Name: original text and replacement.
MUTANTS = {
    "round_needs_no_backup": (":: has_evidence ->", ":: true ->"),
    "diff_covers_earlier_diffs": ("bit(holder); j--", "bit(holder); j = 0"),
    "receipt_is_matched_by_its_step": (
        "has_bit(snapshot_receipts[i], get_id(j))",
        "has_bit(snapshot_receipts[i], j)",
    ),
    "later_weights_count": (
        "has_bit(snapshot_receipts[i], get_id(j))",
        "snapshot_receipts[i] >> get_id(j)",
    ),
    "receipt_of_a_log_site_counts": ("ALL_SITES & ~(r >= join_step -> 1 : 0)", "ALL_SITES"),
    "summary_with_a_log_site_counts": (" && (summary_sites & ~counted_sites) == 0", ""),
    "snapshot_receipt_outlives_its_disk": ("snapshot_receipts[s] = 0;", ""),
    "diff_receipt_outlives_its_disk": ("diff_receipts[s] = 0;", ""),
    "summary_outlives_its_disks": ("(has_bit(summary_sites, s) -> 0 : summary_id)", "summary_id"),
    "summary_omits_inherited_sites": ("holders = holders | summary_sites; ", ""),
    "certified_weights_release_files": ("for (j : 1 .. known)", "for (j : 1 .. committed)"),
    "witnessed_record_releases_diffs": (
        ":: get_step(j) <= base_step -> diffs",
        ":: get_step(j) <= known -> diffs",
    ),
    "unwitnessed_snapshots_are_deleted": (" && get_step(j) <= base_step ->\n", " ->\n"),
}


def test_model_has_no_violation():
    result = check_model(read_model(SIZE), SIZE, memory_limit_mb=512)
    assert result.violation is None
    assert result.state_count > 100


@pytest.mark.parametrize("name", MUTANTS)
def test_mutant_is_caught(name):
    original, replacement = MUTANTS[name]
    source = read_model(SIZE)
    assert source.count(original) == 1
    result = check_model(source.replace(original, replacement), SIZE, memory_limit_mb=512)
    assert "is_rebuilt" in (result.violation or "no violation")
