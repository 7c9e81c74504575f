"""In a small consortium every member keeps the log, so a receiver's disk alone has its saves."""

import math

import pytest

from parallax_walk.engine.log.messages import StagedChunk
from parallax_walk.engine.messages import Propose, WeightsRequest
from parallax_walk.testbed.simulator.copies import has_synced_weights
from tests.engine.test_diff_backups import list_lost_steps
from tests.engine.test_diff_log import Traffic, create_simulation, list_keepers


@pytest.mark.parametrize("site_count", [9, 16])
def test_recovery_keeps_the_saves_of_the_only_site_with_a_disk(site_count):
    simulation = create_simulation(site_count)
    site = simulation.list_others(list_keepers(simulation))[0]
    saved = [x for x in simulation.checker.saved.values() if x.next_holder.site == site]
    simulation.wipe_sites(simulation.list_others([site]))
    simulation.start_sites(simulation.sites)
    simulation.run_recover()
    assert saved and not list_lost_steps(simulation, saved)


def test_members_follow_the_log_without_downloading_weights():
    simulation = create_simulation()
    traffic = Traffic(simulation)
    simulation.wait_for_saves(40)
    assert not traffic.list_messages(WeightsRequest)
    for record in list(simulation.checker.saved.values())[-5:]:
        disk = simulation.machines[record.next_holder.site].disk
        later = simulation.checker.chosen[record.slot :]
        assert any(has_synced_weights(disk, item.weights_hash) for item in later)


def test_member_that_cannot_keep_up_stops_getting_diffs_and_delays_nobody():
    simulation = create_simulation()
    site, traffic = simulation.list_others(list_keepers(simulation))[0], Traffic(simulation)
    traffic.is_lost = lambda sender, neighbor, message: (
        (neighbor == site and isinstance(message, StagedChunk))
        or (sender == site and isinstance(message, WeightsRequest))
    )
    log = simulation.hosts[site].engine.diff_log
    assert simulation.loop.run_until(lambda: not log.is_following, 8)
    simulation.wait_for_saves(20, timeout_s=3)


def test_spare_site_that_has_stored_its_received_diffs_stays_on_the_route():
    simulation = create_simulation()
    site = simulation.list_others(list_keepers(simulation))[0]
    engine = simulation.hosts[site].engine

    def has_stored_diffs():
        saves = engine.replica.state.pending_saves.values()
        return len(saves) > 1 and all(engine.diff_log.is_logged(x.entry.record) for x in saves)

    # A quiet receiver acknowledges no save, and without a token it gets no further one.
    engine._receiver._quiet_until = math.inf
    assert simulation.loop.run_until(has_stored_diffs, 10)
    Traffic(simulation).is_lost = lambda site, neighbor, message: isinstance(message, Propose)
    engine.diff_log._is_spare = lambda chain: True
    assert not simulation.loop.run_until(lambda: engine._receiver.is_behind, 2)
    assert has_stored_diffs() and not engine.diff_log.is_following
