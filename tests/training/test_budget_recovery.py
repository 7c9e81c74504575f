"""No loss or restore of the budget files, and no change of the plan, refunds a release."""

import itertools
import shutil
import sqlite3
from contextlib import closing
from random import Random

import pytest
from msgspec.structs import replace
from opacus.accountants.analysis import rdp

from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import PrivacyBudgetError, StorageError
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget
from parallax_walk.training.privacy.plan import plan_step

SHORT_PLAN, LONG_PLAN = (PrivacySettings(planned_visit_count=count) for count in (10, 1000))
REPORT = Mechanism("held_out", 5.0, 1.0)
FILE_NAMES = ("budget", "state-copy", "runtime-copy")


@pytest.fixture
def budget(tmp_path):
    path, *copy_paths = (tmp_path / "site" / name for name in FILE_NAMES)
    path.parent.mkdir()
    return PrivacyBudget(path, copy_paths)


def charge_step(budget, position, privacy=SHORT_PLAN, step_count=1, survey_count=0):
    visit_count = budget.verify_history(position)
    settings = TrainingSettings(steps_per_visit=step_count, privacy=privacy)
    spent = budget.get_spent_cost("training", privacy)
    plan = plan_step(settings, 20_000, spent, committed_visit_count=visit_count)
    mechanism = Mechanism("training", plan.noise_multiplier, plan.sample_rate)
    for _ in range(survey_count):
        budget.charge_release(mechanism, privacy)
    for index in range(step_count):
        budget.charge_release(mechanism, privacy, position + index + 1)


def run_site(budget, backup_directory):
    """Take a backup, then commit steps up to position 5, with uncommitted ones and reports."""
    charge_step(budget, 0)
    shutil.copytree(budget.path.parent, backup_directory)
    for position in (1, 2, 2, 3, 4, 5):
        charge_step(budget, position)
        budget.charge_release(REPORT, SHORT_PLAN)
    return budget.read_status(LONG_PLAN)


def damage_files(budget, names, fault, backup_directory):
    for name in names:
        (budget.path.parent / name).unlink()
        if fault == "restored":
            shutil.copy(backup_directory / name, budget.path.parent)


@pytest.mark.parametrize("fault", ["deleted", "restored"])
@pytest.mark.parametrize("names", list(itertools.combinations(FILE_NAMES, 2)))
def test_one_remaining_file_restores_every_charge(budget, tmp_path, names, fault):
    expected = run_site(budget, tmp_path / "backup")
    damage_files(budget, names, fault, tmp_path / "backup")
    assert budget.read_status(LONG_PLAN) == expected
    budget.verify_history(5)
    damage_files(budget, set(FILE_NAMES) - set(names), fault, tmp_path / "backup")
    assert budget.read_status(LONG_PLAN) == expected
    assert expected.spent_share > 0.5 and expected.held_out_spent_share > 0.1


@pytest.mark.parametrize("fault", ["deleted", "restored"])
def test_declaration_after_the_loss_of_every_file_is_never_lowered(budget, tmp_path, fault):
    expected = run_site(budget, tmp_path / "backup")
    damage_files(budget, FILE_NAMES, fault, tmp_path / "backup")
    budget.declare_spending({"training": expected.spent_share, "held_out": 1.0}, LONG_PLAN)
    budget.declare_spending({"training": 0.0, "held_out": 0.0}, LONG_PLAN)
    assert budget.read_status(LONG_PLAN).spent_share == pytest.approx(expected.spent_share)
    charge_step(budget, 5, LONG_PLAN)
    with pytest.raises(PrivacyBudgetError, match="budget is spent"):
        budget.charge_release(REPORT, LONG_PLAN)


@pytest.mark.parametrize("charge_count", [0, 20])
def test_declaration_of_the_whole_budget_holds_under_every_limit(budget, charge_count):
    mechanism, lowered = Mechanism("training", 2.0, 0.25), replace(LONG_PLAN, epsilon=3)
    for _ in range(charge_count):
        budget.charge_release(mechanism, LONG_PLAN)
    assert (budget.read_status(lowered).spent_share > 1) == bool(charge_count)
    budget.declare_spending({"training": 1.0}, lowered)
    for settings in (LONG_PLAN, replace(LONG_PLAN, epsilon=1000)):
        assert budget.read_status(settings).spent_share == pytest.approx(1)
        with pytest.raises(PrivacyBudgetError, match="budget is spent"):
            budget.charge_release(mechanism, settings)


def test_declared_share_bounds_no_lower_epsilon(budget):
    budget.declare_spending({"training": 0.1}, LONG_PLAN)
    assert budget.read_status(replace(LONG_PLAN, epsilon=12)).spent_share < 0.1
    assert budget.read_status(replace(LONG_PLAN, epsilon=4)).spent_share >= 1


