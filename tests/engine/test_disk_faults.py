"""Disks that are slow, hang, or fail reads, deletions or large writes."""

import asyncio
from itertools import pairwise
from statistics import fmean
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.reporting import list_site_statuses
from parallax_walk.engine.versions.review import is_verdict_pending
from parallax_walk.errors import StorageError
from parallax_walk.node import backend
from parallax_walk.status import PauseCause
from parallax_walk.storage.layout import find_snapshot_name, get_blob_name, parse_blob_name
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation


def set_failure(simulation, site, method, is_failing):
    """Make the `Store` method named `method` of the disk of `site` fail, or work again."""

    def raise_error(*arguments):
        raise StorageError("input/output error")

    if is_failing:
        setattr(simulation.machines[site].disk, method, raise_error)
    else:
        delattr(simulation.machines[site].disk, method)


def delay_writes(simulation, site, delay_s):
    """Add `delay_s` to each write of the running process of `site`. Reads stay fast."""
    host, delays_s = simulation.hosts[site], []

    def wrap_method(method):
        def call_method(*arguments):
            delays_s.append(delay_s)
            return method(host.store, *arguments)

        setattr(host.store, method.__name__, call_method)

    wrap_method(SimulatedDisk.write_batch)
    wrap_method(SimulatedDisk.write_blob)
    host._draw_disk_latency_s = lambda: delays_s.pop() if delays_s else 0.001


def count_events(simulation, site, name):
    return simulation.hosts[site].engine.context.event_counts[name]


@pytest.mark.parametrize("duration_s", [5, 100])
def test_read_errors_at_a_restart_delete_no_weights(duration_s):
    simulation = ScriptedSimulation(3)
    simulation.stop_sites(simulation.sites)
    for site in simulation.sites:
        set_failure(simulation, site, "read_blob", True)
    simulation.start_sites(simulation.sites)
    simulation.loop.run_for(duration_s)
    for site in simulation.sites:
        set_failure(simulation, site, "read_blob", False)
    simulation.expect_resumption()


def test_read_of_a_damaged_version_gets_a_neighbors_copy(monkeypatch):
    simulation = ScriptedSimulation(5, walk=WalkSettings(publish_interval_s=120.0))
    simulation.loop.run_for(10)
    host = simulation.hosts[1]
    version = host.engine.publisher.list_published()[-1]
    assert host.engine.weights.get(version.weights_hash) is None
    host.store.blobs[find_snapshot_name(host.store.blobs, version.weights_hash)] = b"damaged"
    monkeypatch.setattr(backend, "CertificateMonitor", Mock())

    async def load_weights():
        site_backend = backend.SiteBackend(host.engine, host, Mock())
        task = asyncio.create_task(site_backend.load_weights(version))
        while not task.done():
            await asyncio.sleep(0.1)
            simulation.loop.run_for(0.1)
        return await task

    assert asyncio.run(load_weights()).weights_hash == version.weights_hash


def test_failed_deletions_are_repeated():
    simulation = ScriptedSimulation(5)
    set_failure(simulation, 1, "delete_blobs", True)
    simulation.wait_for_saves(40)
    set_failure(simulation, 1, "delete_blobs", False)
    simulation.stop_sites([0, 2, 3, 4])
    simulation.loop.run_for(10)
    host = simulation.hosts[1]
    assert len(host.store.blobs) == len(host.engine.weights.list_file_hashes())


def test_required_acceptor_without_room_for_weights_causes_no_elections():
    simulation = ScriptedSimulation(3)
    epoch = simulation.checker.chosen[-1].epoch
    set_failure(simulation, 2, "write_blob", True)
    for _ in range(20):
        simulation.loop.run_for(7)
        assert simulation.get_status(2).storage_error == "input/output error"
        assert not simulation.get_status(2).is_storage_slow
    set_failure(simulation, 2, "write_blob", False)
    simulation.wait_for_saves(10)
    assert simulation.checker.chosen[-1].epoch <= epoch + 1


def test_hung_disk_fails_its_reads_and_queues_nothing_more():
    simulation, results = ScriptedSimulation(5), []
    host = simulation.hosts[1]
    delay_writes(simulation, 1, 1e9)
    simulation.loop.run_for(2)
    host.engine.weights.load(host.engine.weights.list_file_hashes()[0], results.append)
    simulation.loop.run_for(35)
    assert "not completed" in str(*results)
    job_count, write_count = len(host._io_jobs), host.engine.weights.files.queue_length
    simulation.wait_for_saves(30)
    assert len(host._io_jobs) == job_count < 100
    assert host.engine.weights.files.queue_length <= write_count


