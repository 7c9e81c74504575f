"""The promise check finds every charge of a site that has yet to declare its spending."""

from functools import partial
from unittest.mock import Mock

import pytest

from benchmarks.faults.promises.cluster import CheckedCluster
from benchmarks.faults.promises.privacy_checks import check_budgets
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget


@pytest.mark.parametrize("split", [None, "training", "held_out"])
def test_final_check_finds_a_charge_without_an_event(tmp_path, split):
    budget = PrivacyBudget(tmp_path / "budget")
    if split:
        budget.charge_release(Mechanism(split, 5.0, 1.0), PrivacySettings())
    cluster = Mock(undeclared_site_ids={"new"}, get_budget_path=lambda _: budget.path)
    cluster.list_events.return_value = []
    cluster.read_charges = partial(CheckedCluster.read_charges, cluster)
    cluster.check_uncharged = partial(CheckedCluster.check_uncharged, cluster)
    manifest = Mock(training=Mock(privacy=PrivacySettings(enabled=False)))
    check_budgets(cluster, [], {1: manifest})
    assert cluster.history.check_condition.call_args.args[0] == (split is None)
