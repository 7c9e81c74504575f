import re
from functools import partial

import pytest

from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.runner import run_schedule
from parallax_walk.testbed.simulator.schedule import draw_schedule
from tests.simulator import planted_bugs as bugs
from tests.simulator import test_disk_images as image_cases
from tests.simulator import test_ledger_sync as ledger_cases
from tests.simulator import test_lookahead as lookahead_cases
from tests.simulator import test_reads_across_recovery as read_cases
from tests.simulator import test_removal_after_upgrade as upgrade_cases
from tests.simulator import test_restores as cases
from tests.simulator import test_unattended as fleet_cases
from tests.simulator.scripted import ScriptedSimulation

MAX_SCHEDULE_COUNT, MAX_DIRECTED_SEED_COUNT = 150, 12
FORK = ViolationError, "P4: the witnessed slot"
STALE_READ = ViolationError, "P3: .* served step"
OLD_ACCEPTORS = read_cases.test_returning_acceptors_confirm_no_read_of_the_old_generation
ENROLMENT_IMAGES = (
    image_cases.test_enrolment_images_of_a_majority_wait_for_the_member_that_has_the_saves
)
# Bugs that drawn schedules expose too rarely: the scripted case that must fail, and its error.
DIRECTED_BUGS = {
    bugs.treat_restore_as_reboot: (
        lambda: image_cases.restore_every_disk(guarded_count=12)[0].expect_pause(),
        *FORK,
    ),
    bugs.shrink_replacement_quorum: (
        image_cases.test_images_that_one_answer_fewer_would_trust_wait_for_that_answer,
        *FORK,
    ),
    bugs.rejoin_without_round: (
        fleet_cases.test_wiped_majority_beside_a_replaced_committee_saves_nothing,
        *FORK,
    ),
    bugs.count_witnesses_that_lost_state: (
        fleet_cases.test_wiped_majority_beside_a_replaced_committee_saves_nothing,
        ViolationError,
        "P2: .* as witnessed by|P4: the witnessed slot",
    ),
    bugs.let_wiped_site_vote: (
        cases.test_wiped_acceptor_waits_for_a_term_that_names_it,
        ViolationError,
        "P1: .* does not name its store",
    ),
    bugs.skip_read_index: (read_cases.test_suspended_site_serves_no_stale_read, *STALE_READ),
    bugs.ignore_reported_proposals: (
        partial(upgrade_cases.test_upgrade_keeps_the_last_update_without_an_absent_member, False),
        AssertionError,
        "the last update is lost",
    ),
    bugs.start_again_without_one_member: (
        partial(ENROLMENT_IMAGES, 14),
        AssertionError,
        "did not pause",
    ),
    bugs.publish_without_delay: (
        fleet_cases.test_suspended_committee_confirms_no_read_after_its_successor_has_published,
        *STALE_READ,
    ),
    bugs.read_without_lease: (partial(OLD_ACCEPTORS, "partition"), *STALE_READ),
    bugs.recover_without_delay: (partial(OLD_ACCEPTORS, "suspension"), *STALE_READ),
    bugs.ignore_forgotten_votes: (
        cases.test_certificate_exposes_a_hidden_restore_after_a_blackout,
        AssertionError,
        "was not detected",
    ),
    bugs.ignore_second_history: (
        image_cases.test_return_of_a_disk_with_the_lost_saves_stops_all_sites,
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
    # Some bugs show only if one message overtakes another.
    for index in range(MAX_DIRECTED_SEED_COUNT):
        if index:
            offset = ScriptedSimulation.seed_offset + 1
            monkeypatch.setattr(ScriptedSimulation, "seed_offset", offset)
        with monkeypatch.context() as patch:
            install(patch)
            try:
                run_case()
            except error_type as error:
                assert re.search(pattern, str(error))
                break
    else:
        pytest.fail(f"the case passes with {MAX_DIRECTED_SEED_COUNT} seeds")
    # The case's own test runs only the first seed without the bug.
    if index:
        run_case()
