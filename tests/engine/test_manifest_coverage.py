"""`consortium push` reports the sites that have stored a manifest, not those that received it."""

from msgspec.structs import replace

from parallax_walk.engine.reporting import list_site_statuses
from parallax_walk.testbed.simulator.schedule import draw_schedule
from parallax_walk.testbed.simulator.simulation import Simulation


def test_site_reports_a_manifest_only_once_it_is_on_disk():
    simulation = Simulation(replace(draw_schedule(3, 8), faults=()))
    simulation.start()
    simulation.loop.run_for(3)
    engine, disk = simulation.hosts[0].engine, simulation.machines[5].disk
    disk.is_full = True
    engine.install_manifest(simulation.sign_manifest(replace(simulation.manifest, serial=2)))
    simulation.loop.run_for(3)
    assert [site.manifest_serial for site in list_site_statuses(engine)] == [2] * 5 + [1, 2, 2]
    disk.is_full = False
    simulation.loop.run_for(3)
    assert [site.manifest_serial for site in list_site_statuses(engine)] == [2] * 8
