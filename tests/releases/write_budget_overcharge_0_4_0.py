"""Writes two budget histories with release 0.4.0. Run it with that release's source:

PYTHONPATH=RELEASE/src python write_budget_overcharge_0_4_0.py OUTPUT_DIRECTORY

A site sends one step that is never committed, loses its files, and gets the cost back from the
other sites. In `late_copy` its lost copy then appears, and in `second_step` it repeats the step.
"""

import sys
from pathlib import Path

import msgspec
from parallax_walk.protocol.spending import Spending
from parallax_walk.training.privacy.lost_costs import describe_spending, restore_costs

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget

PRIVACY, STEP = PrivacySettings(), Mechanism("training", 2.0, 1.0)


def write_fixture(output_directory, name):
    path = output_directory / f"overcharge_0_4_0_{name}.sqlite"
    copy_path = path.with_suffix(".copy")
    budget = PrivacyBudget(path, [copy_path])
    budget.charge_release(STEP, PRIVACY, end_position=1)
    known = describe_spending(budget.files.read_history(), Spending(), 1, PRIVACY)
    lost_copy = copy_path.read_bytes()
    path.unlink()
    copy_path.unlink()
    with budget.files.edit_history() as history:
        restore_costs(history, known)
    if name == "late_copy":
        copy_path.write_bytes(lost_copy)
        budget.get_spent_cost("training", PRIVACY)
    else:
        budget.charge_release(STEP, PRIVACY, end_position=1)
    known = known.merge_copy(describe_spending(budget.files.read_history(), known, 2, PRIVACY))
    path.with_suffix(".spending").write_bytes(msgspec.msgpack.encode(known))


if __name__ == "__main__":
    for name in ("late_copy", "second_step"):
        write_fixture(Path(sys.argv[1]), name)
