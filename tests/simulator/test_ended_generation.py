"""A site that forgets a recovery must not let the generation before it save again."""

import pytest

from tests.simulator.scripted import ScriptedSimulation


def recover_without_minority(site_count):
    """Return a site of the bare majority that recovered, and the cut-off acceptors' side."""
    simulation = ScriptedSimulation(site_count)
    acceptors = simulation.list_acceptors()
    minority = [*acceptors, *simulation.list_others(acceptors)][: (site_count - 1) // 2]
    backups = simulation.create_backups()
    simulation.set_isolated(minority, True)
    simulation.loop.run_for(15)
    simulation.run_recover(waits_for_leases=True)
    simulation.wait_for_saves(3)
    return simulation, simulation.list_others(minority)[-1], minority, backups


def count_revived_saves(simulation, site, minority):
    """Start `site` on the side of `minority`, with the first manifest."""
    simulation.set_isolated([*minority, site], True)
    simulation.set_isolated(minority, False)
    saves = []
    simulation.listeners.append(
        lambda time, origin, event, fields: event == "saved" and saves.append(origin)
    )
    simulation.start_site(site)
    simulation.loop.run_for(40)
    assert simulation.get_status(site).manifest_serial == 1
    return sum(origin in (*minority, site) for origin in saves)


@pytest.mark.parametrize("site_count", [9, 13, 17])
def test_wiped_site_does_not_revive_the_generation_that_a_recovery_ended(site_count):
    simulation, site, minority, _ = recover_without_minority(site_count)
    simulation.wipe_sites([site])
    assert count_revived_saves(simulation, site, minority) == 0


@pytest.mark.xfail(strict=True, reason="a recovery by a bare majority tolerates no disk image")
def test_disk_image_does_not_revive_the_generation_that_a_recovery_ended():
    simulation, site, minority, backups = recover_without_minority(17)
    simulation.restore_sites([site], backups, "block_and_reboot")
    assert count_revived_saves(simulation, site, minority) == 0
