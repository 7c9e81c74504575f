"""Traces of real nodes show that each promise follows its fsync."""

import os
import shutil

import pytest

from benchmarks.faults.fsync_check import run_check

pytestmark = pytest.mark.skipif(
    not shutil.which("strace") or os.geteuid() != 0, reason="needs strace and root"
)
DATABASE_RULES = {"vote: record", "witness reply", "saved: certificate", "reservation receipt"}
CHARGE_RULE = "private update: charge"


def test_promises_follow_their_fsync(tmp_path):
    report = run_check(tmp_path, site_count=6, depth=2, save_count=6, bug="")
    assert report["first_violations"] == []
    assert (
        DATABASE_RULES | {"private update: reservation", CHARGE_RULE}
        <= report["check_counts"].keys()
    )


def test_check_reports_a_removed_fsync(tmp_path):
    bug = "no_database_fsync no_budget_fsync"
    report = run_check(tmp_path, site_count=6, depth=0, save_count=6, bug=bug)
    assert report["violation_counts"].keys() >= DATABASE_RULES | {CHARGE_RULE}
