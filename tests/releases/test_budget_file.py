"""The budget files of every release must open whole. Never regenerate a fixture."""

import json
import math
import shutil
import tarfile
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.migrations.spending import decode_spending
from parallax_walk.node.budget_exchange import BudgetExchange, ExchangeRequest
from parallax_walk.notes.dataset import open_notes
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.reservations import Reading
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget
from parallax_walk.training.privacy.visit import PrivateTrainer
from parallax_walk.training.replay import load_model
from tests.training.test_private_visit import MODEL, SETTINGS


def check_spent_costs(budget, privacy, expected):
    """All costs from the limit up mean the same, and one without a bound is shown as the limit."""
    limit = create_filter(privacy.epsilon, privacy.delta).limit
    for split, cost in expected.items():
        assert min(budget.get_spent_cost(split, privacy), limit) == pytest.approx(min(cost, limit))


def read_spending(budget, path):
    """Start a process that gets the file at `path` from the other sites."""
    reading = Reading(decode_spending(path.read_bytes()).reservation)
    exchange = BudgetExchange(budget, Continuity.REBOOTED, None, time.time())
    return exchange.exchange_spending(ExchangeRequest(reading, PrivacySettings(), b"genesis"), True)


@pytest.mark.parametrize("release", ["0_3_0", "0_4_0"])
def test_charges_and_position_survive_the_migration(tmp_path, release):
    for path in Path(__file__).parent.glob(f"budget_{release}.*"):
        shutil.copy(path, tmp_path)
    budget = PrivacyBudget(tmp_path / f"budget_{release}.sqlite", [tmp_path / "copy"])
    expected = json.loads(budget.path.with_suffix(".json").read_text())
    # From the old file, and then from the copy that its migration wrote.
    for _ in range(2):
        for epsilon, costs in expected.items():
            privacy = PrivacySettings(epsilon=float(epsilon))
            limit = create_filter(privacy.epsilon, privacy.delta).limit
            assert budget.read_status(privacy).spent_share * limit == pytest.approx(
                costs["training"]
            )
            check_spent_costs(budget, privacy, costs)
        budget.path.unlink()
    history = budget.files.read_history()
    assert history.data_position == 6
    budget.charge_release(Mechanism("training", 50.0, 1.0), PrivacySettings(), end_position=6)
    notes = open_notes(NotesConfig(synthetic=SyntheticNotesConfig(seed=1, note_count=2000)))
    trainer = PrivateTrainer(load_model(MODEL), notes, budget, hides_timing=False)
    trainer.prepare_visit(replace(SETTINGS, sequence_length=16), 6, math.inf)


@pytest.mark.parametrize("suffixes", [[], [".sqlite"], [".copy"], [".sqlite", ".copy"]])
def test_totals_that_release_0_4_0_announced_are_counted_once(tmp_path, suffixes):
    source, path = Path(__file__).with_name("budget_0_4_0"), tmp_path / "budget.sqlite"
    for suffix in suffixes:
        shutil.copy(source.with_suffix(suffix), path.with_suffix(suffix))
    budget = PrivacyBudget(path, [path.with_suffix(".copy")])
    result = read_spending(budget, source.with_suffix(".spending"))
    assert result.has_restored_costs == (not suffixes) and result.needs_declaration
    expected = json.loads(source.with_suffix(".json").read_text())

    def check_costs(epsilon):
        privacy, costs = PrivacySettings(epsilon=epsilon), expected[str(epsilon)]
        check_spent_costs(budget, privacy, costs)

    check_costs(8.0)
    shutil.copy(source.with_suffix(".copy"), path.with_suffix(".copy"))
    check_costs(8.0)
    check_costs(4.0)


def test_overcharge_of_release_0_4_0_is_kept_because_real_spending_gives_the_same_files(tmp_path):
    """The site has released one step in `late_copy`, and two in `second_step`."""
    for suffix in ("sqlite", "copy", "spending"):
        overcharged, correct = (
            Path(__file__).with_name(f"overcharge_0_4_0_{name}.{suffix}").read_bytes()
            for name in ("late_copy", "second_step")
        )
        assert overcharged == correct
        (tmp_path / suffix).write_bytes(correct)
    budget, privacy = PrivacyBudget(tmp_path / "sqlite", [tmp_path / "copy"]), PrivacySettings()
    read_spending(budget, tmp_path / "spending")
    step_cost = create_filter(privacy.epsilon, privacy.delta).compute_cost(1.0, 2.0)
    assert budget.get_spent_cost("training", privacy) == pytest.approx(2 * step_cost)


