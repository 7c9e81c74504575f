"""Writes budget files with release 0.5.0. Run it with that release's source, never with this one:

PYTHONPATH=RELEASE/src python write_budget_fixture_0_5_0.py OUTPUT.tar.xz

Each history has a `.sqlite` file, a `.copy`, and a `.spending` file with what the other sites
store for it. `expected.json` holds the costs that the release itself reads from the files.
"""

import json
import sys
import tarfile
import tempfile
from pathlib import Path

import msgspec
from parallax_walk.protocol.spending import Spending

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.node.budget_exchange import BudgetExchange, ExchangeRequest
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.storage.layout import RestoreEvidence
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget

SETTINGS = PrivacySettings()


class Site:
    def __init__(self, path):
        self.budget = PrivacyBudget(path.with_suffix(".sqlite"), [path.with_suffix(".copy")])
        self.known, self.position = Spending(), 0
        for _ in range(3):
            self.start_process()
            self.release_results()

    def start_process(self, evidence=None):
        self.exchange = BudgetExchange(self.budget, Continuity.REBOOTED, evidence)
        self.exchange_spending()

    def exchange_spending(self):
        for _ in range(2):
            request = ExchangeRequest(self.known, SETTINGS, b"genesis", 0, *[True] * 4)
            result = self.exchange.exchange_spending(request, True)
            self.known = self.known.merge_copy(result.changes)

    def release_results(self):
        for _ in range(2):
            self.budget.verify_history(self.position)
            self.position += 1
            mechanism = Mechanism("training", 2 + self.position / 10, 0.25)
            self.budget.charge_release(mechanism, SETTINGS, self.position)
        self.budget.charge_release(Mechanism("held_out", 4.0, 0.3), SETTINGS)
        self.exchange_spending()

    def lose_files(self):
        for path in (self.budget.path, *self.budget.copy_paths):
            path.unlink()
        self.start_process(RestoreEvidence.LOST_STATE)
        self.release_results()


def write_histories(directory):
    names = ("intact", "restored", "declared", "pending_declaration", "missing_steps")
    sites = {name: Site(directory / name) for name in names}
    sites["restored"].lose_files()
    for name in ("declared", "pending_declaration"):
        sites[name].budget.declare_spending({"training": 0.3, "held_out": 0.0}, SETTINGS)
    sites["declared"].exchange_spending()
    sites["declared"].release_results()
    sites["declared"].lose_files()
    with sites["missing_steps"].budget.files.edit_history() as history:
        history.token_position = 9
    expected = {}
    for name, site in sites.items():
        (directory / f"{name}.spending").write_bytes(msgspec.msgpack.encode(site.known))
        expected[name] = {
            epsilon: {
                split: site.budget.get_spent_cost(split, PrivacySettings(epsilon=epsilon))
                for split in ("training", "held_out")
            }
            for epsilon in (4.0, 7.0, 8.0, 12.0)
        }
    (directory / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, tarfile.open(sys.argv[1], "w:xz") as archive:
        write_histories(Path(name))
        for path in sorted(Path(name).iterdir()):
            archive.add(path, path.name)
