"""No exemption, warning or damaged file turns off a check that it does not concern."""

from contextlib import nullcontext

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from parallax_walk.engine.weights.files import WeightFiles
from parallax_walk.protocol.rejoin import Identity
from parallax_walk.storage.layout import IDENTITY_KEY
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.faults import FaultInjector
from parallax_walk.testbed.simulator.interventions import resolve_pauses
from tests.simulator import planted_bugs as bugs
from tests.simulator.forked import create_exempt_conflict
from tests.simulator.scripted import ScriptedSimulation


@pytest.mark.parametrize(
    ("install", "pattern"),
    [
        (bugs.vote_before_write, "P2: .* unsynced"),
        (bugs.acknowledge_before_commit, "P2: .* which is not"),
        (bugs.serve_unpublished_version, "P3: .* unpublished"),
        (bugs.repeat_training_data, "P2: replaying"),
    ],
)
def test_second_history_of_an_exempt_conflict_is_checked(install, pattern, monkeypatch):
    simulation = create_exempt_conflict()
    install(monkeypatch)
    with pytest.raises(ViolationError, match=pattern):
        simulation.loop.run_for(30)


def test_exempt_conflict_ends_with_a_recovery_and_all_checks():
    simulation = create_exempt_conflict()
    simulation.start_sites(simulation.sites)
    list(resolve_pauses(simulation, FaultInjector(simulation)))
    checker = simulation.checker
    assert (checker.is_exempt, checker.exemption_count) == (False, 1)
    assert {generation for generation, _ in checker.last_update_positions} == {1}


def test_pending_recovery_does_not_excuse_a_missing_alarm(monkeypatch):
    bugs.ignore_second_history(monkeypatch)
    simulation = create_exempt_conflict()
    simulation.start_sites(simulation.sites)
    simulation.sign_manifest(replace(simulation.manifest, generation=1, serial=2))
    with pytest.raises(ViolationError, match="raises no alarm"):
        list(resolve_pauses(simulation, FaultInjector(simulation)))


def test_unreadable_weights_excuse_no_vote_for_a_later_record(monkeypatch):
    simulation = ScriptedSimulation(5)
    resume_walk = simulation.authority.pause_walk()
    simulation.loop.run_for(5)
    monkeypatch.setattr(WeightFiles, "_remove_from_index", lambda files, weights_hash: None)
    for site in simulation.sites:
        simulation.record_event(site, "weights_unreadable", {"cause": "damaged"})
        simulation.machines[site].disk.blobs.clear()
    resume_walk()
    with pytest.raises(ViolationError, match="without synced weights"):
        simulation.wait_for_saves(1)


def test_recovery_may_not_reuse_steps_that_no_reader_has_seen(monkeypatch):
    monkeypatch.setattr("parallax_walk.engine.consensus.recovery.compute_step_offset", lambda *_: 0)
    simulation = ScriptedSimulation(5)
    simulation.restore_sites(simulation.sites, simulation.create_backups(), "file_copy")
    simulation.start_sites(simulation.sites)
    with pytest.raises(ViolationError, match="recover reuses the steps"):
        simulation.run_recover()


@pytest.mark.parametrize("is_acknowledged_before_loss", [True, False])
def test_witness_counts_only_for_what_it_synced_before_it_lost_its_state(
    is_acknowledged_before_loss,
):
    simulation = ScriptedSimulation(5)
    disks = [machine.disk for machine in simulation.machines]
    old_values = [disk.synced_values for disk in disks]
    simulation.wait_for_saves(10)
    record = max(simulation.checker.saved.values(), key=lambda item: item.slot)
    for disk, earlier_values in zip(disks, old_values, strict=True):
        values = disk.synced_values
        identity = replace(msgpack.decode(values[IDENTITY_KEY], type=Identity), has_lost_state=True)
        disk.synced_values = values if is_acknowledged_before_loss else earlier_values
        disk.observe_batch(batch := {IDENTITY_KEY: msgpack.encode(identity)}, [])
        disk.synced_values = values | batch
    violation = pytest.raises(ViolationError, match="as witnessed by 0 members")
    with nullcontext() if is_acknowledged_before_loss else violation:
        simulation.checker.witnesses.check_quorum(0, record)
