"""A site whose declared uplink is very slow still owes the model its notes."""

import pytest
from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation

ROUTE_BUG = expect_failure("a site with very slow declared links is never on the route")


@pytest.mark.parametrize("uplink_mbit_s", [1.0, pytest.param(0.02, marks=ROUTE_BUG)])
def test_site_with_a_slow_declared_uplink_has_an_update(uplink_mbit_s):
    """At 0.02 Mb/s the weights would take 24 s. The true links stay fast."""
    walk = WalkSettings(visit_deadline_s=2.0)
    simulation = ScriptedSimulation(5, parameter_count=60_000, walk=walk)
    checker, manifest = simulation.checker, simulation.manifest
    sites = (replace(manifest.sites[0], uplink_mbit_s=uplink_mbit_s), *manifest.sites[1:])
    simulation.sign_manifest(replace(manifest, serial=2, sites=sites))
    simulation.install_newest_manifest()
    simulation.wait_for_saves(15)
    assert checker.chosen[-1].manifest_serial == 2
    position = checker.chosen[-1].position
    has_update = simulation.loop.run_until(lambda: checker.last_update_positions[0] > position, 60)
    assert checker.chosen[-1].position > position
    check_known_bug(has_update, simulation.get_status(0).trainer_error)
