"""A withdrawal that a site has not received."""

import pytest

from parallax_walk.admin.versions import withdraw_version
from parallax_walk.errors import ReadRefusedError
from tests.evaluation.test_version_governance import GovernedSimulation
from tests.simulator.known_violations import check_known_bug, expect_failure

CUT_OFF_BUG = expect_failure("a cut-off site cannot tell this partition from any other")


@pytest.mark.parametrize("is_cut_off", [False, pytest.param(True, marks=CUT_OFF_BUG)])
def test_read_with_min_step_gets_no_withdrawn_version(monkeypatch, is_cut_off):
    simulation = GovernedSimulation(monkeypatch, 5, lambda step, site: 4 - step / 100)
    simulation.wait_until(lambda: len(simulation.list_steps(4)) > 1)
    simulation.pause_walk()
    version = simulation.read_version(4, 0)
    if is_cut_off:
        simulation.set_isolated([4], True)
    # The authority's random site must not be the one that is cut off.
    install_manifest = simulation.install_newest_manifest
    monkeypatch.setattr(simulation, "install_newest_manifest", lambda *_: install_manifest(0))
    simulation.push_order(withdraw_version, version)
    result = simulation.read_version(4, version.step)
    check_known_bug(isinstance(result, ReadRefusedError), result)