def count_charged_steps(directory, name):
    """Return the cost, in steps, of a history from `write_budget_counters_0_4_0.py`."""
    source, privacy = Path(__file__).with_name(f"counters_0_4_0_{name}.sqlite"), PrivacySettings()
    budget = PrivacyBudget(Path(shutil.copy(source, directory)))
    read_spending(budget, source.with_suffix(".spending"))
    step_cost = create_filter(privacy.epsilon, privacy.delta).compute_cost(1.0, 2.0)
    return budget.get_spent_cost("training", privacy) / step_cost


def test_counters_of_0_4_0_add_up_because_a_duplicate_equals_a_repeated_step(tmp_path):
    for suffix in ("sqlite", "spending"):
        duplicated, repeated = (
            Path(__file__).with_name(f"counters_0_4_0_{name}.{suffix}").read_bytes()
            for name in ("intact_file", "lost_file")
        )
        assert duplicated == repeated
    assert count_charged_steps(tmp_path, "lost_file") == pytest.approx(2)


def test_step_that_0_4_0_announced_again_after_a_recovery_is_counted_at_least_once(tmp_path):
    assert 1 <= round(count_charged_steps(tmp_path, "intact_file"), 6) <= 2


def open_history_of_0_5_0(directory, name):
    """Return a budget from `write_budget_fixture_0_5_0.py`, and a check of its costs."""
    with tarfile.open(Path(__file__).with_name("budgets_0_5_0.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    budget = PrivacyBudget(directory / f"{name}.sqlite", [directory / f"{name}.copy"])

    def check_costs():
        for epsilon, costs in json.loads((directory / "expected.json").read_text())[name].items():
            check_spent_costs(budget, PrivacySettings(epsilon=float(epsilon)), costs)

    return budget, check_costs


@pytest.mark.parametrize("lost_suffixes", [[], [".sqlite"], [".copy"], [".sqlite", ".copy"]])
@pytest.mark.parametrize("name", ["intact", "restored", "declared"])
def test_spending_of_0_5_0_is_kept_without_a_declaration(tmp_path, name, lost_suffixes):
    budget, check_costs = open_history_of_0_5_0(tmp_path, name)
    for suffix in lost_suffixes:
        budget.path.with_suffix(suffix).unlink()
    if len(lost_suffixes) < 2:
        check_costs()
    result = read_spending(budget, tmp_path / f"{name}.spending")
    assert result.has_restored_costs == (len(lost_suffixes) == 2)
    assert (result.status.error, result.write_error) == (None, None)
    assert result.forecast.spent.visit_count == {"intact": 6, "restored": 8, "declared": 10}[name]
    check_costs()


@pytest.mark.parametrize(
    ("name", "expected"), [("pending_declaration", "again"), ("missing_steps", "committed steps")]
)
def test_spending_that_was_unknown_under_0_5_0_stays_unknown(tmp_path, name, expected):
    """The extracted declaration lacks its marker file, like one from a backup."""
    budget, check_costs = open_history_of_0_5_0(tmp_path, name)
    check_costs()
    result = read_spending(budget, tmp_path / f"{name}.spending")
    assert result.needs_declaration and result.forecast is None and expected in result.status.error


@pytest.mark.parametrize("name", ["first_run", "second_run"])
def test_costs_and_run_share_of_0_6_0_are_kept(tmp_path, name):
    with tarfile.open(Path(__file__).with_name("budgets_0_6_0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    budget = PrivacyBudget(tmp_path / f"{name}.sqlite", [tmp_path / f"{name}.copy"])
    expected = json.loads((tmp_path / "expected.json").read_text())[name]
    run_id, share = expected["runs"][-1]
    privacy = PrivacySettings(run_id=run_id, budget_share=share)
    # The second call reads the start that the first has converted.
    for _ in range(2):
        assert budget.get_run_budget("training", privacy) == pytest.approx(expected["range"])
    for epsilon, costs in expected["costs"].items():
        check_spent_costs(budget, PrivacySettings(epsilon=float(epsilon)), costs)
