"""The change of run under faults. The checker raises if weights are used under another run."""

import pytest

from parallax_walk.admin import changes
from parallax_walk.engine.versions import runs
from parallax_walk.engine.versions.review import get_measured_initial
from parallax_walk.protocol.records import Kind
from parallax_walk.status import PauseCause
from parallax_walk.storage.layout import ACCEPTOR_KEY, parse_blob_label
from parallax_walk.testbed.simulator.event_loop import ViolationError
from tests.simulator.scripted import ScriptedSimulation


class RunSimulation(ScriptedSimulation):
    @property
    def head(self):
        return self.checker.history.witnessed

    def wait_for_run(self, timeout_s=30):
        run_id = self.manifest.run.run_id
        assert self.loop.run_until(lambda: self.head.run.run_id == run_id, timeout_s)

    def wait_for_version(self):
        self.wait_for_run()
        assert self.loop.run_until(lambda: self.head.published.update_count > 0, 60)

    def list_versions(self, site):
        return self.hosts[site].engine.publisher.describe_versions()

    def list_run_starts(self):
        return [item for item in self.checker.chosen if item.kind is Kind.ROLLBACK]


@pytest.mark.parametrize("parameter_count", [8, 16, 40_000])
@pytest.mark.parametrize("depth", [0, 3, "auto"])
def test_run_starts_after_the_last_verdict_and_restarts_the_schedules(depth, parameter_count):
    simulation = RunSimulation(9, lookahead_depth=depth, delay_tolerance=0.016)
    simulation.wait_for_saves(10)
    simulation.authority.start_run(parameter_count)
    simulation.wait_for_version()
    simulation.wait_for_saves(12)
    [start] = simulation.list_run_starts()
    last = simulation.checker.chosen[start.slot - 1]
    assert last.published.step == last.step == start.step - 1
    assert (start.update_count, start.published.step) == (0, start.step)
    assert simulation.head.update_count == simulation.head.step - start.step
    versions = {item.step: item for item in simulation.list_versions(0)}
    assert (versions[0].run, versions[last.review.best.step].run) == (1, 1)
    assert (versions[start.step].run, versions[start.step].held_out_loss) == (2, 5.0)
    assert get_measured_initial(simulation.head).step == start.step
    assert [item.run for item in versions.values() if item.is_best] == [2]
    assert simulation.event_counts["visit_failed"] == simulation.event_counts["diff_rejected"] == 0


@pytest.mark.parametrize("depth", [0, 3])
@pytest.mark.parametrize("gap_s", [0.0, 0.3, 3.0])
def test_two_runs_in_quick_succession_end_in_the_later_one(depth, gap_s):
    simulation = RunSimulation(7, lookahead_depth=depth)
    simulation.authority.start_run(24)
    simulation.loop.run_for(gap_s)
    simulation.authority.start_run(24)
    simulation.wait_for_version()
    assert simulation.get_status(0).run == 3


@pytest.mark.parametrize("depth", [0, 3])
@pytest.mark.parametrize("fault", ["stop", "restore", "wipe"])
def test_site_from_before_the_change_trains_and_serves_the_new_run(depth, fault):
    simulation = RunSimulation(9, lookahead_depth=depth)
    backups, site = simulation.create_backups(), simulation.list_acceptors()[0]
    if fault == "stop":
        simulation.stop_sites([site])
    simulation.authority.start_run(24)
    simulation.install_newest_manifest((site + 1) % 9)
    simulation.wait_for_version()
    if fault == "restore":
        simulation.restore_sites([site], backups, "block_and_reboot")
    elif fault == "wipe":
        simulation.wipe_sites([site])
    simulation.start_sites([site])
    slot = simulation.head.slot
    assert simulation.loop.run_until(
        lambda: any(x.author == site and x.visit for x in simulation.checker.chosen[slot:]), 90
    )
    assert simulation.loop.run_until(
        lambda: any(item.run == 2 for item in simulation.list_versions(site)), 10
    )


