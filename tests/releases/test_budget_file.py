"""The budget files of every release must open whole. Never regenerate a fixture."""

import json
import math
import shutil
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import PrivacyBudgetError
from parallax_walk.notes.dataset import open_notes
from parallax_walk.protocol.spending import Spending
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget
from parallax_walk.training.privacy.lost_costs import restore_costs
from parallax_walk.training.privacy.visit import PrivateTrainer
from parallax_walk.training.replay import load_model
from tests.training.test_private_visit import MODEL, SETTINGS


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
            assert {s: budget.get_spent_cost(s, privacy) for s in costs} == pytest.approx(costs)
        budget.path.unlink()
    history = budget.files.read_history()
    assert (history.data_position, history.has_waiver) == (6, release == "0_4_0")
    # A charged step ends the waiver of a declaration.
    budget.charge_release(Mechanism("training", 50.0, 1.0), PrivacySettings(), end_position=6)
    notes = open_notes(NotesConfig(synthetic=SyntheticNotesConfig(seed=1, note_count=2000)))
    trainer = PrivateTrainer(load_model(MODEL), notes, budget, hides_timing=False)
    trainer.prepare_visit(replace(SETTINGS, sequence_length=16), 6, math.inf)
    with pytest.raises(PrivacyBudgetError, match="lack 1 of"):
        trainer.prepare_visit(SETTINGS, 7, math.inf)


@pytest.mark.parametrize("suffixes", [[], [".sqlite"], [".copy"], [".sqlite", ".copy"]])
def test_totals_that_release_0_4_0_announced_are_counted_once(tmp_path, suffixes):
    source, path = Path(__file__).with_name("budget_0_4_0"), tmp_path / "budget.sqlite"
    for suffix in suffixes:
        shutil.copy(source.with_suffix(suffix), path.with_suffix(suffix))
    budget = PrivacyBudget(path, [path.with_suffix(".copy")])
    known = msgspec.msgpack.decode(source.with_suffix(".spending").read_bytes(), type=Spending)
    with budget.files.edit_history() as history:
        assert restore_costs(history, known) == history.is_restored == (not suffixes)
    expected = json.loads(source.with_suffix(".json").read_text())

    def check_costs(epsilon):
        privacy, costs = PrivacySettings(epsilon=epsilon), expected[str(epsilon)]
        assert {s: budget.get_spent_cost(s, privacy) for s in costs} == pytest.approx(costs)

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
    known = msgspec.msgpack.decode((tmp_path / "spending").read_bytes(), type=Spending)
    with budget.files.edit_history() as history:
        restore_costs(history, known)
    step_cost = create_filter(privacy.epsilon, privacy.delta).compute_cost(1.0, 2.0)
    assert budget.get_spent_cost("training", privacy) == pytest.approx(2 * step_cost)


def count_charged_steps(directory, name):
    """Return the cost, in steps, of a history from `write_budget_counters_0_4_0.py`."""
    source, privacy = Path(__file__).with_name(f"counters_0_4_0_{name}.sqlite"), PrivacySettings()
    budget = PrivacyBudget(Path(shutil.copy(source, directory)))
    known = msgspec.msgpack.decode(source.with_suffix(".spending").read_bytes(), type=Spending)
    with budget.files.edit_history() as history:
        restore_costs(history, known)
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two steps give the same files")
def test_step_that_0_4_0_announced_again_after_a_recovery_is_counted_once(tmp_path):
    assert count_charged_steps(tmp_path, "intact_file") == pytest.approx(1)