def test_suspension_during_a_write_is_no_storage_failure():
    simulation = ScriptedSimulation(5)
    host = simulation.hosts[1]
    delay_writes(simulation, 1, 0.3)
    assert simulation.loop.run_until(lambda: host.engine.replica.writer._is_writing, 10)
    host.clock_offset_s += 100
    simulation.checker.faults.record_suspension(1)
    simulation.loop.run_for(5)
    assert count_events(simulation, 1, "storage_failed") == 0


def test_slow_site_reports_its_disk_and_takes_no_more_tokens_than_it_can_save():
    simulation = ScriptedSimulation(5)
    delay_writes(simulation, 1, 4)
    simulation.loop.run_for(40)
    save_count = count_events(simulation, 1, "saved")
    simulation.loop.run_for(60)
    engine = simulation.hosts[1].engine
    assert "writes take seconds" in simulation.get_status(1).storage_error
    assert simulation.get_status(1).is_storage_slow
    assert len(engine.replica.state.pending_saves) <= 2
    assert engine.weights.files.queue_length <= 16
    assert count_events(simulation, 1, "saved") > save_count


def test_walk_that_waits_for_slow_disks_at_all_sites_is_neither_paused_nor_over():
    simulation = ScriptedSimulation(5, walk=WalkSettings(publish_interval_s=3000.0))
    before = simulation.checker.chosen[-1]
    for site in simulation.sites:
        delay_writes(simulation, site, 2.5)
    for _ in range(100):
        simulation.loop.run_for(1)
        assert simulation.get_pause(0) is None
        assert all(item.is_trainable for item in list_site_statuses(simulation.hosts[0].engine))
    after = simulation.checker.chosen[-1]
    assert after.step > before.step + 10
    assert after.staged == before.staged
    for site in simulation.sites:
        simulation.hosts[site].trainer.is_ready = lambda: False
    simulation.loop.run_for(2)
    assert simulation.get_pause(0).cause is PauseCause.NO_TRAINER


def test_holder_that_lacks_the_staged_version_does_not_cancel_its_evaluation():
    simulation = ScriptedSimulation(5)
    engine = simulation.hosts[1].engine
    delay_writes(simulation, 1, 20)

    def is_only_at_neighbors():
        staged = engine.replica.anchor.staged
        return (
            is_verdict_pending(engine.replica.anchor)
            and engine.publisher.archive.is_available(staged)
            and not engine.weights.has_snapshot(staged.weights_hash)
        )

    assert simulation.loop.run_until(is_only_at_neighbors, 15)
    parent, staged = engine.replica.anchor, engine.replica.anchor.staged
    current = replace(staged, step=staged.step + 100, walk_time_ms=staged.walk_time_ms + 60_000)
    assert engine.publisher.choose_versions(parent, current).staged == staged


@pytest.mark.parametrize("delay_s", [5, 12])
@expect_failure("a witness round waits behind the queued weights of the slow disk")
def test_walk_advances_at_the_pace_of_a_slow_disk_that_every_quorum_needs(delay_s):
    simulation = ScriptedSimulation(3, walk=WalkSettings(publish_interval_s=120.0))
    delay_writes(simulation, 2, delay_s)
    before, replica = simulation.checker.chosen[-1], simulation.hosts[0].engine.replica
    witnessed_steps = [simulation.get_status(0).step]
    for _ in range(6):
        step = replica.anchor.step
        simulation.loop.run_for(6 * delay_s)
        assert replica.anchor.step > step
        witnessed_steps.append(simulation.get_status(0).step)
        assert witnessed_steps[-1] >= step
    assert simulation.checker.chosen[-1].epoch == before.epoch
    check_known_bug(all(a < b for a, b in pairwise(witnessed_steps)), witnessed_steps)


def test_write_that_follows_the_weights_on_a_slow_disk_has_their_vote():
    simulation = ScriptedSimulation(3, walk=WalkSettings(publish_interval_s=120.0))
    delay_writes(simulation, 2, 5)
    simulation.loop.run_for(20)
    engine, results = simulation.hosts[2].engine, []
    write_batch = simulation.hosts[2].store.write_batch

    def compare_votes(values, rows):
        _, writing, newest = engine.replica.writer.list_states()
        results.append(writing.acceptor.chain.tail == newest.acceptor.chain.tail)
        return write_batch(values, rows)

    simulation.hosts[2].store.write_batch = compare_votes
    simulation.loop.run_for(150)
    assert len(results) > 15 and all(results)


