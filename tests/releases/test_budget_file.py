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


@pytest.mark.xfail(strict=True, reason="format 2 stores a duplicate cost like a declaration")
def test_cost_that_release_0_4_0_counted_twice_is_counted_once(tmp_path):
    """The copy has a step, and that step's cost as the members reported it before a late copy."""
    privacy, step = PrivacySettings(), Mechanism("training", 2.0, 1.0)
    accountant = create_filter(privacy.epsilon, privacy.delta)
    cost = accountant.compute_cost(step.sample_rate, step.noise_multiplier)
    declarations = {("training", accountant.order): cost}
    history = {"charges": {step: 1}, "declarations": declarations, "data_position": 1}
    (tmp_path / "copy").write_bytes(msgspec.msgpack.encode(history))
    budget = PrivacyBudget(tmp_path / "budget", [tmp_path / "copy"])
    assert budget.get_spent_cost("training", privacy) == pytest.approx(cost)
