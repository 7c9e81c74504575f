"""Writes budget files with release 0.4.0. Run it with that release's source, never with this one:

PYTHONPATH=RELEASE/src python write_budget_fixture_0_4_0.py OUTPUT_DIRECTORY

A site of 2,000 notes makes six private visits and two reports, and its operator declares a fifth
of the held-out budget. The `.spending` file is what the other sites store for it. The JSON file
holds the costs that the release itself reads from the result.
"""

import json
import math
import sys
from pathlib import Path

import msgspec
from msgspec.structs import replace
from parallax_walk.protocol.spending import Spending

from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.model.spec import create_tiny_model_spec
from parallax_walk.notes.dataset import open_notes
from parallax_walk.training.defaults import create_default_training
from parallax_walk.training.padding import PassTimer
from parallax_walk.training.privacy import lost_costs
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget
from parallax_walk.training.privacy.visit import PrivateTrainer
from parallax_walk.training.replay import load_model
from parallax_walk.training.trainer import VisitRequest


def write_fixture(output_directory):
    spec = create_tiny_model_spec(0.1)
    settings = replace(create_default_training(True, None), sequence_length=16)
    notes = open_notes(NotesConfig(synthetic=SyntheticNotesConfig(seed=1, note_count=2000)))
    path = output_directory / "budget_0_4_0.sqlite"
    budget = PrivacyBudget(path, [path.with_suffix(".copy")])
    trainer = PrivateTrainer(load_model(spec), notes, budget)
    weights = create_initial_weights(spec, settings)
    for position in range(6):
        request = VisitRequest(weights.values, weights.grid_step, settings, 0, position, math.inf)
        trainer.run_visit(request, PassTimer())
    for _ in range(2):
        budget.charge_release(Mechanism("held_out", 4.0, 0.3), settings.privacy)
    budget.declare_spending({"held_out": 0.2}, settings.privacy)
    history = budget.files.read_history()
    spending = lost_costs.describe_spending(history, Spending(), 1, settings.privacy)
    path.with_suffix(".spending").write_bytes(msgspec.msgpack.encode(spending))
    costs = {
        epsilon: {
            split: budget.get_spent_cost(split, replace(settings.privacy, epsilon=epsilon))
            for split in ("training", "held_out")
        }
        for epsilon in (4.0, 8.0, 12.0)
    }
    path.with_suffix(".json").write_text(json.dumps(costs, indent=1) + "\n")


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]))
