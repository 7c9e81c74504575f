"""A rebuild and a recovery use every site that answers, whatever failed before."""

import pytest
from msgspec.structs import replace

from parallax_walk.engine.consensus import rebuilder
from parallax_walk.engine.log.messages import StoredDiffChunk, StoredDiffRequest
from parallax_walk.errors import ParallaxError
from parallax_walk.status import PauseCause
from tests.engine.test_diff_backups import create_simulation, list_diff_files, list_lost_steps
from tests.engine.test_diff_log import Traffic, list_keepers


@pytest.fixture
def simulation():
    """The log's disks are lost, and only the site `source` has the diff of the record `record`."""
    simulation = create_simulation(24, depth=12)
    log_sites = list_keepers(simulation)
    simulation.stop_sites(simulation.sites)
    simulation.wipe_sites(log_sites)
    simulation.record = max(simulation.checker.saved.values(), key=lambda record: record.step)
    *others, (disk, _) = list_diff_files(simulation, simulation.record)
    for other_disk, name in others:
        del other_disk.blobs[name]
    simulation.source = next(item.site for item in simulation.machines if item.disk is disk)
    simulation.traffic = Traffic(simulation)
    simulation.start_sites(simulation.list_others(log_sites))
    return simulation


def stop_source_at_request(simulation):
    def is_lost(site, neighbor, message):
        is_request = isinstance(message, StoredDiffRequest) and neighbor == simulation.source
        if is_request:
            simulation.traffic.is_lost = lambda *_: False
            simulation.loop.call_later(0, None, simulation.stop_sites, [neighbor])
        return is_request

    simulation.traffic.is_lost = is_lost
    assert simulation.loop.run_until(lambda: not simulation.hosts[simulation.source].is_alive, 40)


def silence_source(simulation):
    simulation.checker.faults.faulty_sites.add(simulation.source)
    simulation.traffic.is_lost = lambda site, neighbor, message: (
        isinstance(message, StoredDiffChunk)
        and message.weights_hash == simulation.record.weights_hash
    )


def start_planning(simulation, site):
    """Fence the sites, and return the list that gets the plan of `site`. Nothing is signed."""
    manifest, results = simulation.manifest, []
    simulation.sign_manifest(replace(manifest, serial=manifest.serial + 1, generation=1))
    simulation.install_newest_manifest(site)
    simulation.loop.run_for(1)
    host = simulation.hosts[site]
    simulation.loop.call_later(0, host, host.engine.recovery_planner.plan_recovery, results.append)
    return results


def wait_for_plan(simulation, results):
    assert simulation.loop.run_until(lambda: results, 100)
    return results[0]


def get_other_site(simulation):
    return next(
        x for x in simulation.sites if x != simulation.source and simulation.hosts[x].is_alive
    )


def test_rebuild_resumes_when_its_source_has_restarted(simulation):
    stop_source_at_request(simulation)
    simulation.loop.run_for(5)
    simulation.start_site(simulation.source)
    simulation.wait_for_saves(3, timeout_s=20)
    assert not list_lost_steps(simulation, simulation.checker.saved.values())
    assert simulation.event_counts["rebuild_started"] <= 3


def test_rebuild_asks_a_silent_source_again_at_growing_intervals(simulation):
    silence_source(simulation)
    causes = set()
    for _ in range(35):
        simulation.loop.run_for(1)
        causes.add(getattr(simulation.get_pause(simulation.source), "cause", None))
    assert PauseCause.NO_WEIGHTS in causes
    assert 2 <= simulation.event_counts["rebuild_started"] <= 4
    simulation.traffic.is_lost = lambda *_: False
    simulation.wait_for_saves(3, timeout_s=30)


def test_recovery_waits_for_a_source_that_restarts_during_its_rebuild(simulation):
    results = start_planning(simulation, get_other_site(simulation))
    stop_source_at_request(simulation)
    simulation.loop.run_for(8)
    simulation.start_site(simulation.source)
    plan = wait_for_plan(simulation, results)
    assert plan.entry.record.recovery.source_step >= simulation.record.step


def test_recovery_waits_for_a_site_that_has_stopped_since_the_fence(simulation):
    silence_source(simulation)
    simulation.loop.run_for(1)
    simulation.loop.call_later(0.8, None, simulation.stop_sites, [simulation.source])
    results = start_planning(simulation, get_other_site(simulation))
    simulation.traffic.is_lost = lambda *_: False
    simulation.loop.run_for(8)
    simulation.start_site(simulation.source)
    assert (
        wait_for_plan(simulation, results).entry.record.recovery.source_step
        >= simulation.record.step
    )


def test_recovery_names_a_source_that_never_delivers(simulation):
    silence_source(simulation)
    plan = wait_for_plan(simulation, start_planning(simulation, get_other_site(simulation)))
    assert plan.entry.record.recovery.source_step == simulation.record.step - 1
    site_id = simulation.get_site_id(simulation.source)
    assert f"that they listed, and may have newer weights: {site_id}." in plan.explanation


def test_local_error_does_not_discredit_a_source(simulation, monkeypatch):
    apply_and_verify, errors = rebuilder.apply_and_verify, [ParallaxError("MemoryError")] * 3

    def fail_at_first(*arguments):
        if errors:
            raise errors.pop()
        return apply_and_verify(*arguments)

    monkeypatch.setattr(rebuilder, "apply_and_verify", fail_at_first)
    simulation.wait_for_saves(3, timeout_s=30)
    assert not errors and not simulation.event_counts["diff_rejected"]
    assert simulation.event_counts["rebuild_started"] == 1
