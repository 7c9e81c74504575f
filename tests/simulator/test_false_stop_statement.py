"""`parallax recover --absent-sites-stopped` while the absent sites are only cut off."""

import pytest
from msgspec.structs import replace

from parallax_walk.admin import changes
from parallax_walk.testbed.simulator.authority import SimulatedAuthority
from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation

STATEMENT_BUG = expect_failure("nothing verifies that the absent sites are stopped")


class MinorityView:
    """What an authority on the side of the first three sites can reach."""

    def __init__(self, simulation):
        self._simulation = simulation
        self.hosts = {site: simulation.hosts[site] for site in range(3)}

    def __getattr__(self, name):
        return getattr(self._simulation, name)


def recover_by_minority(monkeypatch, are_stopped):
    """Return the simulation, the absent sites, and the sites that saved after the recovery."""
    simulation = ScriptedSimulation(7)
    loop, absent_sites = simulation.loop, simulation.sites[3:]
    # The checker would raise at the first read of the other model.
    monkeypatch.setattr(simulation, "send_read", lambda *_: None)
    simulation.set_isolated(absent_sites, True)
    if are_stopped:
        simulation.stop_sites(absent_sites)
    loop.run_for(5)
    manifest = simulation.manifest
    for site in absent_sites:
        manifest = changes.remove_site(manifest, simulation.get_site_id(site))
    simulation.sign_manifest(replace(manifest, serial=manifest.serial + 1))
    simulation.install_newest_manifest(0)
    simulation.authority = SimulatedAuthority(MinorityView(simulation))
    # The option skips this refusal.
    monkeypatch.setattr(simulation.authority, "_is_refused", lambda plan: False)
    saving_sites = set()

    def record_save(time, site, event, fields):
        if event == "saved":
            saving_sites.add(site)

    simulation.run_recover(waits_for_leases=True)
    simulation.listeners.append(record_save)
    assert loop.run_until(lambda: saving_sites >= {0, 1, 2}, 30)
    loop.run_for(5)
    return simulation, absent_sites, saving_sites


@pytest.mark.parametrize("are_stopped", [True, pytest.param(False, marks=STATEMENT_BUG)])
def test_only_one_generation_saves_after_a_recovery_by_a_minority(monkeypatch, are_stopped):
    _, absent_sites, saving_sites = recover_by_minority(monkeypatch, are_stopped)
    check_known_bug(saving_sites.isdisjoint(absent_sites), saving_sites)


def test_sites_that_were_only_cut_off_keep_their_saves_and_raise_the_alarm(monkeypatch):
    simulation, absent_sites, _ = recover_by_minority(monkeypatch, are_stopped=False)
    step = min(simulation.get_status(site).step for site in absent_sites)
    # A real site gets it over a refused link, which the simulator lacks.
    simulation.install_newest_manifest(absent_sites[0])
    simulation.loop.run_for(5)
    for site in absent_sites:
        status, engine = simulation.get_status(site), simulation.hosts[site].engine
        assert (status.has_fork, status.has_dropped_saves, status.generation) == (True, True, 0)
        assert status.step >= step
        assert engine.weights.has_file(engine.replica.state.witnessed.published.weights_hash)