@pytest.mark.parametrize("depth", [0, 3])
def test_recovery_to_before_the_change_starts_the_run_again(depth):
    simulation = RunSimulation(7, lookahead_depth=depth)
    backups = simulation.create_backups()
    simulation.authority.start_run(24)
    simulation.wait_for_version()
    seen_step = simulation.head.step
    simulation.restore_sites(simulation.sites, backups, "file_copy")
    simulation.start_sites(simulation.sites)
    simulation.loop.run_for(10)
    assert simulation.run_recover().entry.record.run.run_id == 0
    simulation.wait_for_version()
    assert simulation.head.published.step > seen_step


def test_recovery_from_files_beyond_the_ledger_keeps_their_run():
    """Only the names of the weight files show that the restored databases precede their run."""
    simulation = RunSimulation(7)
    backups = simulation.create_backups()
    simulation.authority.start_run(16)
    simulation.wait_for_version()
    simulation.wait_for_saves(2)
    simulation.stop_sites(simulation.sites)
    disks = [machine.disk for machine in simulation.machines]
    files = [{name: disk.read_blob(name) for name in disk.list_blobs()} for disk in disks]
    simulation.restore_sites(simulation.sites, backups, "file_copy")
    for machine, blobs in zip(simulation.machines, files, strict=True):
        assert machine.disk.read_value(ACCEPTOR_KEY)
        for name, blob in blobs.items():
            machine.disk.write_blob(name, blob)
        machine.disk.sync()
    assert any(parse_blob_label(name).run.run_id for name in files[0])
    simulation.start_sites(simulation.sites)
    simulation.loop.run_for(10)
    record = simulation.run_recover().entry.record
    assert record.run.run_id == simulation.manifest.run.run_id
    assert record.update_count > 0
    simulation.wait_for_saves(5)
    assert len(simulation.list_run_starts()) <= 1


def test_rollback_to_an_earlier_run_is_never_carried_out():
    simulation = RunSimulation(7)
    simulation.authority.start_run(16)
    simulation.wait_for_version()
    earlier = simulation.head.review.rolled_back_best
    simulation.authority._push_manifest(changes.order_rollback(simulation.manifest, earlier))
    simulation.wait_for_saves(20)
    assert len(simulation.list_run_starts()) == 1
    initial = simulation.manifest.create_initial_version(simulation.head.run)
    simulation.authority._push_manifest(changes.order_rollback(simulation.manifest, initial))
    simulation.wait_for_saves(10)
    assert simulation.list_run_starts()[1].published.weights_hash == initial.weights_hash


def test_previous_run_answers_until_a_site_has_loaded_the_model(monkeypatch):
    monkeypatch.setattr(runs, "START_TIMEOUT_S", 20.0)
    simulation = RunSimulation(7)
    for host in simulation.hosts.values():
        host.trainer._ready_at = float("inf")
    simulation.authority.start_run(24)
    simulation.loop.run_for(30)
    read_count = simulation.event_counts["read"]
    assert simulation.get_pause(0).cause is PauseCause.AWAITS_RUN
    simulation.loop.run_for(3)
    assert simulation.event_counts["read"] > read_count
    assert simulation.head.run.run_id == 0
    simulation.hosts[3].trainer._ready_at = 0
    simulation.wait_for_version()


def test_run_starts_under_lookahead_from_files_of_an_earlier_process():
    """The pushed diff puts the weights in memory, so no load verifies the acceptors' files."""
    simulation = RunSimulation(5, lookahead_depth=3)
    for host in simulation.hosts.values():
        host.trainer._ready_at = float("inf")
    simulation.authority.start_run(24)
    simulation.loop.run_for(10)
    simulation.stop_sites(simulation.sites)
    simulation.start_sites(simulation.sites)
    simulation.wait_for_run(timeout_s=8)


def test_checker_admits_zeros_in_a_new_run_only_as_the_rounding_of_its_ancestor():
    simulation = RunSimulation(5, lookahead_depth=3)
    old_record, zeros = simulation.head, simulation.initial_weights
    simulation.authority.start_run(16)
    simulation.wait_for_run()
    simulation.wait_for_saves(5)
    history, record = simulation.checker.history, simulation.head
    run_id, multiple = record.run.run_id, 101
    history.check_visit_run(zeros, run_id, record, multiple)
    for ancestor, grid_multiple in ((None, 1), (record, 1), (record, 2), (old_record, multiple)):
        with pytest.raises(ViolationError, match="weights of run id 0 are used"):
            history.check_visit_run(zeros, run_id, ancestor, grid_multiple)
