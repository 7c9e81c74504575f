"""The model of the backups, and rules after which only the log can rebuild a save."""

import pytest

from models.check import DiffBackupsSize, check_model, read_model

SIZE = DiffBackupsSize()
TWO_RECORDS = DiffBackupsSize(site_count=1, replacement_count=1)
TWO_LOSSES = DiffBackupsSize(record_count=1, loss_count=2)
REQUIRED_SNAPSHOTS = DiffBackupsSize(loss_count=0, requires_snapshots=1)
# Two sites, two records and a replacement. With a lost disk too, the search takes too long for CI.
REPLACEMENT = DiffBackupsSize(loss_count=0, replacement_count=1)

SNAPSHOT_RECEIPT = "has_bit(snapshot_receipts[holder], get_id(traced_step))"
IS_COUNTED = "is_counted(holder, r) && "
IS_STALE = "!has_bit(running, holder) && "

# Name: size, original text and replacement.
MUTANTS = {
    "round_needs_no_backup": (TWO_RECORDS, ":: traced_step == 0 ->", ":: true ->"),
    "diff_covers_earlier_diffs": (TWO_RECORDS, "traced_step--", "traced_step = 0"),
    "receipt_is_matched_by_its_step": (
        TWO_RECORDS,
        SNAPSHOT_RECEIPT,
        "has_bit(snapshot_receipts[holder], traced_step)",
    ),
    "later_weights_count": (
        TWO_RECORDS,
        SNAPSHOT_RECEIPT,
        "snapshot_receipts[holder] >> get_id(traced_step)",
    ),
    "receipt_of_a_log_site_counts": (
        TWO_RECORDS,
        " && !((r) >= join_step && get_site(p) == 0)",
        "",
    ),
    "summary_with_a_log_site_counts": (
        SIZE,
        "holder = summary_holders & ~counted",
        "holder = summary_holders & ~advertised",
    ),
    "late_snapshot_receipt_of_a_lost_disk_counts": (
        TWO_RECORDS,
        f"{IS_COUNTED}has_snapshot_receipt",
        f"{IS_COUNTED}has_snapshot_receipt || {IS_STALE}has_snapshot_receipt && r < join_step",
    ),
    "late_diff_receipt_of_a_lost_disk_counts": (
        TWO_RECORDS,
        f"{IS_COUNTED}has_diff_receipt",
        f"{IS_STALE}has_diff_receipt && r < join_step || {IS_COUNTED}has_diff_receipt",
    ),
    "summary_outlives_its_disks": (
        TWO_RECORDS,
        "holder = summary_holders & ~counted",
        "holder = summary_holders & running & ~counted",
    ),
    "summary_omits_inherited_sites": (SIZE, "holders = holders | summary_holders; ", ""),
    "certified_weights_release_files": (
        TWO_RECORDS,
        "for (j : 1 .. known)",
        "for (j : 1 .. committed)",
    ),
    "witnessed_record_releases_diffs": (
        TWO_RECORDS,
        ":: get_step(j) <= base_step -> diffs",
        ":: get_step(j) <= known -> diffs",
    ),
    "unwitnessed_snapshots_are_deleted": (
        TWO_RECORDS,
        " && get_step(j) <= base_step ->\n",
        " ->\n",
    ),
    "repair_asks_a_log_site": (
        SIZE,
        "holder = (has_bit(counted, i) -> i : holder)",
        "holder = (has_bit(running, i) -> i : holder)",
    ),
    "repair_stores_the_witnessed_weights": (
        TWO_RECORDS,
        "store_snapshot(holder, committed)",
        "store_snapshot(holder, witnessed)",
    ),
}
# These leave a repair unfinished, or let a save depend on two disks.
OTHER_MUTANTS = {
    "repair_waits_for_a_new_record": (
        TWO_RECORDS,
        "&& counted != 0 ->",
        "&& counted != 0 && committed > witnessed ->",
    ),
    "repair_waits_for_the_loss_of_all_holders": (
        SIZE,
        "(summary_holders & ~counted) != 0",
        "(summary_holders & counted) == 0",
    ),
    "diffs_replace_a_required_snapshot": (REQUIRED_SNAPSHOTS, " && !REQUIRES_SNAPSHOTS ->", " ->"),
}


def find_violation(size, original, replacement):
    source = read_model(size)
    assert source.count(original) == 1
    return check_model(source.replace(original, replacement), size, memory_limit_mb=512).violation


@pytest.mark.parametrize(
    "size", [SIZE, TWO_RECORDS, TWO_LOSSES, REQUIRED_SNAPSHOTS, REPLACEMENT], ids=str
)
def test_model_has_no_violation(size):
    result = check_model(read_model(size), size, memory_limit_mb=512)
    assert result.violation is None
    assert result.state_count > 100


@pytest.mark.parametrize("name", MUTANTS)
def test_mutant_loses_a_save(name):
    assert "is_rebuilt" in (find_violation(*MUTANTS[name]) or "no violation")


@pytest.mark.parametrize("name", OTHER_MUTANTS)
def test_mutant_breaks_the_repair_or_the_rule_for_snapshots(name):
    violation = find_violation(*OTHER_MUTANTS[name]) or "no violation"
    assert ("members" if name.startswith("repair") else "holder_sites") in violation
