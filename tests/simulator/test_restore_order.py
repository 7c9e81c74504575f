"""The checker orders a site's restore and its start, also at the same simulated time."""

from parallax_walk.protocol.records import Voter
from parallax_walk.status import PauseCause
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.machine import Machine
from tests.simulator.scripted import ScriptedSimulation

SITE = 2


def restore_images_after_recovery(is_site_restored_again):
    """Lose the saves after a recovery to disk images of all sites but SITE, which was off.

    The recovery's committee names the processes that started at the time of a detected restore.
    """
    simulation = ScriptedSimulation(7)
    others = simulation.list_others([SITE])
    simulation.restore_sites(simulation.sites, simulation.create_backups(), "file_copy")
    simulation.start_sites(simulation.sites)
    simulation.loop.run_for(2)
    simulation.run_recover()
    replicas = [simulation.hosts[site].engine.replica for site in simulation.sites]
    assert simulation.loop.run_until(lambda: all(item.has_rejoined for item in replicas), 10)
    simulation.cut_power([SITE])
    images = simulation.create_backups()
    simulation.wait_for_saves(3)
    simulation.restore_sites(others, images, "block_and_reboot")
    if is_site_restored_again:
        simulation.restore_sites([SITE], images, "file_copy")
    simulation.start_sites(simulation.sites)
    return simulation


def test_restore_before_the_start_of_a_voter_is_no_evidence_of_a_lost_vote():
    simulation = restore_images_after_recovery(is_site_restored_again=False)
    assert simulation.loop.run_until(lambda: simulation.checker.is_exempt, 20)


def test_restore_after_the_start_of_a_voter_pauses_the_walk():
    simulation = restore_images_after_recovery(is_site_restored_again=True)
    assert simulation.expect_pause().cause is PauseCause.NEEDS_RECOVERY


def test_wipe_affects_only_the_processes_that_started_before_it():
    machine, boot_ids = Machine(0, SimulatedDisk(1), clock_rate=1.0), (10, 11)
    machine.record_start(boot_ids[0], now=5.0)
    machine.wipe_disk(SimulatedDisk(2), now=5.0)
    machine.record_start(boot_ids[1], now=5.0)
    assert [machine.is_damaged_as(Voter(0, item)) for item in boot_ids] == [True, False]