@pytest.mark.parametrize(("epsilon", "expected_share"), [(7.5, 0.481), (7.0, 0.582)])
def test_declaration_stays_usable_under_a_slightly_lower_epsilon(budget, epsilon, expected_share):
    budget.declare_spending({"training": 0.41}, LONG_PLAN)
    settings, declared = replace(LONG_PLAN, epsilon=epsilon), create_filter(8.0, LONG_PLAN.delta)
    assert budget.read_status(settings).spent_share == pytest.approx(expected_share, abs=0.001)
    step_count = 0
    with pytest.raises(PrivacyBudgetError, match="budget is spent"):
        while budget.charge_release(Mechanism("training", 2.0, 0.25), settings):
            step_count += 1
    cost = rdp.compute_rdp(q=0.25, noise_multiplier=2.0, steps=step_count, orders=[declared.order])
    true_epsilon, _ = rdp.get_privacy_spent(
        orders=[2, declared.order, 256],
        rdp=[1e9, cost[0] + 0.41 * declared.limit, 1e9],
        delta=settings.delta,
    )
    assert epsilon - 0.1 < true_epsilon <= epsilon
    assert budget.read_status(settings).epsilon == pytest.approx(true_epsilon)


def test_budget_lasts_the_planned_visits_beside_a_report_on_training_patients(budget):
    budget.charge_release(Mechanism("training", 1.7, 1.0), SHORT_PLAN)
    for position in range(SHORT_PLAN.planned_visit_count + 1):
        # The first charge stands for the length survey.
        charge_step(budget, position)


@pytest.mark.parametrize("seed", range(6))
def test_budget_lasts_the_planned_visits_beside_other_charges_and_plain_steps(budget, seed):
    random, position = Random(seed), 0
    for visit_count in range(SHORT_PLAN.planned_visit_count):
        position += random.choice([0, 0, 50])
        assert budget.verify_history(position) == visit_count
        step_count = random.choice([1, 3])
        # All attempts but the last are dropped.
        for _ in range(random.randint(1, 3)):
            charge_step(budget, position, SHORT_PLAN, step_count, random.randint(0, 1))
        position += step_count
    with pytest.raises(PrivacyBudgetError, match="budget is spent"):
        for index in range(3):
            charge_step(budget, position + index)
    assert 0.95 < budget.read_status(SHORT_PLAN).spent_share <= 1


def test_visit_at_an_old_position_does_not_make_the_file_look_restored(budget):
    for position in (0, 1, 2, 1, 3):
        charge_step(budget, position)
    assert budget.read_status(SHORT_PLAN).error is None


def test_corrupt_copy_is_replaced_and_an_unwritable_one_stops_releases(budget):
    charge_step(budget, 0)
    budget.copy_paths[0].write_bytes(b"corrupt")
    charge_step(budget, 1)
    assert budget.copy_paths[0].read_bytes() == budget.copy_paths[1].read_bytes()
    with pytest.raises(StorageError, match="copies"):
        PrivacyBudget(budget.path, [budget.path.with_name("unmounted") / "copy"]).charge_release(
            REPORT, SHORT_PLAN
        )


def test_no_flipped_bit_of_the_budget_file_changes_the_spending_or_reaches_a_copy(budget):
    for position in range(2):
        charge_step(budget, position)
    budget.declare_spending({"held_out": 0.3}, SHORT_PLAN)
    expected, data = budget.files.read_history(), budget.path.read_bytes()
    copies, errors = [path.read_bytes() for path in budget.copy_paths], []
    for index in (index for index, value in enumerate(data) if value):
        for mask in (0x01, 0x02, 0x20, 0x40):
            budget.path.write_bytes(data[:index] + bytes([data[index] ^ mask]) + data[index + 1 :])
            try:
                with budget.files.edit_history() as history:
                    assert history == expected, f"byte {index}, mask {mask}"
            except StorageError as error:
                errors.append(str(error))
    assert errors and all(str(budget.path) in error for error in errors)
    assert [path.read_bytes() for path in budget.copy_paths] == copies


def test_no_flipped_bit_of_a_copy_changes_the_spending(budget):
    charge_step(budget, 0)
    expected, path = budget.files.read_history(), budget.copy_paths[0]
    data = path.read_bytes()
    for index, bit in itertools.product(range(len(data)), range(8)):
        path.write_bytes(data[:index] + bytes([data[index] ^ 1 << bit]) + data[index + 1 :])
        assert budget.files.read_history() == expected, f"byte {index}, bit {bit}"


def test_epsilon_above_a_lowered_limit_is_called_a_loose_bound(budget):
    for position in range(6):
        charge_step(budget, position)
    assert "loose" not in budget.read_status(SHORT_PLAN).describe_spending()
    text = budget.read_status(replace(SHORT_PLAN, epsilon=4)).describe_spending()
    assert "is a loose bound under the current limit of 4" in text


def test_status_is_read_while_a_writer_holds_the_lock(budget):
    charge_step(budget, 0)
    expected = budget.read_status(SHORT_PLAN)
    with closing(sqlite3.connect(budget.path)) as database:
        database.execute("BEGIN EXCLUSIVE")
        assert budget.read_status(SHORT_PLAN) == expected


def test_budget_of_a_site_with_more_steps_per_visit_lasts_the_planned_visits(budget):
    settings = TrainingSettings(steps_per_visit=1, reference_note_count=200, privacy=SHORT_PLAN)
    assert settings.get_planned_step_count(1000) == 4
    for _ in range(4 * SHORT_PLAN.planned_visit_count):
        plan = plan_step(settings, 1000, budget.get_spent_cost("training", SHORT_PLAN))
        mechanism = Mechanism("training", plan.noise_multiplier, plan.sample_rate)
        budget.charge_release(mechanism, SHORT_PLAN)
    assert budget.read_status(SHORT_PLAN).spent_share > 0.75
