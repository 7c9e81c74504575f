"""Writes two budget histories with release 0.4.0. Run it with that release's source:

PYTHONPATH=RELEASE/src python write_budget_counters_0_4_0.py OUTPUT_DIRECTORY

A site announces one step, all members but an absent one lose that counter, and the site's next
process announces again. In `intact_file` it has kept its budget file. In `lost_file` it has lost
the file, and has repeated the step.
"""

import sys
from pathlib import Path

import msgspec
from parallax_walk.protocol.spending import Spending
from parallax_walk.training.privacy.lost_costs import describe_spending

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget

PRIVACY, STEP = PrivacySettings(), Mechanism("training", 2.0, 1.0)


def write_fixture(output_directory, name):
    path = output_directory / f"counters_0_4_0_{name}.sqlite"
    budget = PrivacyBudget(path)
    budget.charge_release(STEP, PRIVACY, end_position=1)
    known = describe_spending(budget.files.read_history(), Spending(), 1, PRIVACY)
    if name == "lost_file":
        path.unlink()
        budget.charge_release(STEP, PRIVACY, end_position=1)
    known = known.merge_copy(describe_spending(budget.files.read_history(), Spending(), 2, PRIVACY))
    path.with_suffix(".spending").write_bytes(msgspec.msgpack.encode(known))


if __name__ == "__main__":
    for name in ("intact_file", "lost_file"):
        write_fixture(Path(sys.argv[1]), name)