def test_vote_of_a_slow_disk_that_becomes_required_overtakes_its_backlog():
    simulation = ScriptedSimulation(5, walk=WalkSettings(publish_interval_s=15.0))
    delay_writes(simulation, 1, 12)
    simulation.loop.run_for(40)
    simulation.stop_sites([3])
    save_count, replica = count_events(simulation, 1, "saved"), simulation.hosts[0].engine.replica
    for _ in range(4):
        slot = replica.anchor.slot
        simulation.loop.run_for(120)
        assert replica.anchor.slot > slot
    assert count_events(simulation, 1, "saved") > save_count


def test_stall_names_the_slow_disk_that_every_quorum_needs():
    simulation = ScriptedSimulation(3)
    delay_writes(simulation, 2, 5)
    simulation.loop.run_for(30)
    simulation.hosts[0].engine.replica.committed_at -= 1000
    assert "check the disks of s002" in simulation.get_pause(0).reason


@pytest.mark.parametrize(("site_count", "delay_s", "min_count"), [(5, 0.7, 24), (5, 4, 20)])
def test_slow_disk_does_not_hold_up_verdicts(site_count, delay_s, min_count):
    simulation = ScriptedSimulation(site_count, walk=WalkSettings(publish_interval_s=2.0))
    delay_writes(simulation, 1, delay_s)
    simulation.loop.run_for(20)
    count = simulation.event_counts["version_published"]
    simulation.loop.run_for(60)
    assert simulation.event_counts["version_published"] >= count + min_count


@expect_failure("a version waits for rounds on the slow disk")
def test_slow_disk_in_every_quorum_leaves_three_versions_a_minute():
    """Of four sites, every certificate and every witness round needs the slow one."""
    minute_counts = []
    for seed in range(3):
        simulation = ScriptedSimulation(4, seed, walk=WalkSettings(publish_interval_s=2.0))
        delay_writes(simulation, 1, 1.4)
        simulation.loop.run_for(20)
        counts = [simulation.event_counts["version_published"]]
        for _ in range(5):
            simulation.loop.run_for(60)
            counts.append(simulation.event_counts["version_published"])
        minute_counts += [after - before for before, after in pairwise(counts)]
    assert min(minute_counts) >= 2 and fmean(minute_counts) >= 60 / 25
    check_known_bug(fmean(minute_counts) >= 3, minute_counts)


def test_election_waits_for_a_slow_disk_that_every_quorum_needs():
    simulation = ScriptedSimulation(3, walk=WalkSettings(publish_interval_s=120.0))
    delay_writes(simulation, 2, 12)
    simulation.loop.run_for(30)
    simulation.stop_sites([0, 1])
    simulation.start_sites([0, 1])
    epoch = simulation.get_status(0).epoch
    assert simulation.loop.run_until(lambda: simulation.checker.chosen[-1].epoch > epoch, 400)
    assert simulation.hosts[0].engine.replica.latest.chain.tail.epoch <= epoch + 2


def test_idle_holder_with_a_failed_disk_gives_up_the_token():
    simulation = ScriptedSimulation(7)
    for site in simulation.sites:
        simulation.hosts[site].trainer.is_ready = lambda: False
    simulation.loop.run_for(20)
    holder = simulation.checker.chosen[-1].next_holder
    simulation.machines[holder.site].disk.is_full = True
    simulation.hosts[holder.site].engine.replica.writer.set_value("key", b"value")
    simulation.loop.run_for(90)
    assert simulation.checker.chosen[-1].next_holder not in (holder, None)


def test_site_without_room_for_weights_keeps_serving_its_newest_version():
    simulation, steps = ScriptedSimulation(5), []
    simulation.wait_for_saves(75)
    set_failure(simulation, 2, "write_blob", True)
    for _ in range(20):
        simulation.hosts[2].engine.reads.resolve_version(0, lambda item: steps.append(item.step))
        simulation.loop.run_for(2)
    assert steps == sorted(steps) and len(steps) == 20


def test_torn_snapshot_does_not_delete_the_diff_of_the_same_weights():
    simulation = ScriptedSimulation(3, walk=WalkSettings(publish_interval_s=120.0))
    simulation.stop_sites(simulation.sites)
    for machine in simulation.machines:
        for weights_hash, base_hash in map(parse_blob_name, list(machine.disk.blobs)):
            if base_hash is not None:
                machine.disk.blobs[get_blob_name(weights_hash, None)] = b"torn"
    simulation.start_sites(simulation.sites)
    simulation.expect_resumption()
