"""Slow and failed disks in a walk with privacy."""

from functools import partial

import pytest
from msgspec.structs import replace

from parallax_walk.engine import timeouts
from parallax_walk.engine.reservations.messages import BatchProposal
from parallax_walk.protocol.records import Kind
from parallax_walk.protocol.reservation_table import Batch
from tests.engine.test_disk_faults import count_events, delay_writes
from tests.simulator.scripted import ScriptedSimulation


def create_private_simulation():
    simulation = ScriptedSimulation(5)
    manifest = simulation.manifest
    training = replace(manifest.training, privacy=replace(manifest.training.privacy, enabled=True))
    simulation.sign_manifest(replace(manifest, training=training, serial=manifest.serial + 1))
    simulation.install_newest_manifest(0)
    simulation.wait_for_saves(5)
    return simulation


def test_slow_disk_has_one_private_visit_per_exclusion():
    simulation = create_private_simulation()
    delay_writes(simulation, 1, 2.5)
    simulation.loop.run_for(30)
    visit_count = count_events(simulation, 1, "visit_started")
    simulation.loop.run_for(130)
    assert count_events(simulation, 1, "visit_started") == visit_count + 1


def test_private_walk_advances_if_every_disk_is_slow():
    simulation = create_private_simulation()
    for site in simulation.sites:
        delay_writes(simulation, site, 2.5)
    simulation.wait_for_saves(8, timeout_s=110)


def test_batches_add_no_callback_while_the_disk_has_failed():
    simulation = ScriptedSimulation(5)
    engine = simulation.hosts[1].engine
    simulation.machines[1].disk.is_full = True
    writer = engine.replica.writer
    assert simulation.loop.run_until(lambda: writer.storage_error, 10)
    callback_count = len(writer._callbacks)
    for batch_id in range(1, 50):
        engine.context.network.send(1, BatchProposal(Batch(batch_id, 0, 0, {})))
    simulation.loop.run_for(1e-6)
    assert len(writer._callbacks) == callback_count


def test_hung_disk_ends_a_visit_that_waits_for_its_charge():
    simulation = create_private_simulation()
    simulation.hosts[1].trainer.start_visit = lambda *_: None
    visit_count = count_events(simulation, 1, "visit_started")
    simulation.machines[1].disk_slowdown = 1e9
    simulation.loop.run_for(5)
    assert count_events(simulation, 1, "visit_started") == visit_count + 1
    simulation.wait_for_saves(3, timeout_s=timeouts.WRITE_TIMEOUT_S)


def test_slow_budget_disk_alone_takes_less_than_a_third_of_the_walk_time():
    simulation, charge_s, duration_s = create_private_simulation(), 10.0, 60.0
    host = simulation.hosts[1]
    simulation.checker.faults.faulty_sites.add(1)
    host.trainer.start_visit = partial(
        simulation.loop.call_later, charge_s, host, host.trainer.start_visit
    )
    visit_count = count_events(simulation, 1, "visit_started")
    simulation.loop.run_for(duration_s)
    assert (count_events(simulation, 1, "visit_started") - visit_count) * charge_s < duration_s / 3


@pytest.mark.parametrize("state_disk_slowdown", [1.0, 1e9])
def test_charge_that_hangs_after_the_last_state_write_ends_the_visit(state_disk_slowdown):
    simulation = create_private_simulation()
    hung_visits = []
    simulation.hosts[1].trainer.start_visit = lambda *arguments: hung_visits.append(arguments)
    assert simulation.loop.run_until(lambda: hung_visits, 5)
    # A first failed visit causes no exclusion, so the site's next turn can precede the saves.
    del simulation.hosts[1].trainer.start_visit
    simulation.loop.run_for(4)
    simulation.machines[1].disk_slowdown = state_disk_slowdown
    chosen, visit_s = simulation.checker.chosen, simulation.schedule.scenario.train_ms / 1000
    slot, timeout_s = chosen[-1].slot, timeouts.WRITE_TIMEOUT_S - 3 * visit_s
    assert simulation.loop.run_until(
        lambda: any((item.author, item.kind) == (1, Kind.SKIP) for item in chosen[slot:]), timeout_s
    )
    # An update that the hung site receives is not saved, which can add one visit.
    simulation.wait_for_saves(3, timeout_s=6 * visit_s)
