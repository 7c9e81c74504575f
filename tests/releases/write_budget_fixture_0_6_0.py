"""Writes budget files with release 0.6.0. Run it with that release's source, never with this one:

PYTHONPATH=RELEASE/src python write_budget_fixture_0_6_0.py OUTPUT.tar.xz

Each history has a `.sqlite` file and a `.copy`. `expected.json` holds the costs and the training
range of the current run that the release itself reads from the files.
"""

import json
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.node.budget_exchange import BudgetExchange, ExchangeRequest
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.reservations import Reading
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget

# The `run_id` and the `budget_share` of each run, by the name of the history.
RUNS = {"first_run": [(0, 0.5)], "second_run": [(0, 0.5), (77, 0.4)]}


def write_history(path, runs):
    budget, position = PrivacyBudget(path, [path.with_suffix(".copy")]), 0
    for run_id, share in runs:
        settings = PrivacySettings(run_id=run_id, budget_share=share)
        exchange = BudgetExchange(budget, Continuity.REBOOTED, None, time.time())
        exchange.exchange_spending(ExchangeRequest(Reading(None), settings, b"genesis"), True)
        for _ in range(3):
            mechanism = Mechanism("training", 2 + position / 10, 0.25)
            budget.charge_release(mechanism, settings, position := position + 1)
            budget.verify_history(position)
        budget.charge_release(Mechanism("held_out", 4.0, 0.3), settings)
    costs = {
        epsilon: {
            split: budget.get_spent_cost(split, PrivacySettings(epsilon=epsilon))
            for split in ("training", "held_out")
        }
        for epsilon in (4.0, 7.0, 8.0, 12.0)
    }
    return {"runs": runs, "costs": costs, "range": budget.get_run_budget("training", settings)}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, tarfile.open(sys.argv[1], "w:xz") as archive:
        expected = {key: write_history(Path(name, f"{key}.sqlite"), RUNS[key]) for key in RUNS}
        Path(name, "expected.json").write_text(json.dumps(expected, indent=1) + "\n")
        for path in sorted(Path(name).iterdir()):
            archive.add(path, path.name)
