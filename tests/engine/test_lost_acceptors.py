"""Losses that need no operator, and the sites that a pause names."""

from collections import Counter

import pytest

from tests.simulator.scripted import ScriptedSimulation


def assert_walk_and_reads_resume(simulation, site, timeout_s=10):
    saved_count, reads = len(simulation.checker.saved), []
    simulation.send_read(site, None, lambda: reads.append(site))
    assert simulation.loop.run_until(
        lambda: reads and len(simulation.checker.saved) > saved_count + 2, timeout_s
    )


def test_three_acceptors_and_the_holder_are_lost_for_good():
    simulation = ScriptedSimulation(12)
    acceptors, holder = simulation.list_acceptors(), simulation.checker.chosen[-1].next_holder.site
    lost = {holder, *sorted(acceptors, key=lambda site: site != holder)[:3]}
    simulation.stop_sites(lost)
    assert_walk_and_reads_resume(simulation, simulation.list_others(lost)[0])


def test_acceptors_spread_out_again_after_two_regions_return():
    simulation = ScriptedSimulation(18, link_offsets=(1, 2, 3), region_count=6)
    lost = [site for site in simulation.sites if site % 6 < 2]
    simulation.stop_sites(lost)
    assert_walk_and_reads_resume(simulation, 2)
    simulation.start_sites(lost)
    simulation.wait_for_saves(30)
    loads = Counter(site % 6 for site in simulation.list_acceptors())
    assert sorted(loads.values()) == [1, 1, 1, 1, 1, 2]


def test_five_sites_survive_a_reboot_while_one_is_down():
    simulation = ScriptedSimulation(5)
    simulation.stop_sites([3, 4])
    simulation.machines[3].disk.counter.values = None
    simulation.start_site(3)
    assert_walk_and_reads_resume(simulation, 0)
    assert not simulation.event_counts["saved_updates_may_be_lost"]


def test_any_one_of_four_stopped_acceptors_ends_the_pause():
    simulation = ScriptedSimulation(12)
    stopped = sorted(simulation.list_acceptors()[:4])
    simulation.stop_sites(stopped)
    simulation.loop.run_for(3)
    status = simulation.get_status(simulation.list_others(stopped)[0])
    assert status.required_sites == [simulation.get_site_id(site) for site in stopped]
    assert status.required_site_count == 1
    simulation.start_site(stopped[-1])
    simulation.wait_for_saves(3)


@pytest.mark.parametrize("link_offsets", [None, (1, 2)])
def test_required_sites_restore_the_majority_and_the_paths_to_the_acceptors(link_offsets):
    simulation = ScriptedSimulation(20, link_offsets=link_offsets)
    simulation.stop_sites(simulation.sites[3:])
    simulation.loop.run_for(3)
    status = simulation.get_status(0)
    assert 8 <= status.required_site_count < 17
    required = status.required_sites[-status.required_site_count :]
    simulation.start_sites([int(site_id[1:]) for site_id in required])
    simulation.wait_for_saves(3)


def test_chosen_update_survives_the_late_restore_of_its_voters_and_its_receiver():
    simulation = ScriptedSimulation(28)
    backups = [machine.disk.create_backup() for machine in simulation.machines]
    chosen = simulation.checker.chosen
    slot = chosen[-1].slot

    def is_new_update_chosen():
        record = chosen[-1]
        return record.slot > slot and record.author not in dict(record.acceptors)

    while not is_new_update_chosen():
        simulation.loop.run_for(0.0005)
    record = chosen[-1]
    # Only the author is left of the sites that got the weights.
    followers = [
        s
        for s in simulation.sites
        if simulation.hosts[s].engine.replica.latest.chain.tail == record
    ]
    restored = {*followers, *dict(record.acceptors)} - {record.author}
    simulation.stop_sites(restored)
    simulation.loop.run_for(20)
    assert simulation.hosts[record.author].engine.replica.anchor.slot < record.slot
    for site in restored:
        simulation.machines[site].disk = backups[site]
    simulation.start_sites(restored)
    simulation.wait_for_saves(3)
    assert chosen[record.slot] == record
    assert simulation.event_counts["saved_updates_may_be_lost"]
