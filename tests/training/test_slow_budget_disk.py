"""The node and its worker share budget files on a disk that is slow but working."""

from concurrent.futures import ThreadPoolExecutor, wait

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget

# Four calls of fsync at 2 s each.
WRITE_DURATION_S = 8.0


def test_charge_succeeds_during_a_slow_write_of_the_node(tmp_path):
    budget, mechanism = PrivacyBudget(tmp_path / "budget"), Mechanism("training", 2.0, 0.25)
    with ThreadPoolExecutor() as executor, budget.files.edit_history():
        charge = executor.submit(budget.charge_release, mechanism, PrivacySettings())
        wait([charge], WRITE_DURATION_S)
    assert charge.result() > 0
