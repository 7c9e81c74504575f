import re
from functools import partial

import pytest

from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.runner import run_schedule
from parallax_walk.testbed.simulator.schedule import draw_schedule
from tests.simulator import planted_bugs as bugs
from tests.simulator import test_ledger_sync as ledger_cases
from tests.simulator import test_lookahead as lookahead_cases
from tests.simulator import test_reads_across_recovery as read_cases
from tests.simulator import test_restores as cases

MAX_SCHEDULE_COUNT = 150
FORK = ViolationError, "P4: two records"
STALE_READ = ViolationError, "P3: .* served step"
OLD_ACCEPTORS = read_cases.test_returning_acceptors_confirm_no_read_of_the_old_generation
STALE_MAJORITY = cases.test_restored_acceptors_in_a_stale_majority_wait_for_the_others
ALL_RESTORED = cases.test_restore_of_all_sites_needs_recover_if_the_last_receiver_shows_it
# Bugs that drawn schedules expose too rarely: the scripted case that must fail, and its error.
DIRECTED_BUGS = {
    bugs.treat_restore_as_reboot: (partial(ALL_RESTORED, "file_copy_and_reboot"), *FORK),
    bugs.resume_blackout_without_one_member: (
        cases.test_images_of_all_other_sites_wait_for_the_member_that_has_the_saves,
        *FORK,
    ),
    bugs.resume_blackout_without_all_acceptors: (
        partial(STALE_MAJORITY, 3, "block_and_reboot"),
        *FORK,
    ),
    bugs.read_without_lease: (partial(OLD_ACCEPTORS, "partition"), *STALE_READ),
    bugs.recover_without_delay: (partial(OLD_ACCEPTORS, "suspension"), *STALE_READ),
    bugs.ignore_receivers: (
        partial(ALL_RESTORED, "block_and_reboot"),
        *FORK,
    ),
    bugs.ignore_reported_proposals: (
        cases.test_record_without_a_certificate_outlives_the_restore_of_its_voters,
        *FORK,
    ),
    bugs.ignore_forgotten_votes: (
        cases.test_certificate_exposes_a_hidden_restore_after_a_blackout,
        AssertionError,
        "did not pause",
    ),
    bugs.ignore_second_history: (
        cases.test_second_first_start_stops_all_sites_when_an_intact_one_returns,
        AssertionError,
        "did not stop",
    ),
    bugs.conceal_loss: (
        cases.test_walk_whose_newest_weights_are_gone_says_so_and_recover_admits_the_loss,
        ViolationError,
        "recover reported no loss",
    ),
    bugs.keep_work_on_discarded_ancestor: (
        lookahead_cases.test_work_on_a_discarded_ancestor_is_dropped,
        ViolationError,
        "discarded weights",
    ),
    bugs.keep_old_early_visit: (
        lookahead_cases.test_work_on_a_committed_ancestor_is_dropped_for_its_age,
        ViolationError,
        "ancestor of age",
    ),
    bugs.keep_abandoned_rows: (
        ledger_cases.test_abandoned_rows_are_removed_after_a_failed_write,
        AssertionError,
        "abandoned rows",
    ),
}


@pytest.mark.parametrize("bug", bugs.PLANTED_BUGS, ids=lambda bug: bug.install.__name__)
def test_planted_bug_is_caught(bug, monkeypatch):
    bug.install(monkeypatch)
    for seed in range(MAX_SCHEDULE_COUNT):
        schedule = draw_schedule(seed, 8, bug.fault_kinds)
        if re.match(bug.pattern, run_schedule(schedule).violation or ""):
            break
    else:
        pytest.fail(f"no violation matches {bug.pattern!r} in {MAX_SCHEDULE_COUNT} schedules")
    monkeypatch.undo()
    assert run_schedule(schedule).violation is None


@pytest.mark.parametrize("install", DIRECTED_BUGS, ids=lambda install: install.__name__)
def test_planted_bug_fails_its_scripted_case(install, monkeypatch):
    run_case, error_type, pattern = DIRECTED_BUGS[install]
    install(monkeypatch)
    with pytest.raises(error_type, match=pattern):
        run_case()


@pytest.mark.parametrize(
    "run_case",
    [
        cases.test_saves_of_an_island_that_is_then_restored_are_lost_only_by_recover,
        partial(cases.test_rebooted_disks_prove_nothing_beside_a_detected_restore, 1),
    ],
    ids=["restored_island", "one_detected_image"],
)
def test_exemption_hides_no_loss_after_a_detected_restore(run_case, monkeypatch):
    bugs.resume_without_witnesses(monkeypatch)
    with pytest.raises(ViolationError, match="P4: two records"):
        run_case()
