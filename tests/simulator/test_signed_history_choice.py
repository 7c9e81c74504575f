"""A signed plan that chooses a history is compared only with plans for the same history."""

import pytest
from msgspec.structs import replace

from parallax_walk.admin.changes import start_generation
from parallax_walk.admin.distribution import has_newer_weights
from parallax_walk.errors import ConfigurationError
from tests.engine.test_hidden_forks import create_fork
from tests.simulator.forked import disable_checker
from tests.simulator.test_conflicting_recoveries import (
    FIRST_SITE,
    SECOND_SITE,
    TwoAuthoritySimulation,
)


def create_plan(simulation, site):
    plans = []
    simulation.hosts[site].engine.recovery_planner.plan_recovery(plans.append)
    assert simulation.loop.run_until(lambda: plans, 60)
    return plans[0]


def check_comparisons(simulation, single_site, other_sites):
    """`single_site` has one history, and the two `other_sites` share another."""
    single, first, second = (create_plan(simulation, site) for site in (single_site, *other_sites))
    for plan, signed in ((single, first), (first, single)):
        with pytest.raises(ConfigurationError, match="does not keep the history"):
            has_newer_weights(plan, start_generation(simulation.manifest, signed.entry))
    manifest = start_generation(simulation.manifest, first.entry)
    assert not has_newer_weights(second, manifest)
    record = second.entry.record
    details = replace(record.recovery, source_step=record.recovery.source_step + 1)
    record = record.replace_fields(slot=record.slot + 1, weights_hash=b"newer", recovery=details)
    assert has_newer_weights(replace(second, entry=replace(second.entry, record=record)), manifest)


def test_plans_after_conflicting_recoveries(monkeypatch):
    disable_checker(monkeypatch)
    simulation = TwoAuthoritySimulation((1, 1))
    simulation.reconcile_in_copy_of(SECOND_SITE)
    check_comparisons(simulation, FIRST_SITE, (SECOND_SITE, 1))


def test_plans_after_a_fork(monkeypatch):
    simulation, _ = create_fork(monkeypatch, 1)
    simulation.start_site(simulation.witness)
    simulation.wait_for_events("fork_detected", len(simulation.sites))
    simulation.sign_manifest(replace(simulation.manifest, generation=1, serial=2))
    simulation.install_newest_manifest(simulation.witness)
    simulation.loop.run_for(5)
    check_comparisons(simulation, simulation.witness, simulation.others[:2])
