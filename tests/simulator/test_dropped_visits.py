"""Which early visits are dropped, and what the log says about them."""

import pytest
from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.timeouts import VISIT_MARGIN_S
from parallax_walk.engine.visits.outcome import OVERDUE_MESSAGE
from parallax_walk.errors import WorkerError
from parallax_walk.node.budget_backup import BudgetBackup
from parallax_walk.testbed.simulator.disk import WRITEBACK_DELAY_S
from parallax_walk.testbed.simulator.faults import DRAIN_TIMEOUT_S, FaultInjector
from parallax_walk.testbed.simulator.schedule import SimulatedFault
from parallax_walk.walk.state import decode_walk_state
from tests.simulator.scripted import ScriptedSimulation

SITE_COUNT = 7
# Longer than the acceptors keep a staged diff.
STALL_S = 320


def create_simulation():
    simulation, events = ScriptedSimulation(SITE_COUNT, lookahead_depth=4), []
    simulation.wait_for_saves(10)
    simulation.listeners.append(lambda time, site, *event: events.append((site, *event)))
    return simulation, events


def list_causes(events, name):
    return [fields["cause"] for _, event, fields in events if event == name]


def list_sites_with_visits(simulation):
    return [x for x in simulation.sites if simulation.hosts[x].engine.context.has_early_visit]


def test_failure_that_takes_the_site_off_the_route_is_logged_once():
    simulation, events = create_simulation()
    host = simulation.hosts[0]

    def fail_visit(manifest, weights, step, data_position, callback, **options):
        host.trainer.get_error = lambda: "the notes are unreadable"
        callback(WorkerError("the notes are unreadable"))

    host.trainer.start_visit = fail_visit
    assert simulation.loop.run_until(lambda: list_causes(events, "early_visit_dropped"), 60)
    assert list_causes(events, "visit_failed") == ["the notes are unreadable"]


@pytest.mark.parametrize("cause", ["order", "partition"])
def test_charged_results_are_committed_after_a_long_stall(cause):
    simulation, events = create_simulation()
    simulation.send_read = lambda *_: None
    chosen, loop = simulation.checker.chosen, simulation.loop
    resume_walk = simulation.authority.pause_walk() if cause == "order" else None
    for site in () if resume_walk else simulation.sites:
        simulation.set_isolated([site], True)
    loop.run_for(10)
    sites, step = list_sites_with_visits(simulation), chosen[-1].step
    events.clear()
    loop.run_for(STALL_S)
    assert len(sites) >= 3 and list_sites_with_visits(simulation) == sites
    for site in () if resume_walk else simulation.sites:
        simulation.set_isolated([site], False)
    if resume_walk:
        resume_walk()
    simulation.wait_for_saves(2 * SITE_COUNT)
    # An election may discard the uncommitted records of the partition.
    assert set(list_causes(events, "early_visit_dropped")) <= {"the ancestor was discarded"}
    assert OVERDUE_MESSAGE not in list_causes(events, "visit_failed")
    assert any(x.visit and x.visit.ancestor.step < step < x.step for x in chosen)
    walk = decode_walk_state(simulation.hosts[0].engine.replica.committed.entries[0].walk_state)
    assert walk.typical_turnaround_ms < 5000


@pytest.mark.parametrize(
    ("training_changes", "privacy_changes", "is_dropped"),
    [
        ({"sequence_length": 512}, {}, False),
        ({}, {"planned_visit_count": 2000, "full_speed_steps": 90_000}, False),
        ({"lookahead_depth": 2}, {}, True),
        ({"learning_rate": 3e-4}, {}, True),
        ({}, {"epsilon": 7.0}, True),
    ],
)
def test_only_a_change_that_affects_a_result_drops_it(
    training_changes, privacy_changes, is_dropped
):
    simulation, events = create_simulation()
    manifest = simulation.manifest
    privacy = replace(manifest.training.privacy, **privacy_changes)
    training = replace(manifest.training, privacy=privacy, **training_changes)
    simulation.sign_manifest(replace(manifest, serial=manifest.serial + 1, training=training))
    simulation.install_newest_manifest(0)
    simulation.wait_for_saves(2 * SITE_COUNT)
    expected = {"the training settings changed"} if is_dropped else set()
    assert set(list_causes(events, "early_visit_dropped")) == expected
    assert not list_causes(events, "diff_rejected")


def list_site_events(events, site):
    return [event for author, event, _ in events if author == site and "early_visit" in event]


def get_spent_cost(simulation, site):
    settings = simulation.manifest.training.privacy
    return simulation.hosts[site].budget.get_spent_cost("training", settings)


def reboot_sites(simulation, sites):
    """An orderly shutdown writes back the page cache."""
    simulation.stop_sites(sites)
    for site in sites:
        simulation.machines[site].reboot()


@pytest.mark.parametrize(
    ("stop_sites", "pause_s"),
    [
        (ScriptedSimulation.stop_sites, 5),
        (reboot_sites, 5),
        (ScriptedSimulation.cut_power, 5 + WRITEBACK_DELAY_S),
    ],
)
def test_charged_result_outlives_a_restart(stop_sites, pause_s):
    simulation, events = create_simulation()
    resume_walk = simulation.authority.pause_walk()
    simulation.loop.run_for(pause_s)
    site, *_ = list_sites_with_visits(simulation)
    _, result = simulation.machines[site].disk.stored_visit
    for _ in range(2):
        stop_sites(simulation, [site])
        simulation.start_site(site)
        simulation.loop.run_for(5)
        assert site in list_sites_with_visits(simulation)
    resume_walk()
    simulation.wait_for_saves(2 * SITE_COUNT)
    assert not list_causes(events, "early_visit_dropped")
    # The simulated loss is random, so it identifies a result.
    visits = [record.visit for record in simulation.checker.chosen if record.visit]
    assert [visit.loss for visit in visits].count(result.visit.loss) == 1


def test_committed_result_is_not_resumed_from_an_image():
    simulation, events = create_simulation()
    disk = simulation.machines[0].disk
    assert simulation.loop.run_until(lambda: disk.stored_visit, 30)
    backups = simulation.create_backups()
    simulation.wait_for_saves(2 * SITE_COUNT)
    simulation.restore_sites([0], backups, "block_and_reboot")
    events.clear()
    simulation.start_site(0)
    assert simulation.loop.run_until(lambda: list_site_events(events, 0), 60)
    assert list_site_events(events, 0) == ["early_visit_started"]


@pytest.mark.parametrize("cause", ["settings", "trainer"])
def test_resumed_result_is_checked_like_any_other(cause):
    simulation, events = create_simulation()
    resume_walk = simulation.authority.pause_walk()
    simulation.loop.run_for(5)
    site, *_ = list_sites_with_visits(simulation)
    _, result = simulation.machines[site].disk.stored_visit
    simulation.stop_sites([site])
    if cause == "settings":
        manifest = simulation.manifest
        privacy = replace(manifest.training.privacy, epsilon=7.0)
        training = replace(manifest.training, privacy=privacy)
        simulation.sign_manifest(replace(manifest, serial=manifest.serial + 1, training=training))
        simulation.install_newest_manifest(simulation.list_others([site])[0])
        simulation.loop.run_for(5)
    simulation.start_site(site)
    events.clear()
    if cause == "trainer":
        host = simulation.hosts[site]
        resume_visit = host.trainer.resume_visit
        host.trainer.resume_visit = lambda callback: resume_visit(lambda _: callback(None))
    simulation.loop.run_for(5)
    assert list_site_events(events, site) == ["early_visit_dropped"]
    assert simulation.machines[site].disk.stored_visit is None
    resume_walk()
    simulation.wait_for_saves(2 * SITE_COUNT)
    assert all(x.visit.loss != result.visit.loss for x in simulation.checker.chosen if x.visit)


def test_stop_waits_for_a_charged_visit_and_forfeits_nothing():
    simulation, events = create_simulation()
    host, disk = simulation.hosts[0], simulation.machines[0].disk
    assert simulation.loop.run_until(lambda: host.budget_backup.awaits_result, 30)
    # The walk then stays within the bound on the result's age.
    simulation.get_visit_s = lambda site: 5.0
    host.engine.drain()
    assert simulation.loop.run_until(lambda: not host.budget_backup.awaits_result, 30)
    assert disk.stored_visit is not None
    simulation.loop.run_for(1)
    spent_cost = get_spent_cost(simulation, 0)
    reboot_sites(simulation, [0])
    events.clear()
    simulation.start_site(0)
    assert simulation.loop.run_until(lambda: list_site_events(events, 0), 30)
    assert list_site_events(events, 0) == ["early_visit_resumed"]
    assert get_spent_cost(simulation, 0) == spent_cost


def test_simulated_stop_waits_for_a_result_as_long_as_a_node(monkeypatch):
    walk = WalkSettings(visit_deadline_s=2.0)
    simulation = ScriptedSimulation(3, lookahead_depth=2, walk=walk)
    monkeypatch.setattr(BudgetBackup, "awaits_result", True)
    FaultInjector(simulation).fire_fault(SimulatedFault(0.0, "terminate", "holder", 1.0), 0)
    host = simulation.hosts[0]
    simulation.loop.run_for(walk.visit_deadline_s + VISIT_MARGIN_S)
    assert host.is_alive
    assert simulation.loop.run_until(lambda: not host.is_alive, DRAIN_TIMEOUT_S + 1)


def test_power_loss_keeps_tears_or_reverts_a_recent_result():
    simulation, _ = create_simulation()
    outcomes = set()
    while len(outcomes) < 3:
        assert simulation.loop.now < 300, outcomes
        simulation.wait_for_saves(2 * SITE_COUNT)
        disks = [machine.disk for machine in simulation.machines]
        contents = [disk.stored_visit for disk in disks]
        simulation.cut_power(simulation.sites)
        for disk, content in zip(disks, contents, strict=True):
            if disk.stored_visit is not content:
                outcomes.add("reverted" if disk.stored_visit else "torn")
            elif content:
                outcomes.add("kept")
        simulation.start_sites(simulation.sites)
    simulation.wait_for_saves(2 * SITE_COUNT)
    losses = [record.visit.loss for record in simulation.checker.chosen if record.visit]
    assert len(set(losses)) == len(losses)


def test_partition_does_not_lengthen_the_resend_timeout_of_a_diff():
    simulation, _ = create_simulation()
    simulation.send_read = lambda *_: None
    for is_isolated in (True, False):
        for site in simulation.sites:
            simulation.set_isolated([site], is_isolated)
        simulation.loop.run_for(is_isolated * 40)
    # The first copies can be lost while the topology converges. The longest timeout is over 32 s.
    simulation.wait_for_saves(2 * SITE_COUNT, timeout_s=20)


def test_resumed_visit_states_the_passes_before_the_restart():
    simulation, events = create_simulation()
    loop, get_visit_s = simulation.loop, simulation.get_visit_s
    simulation.get_visit_s = lambda site: get_visit_s(site) if site else 8.0
    host = simulation.hosts[0]

    def has_late_result():
        visit = host.engine._lookahead._visit
        return visit is not None and visit.pass_count and host.store.stored_visit is not None

    deadline = loop.now + 60
    while not has_late_result():
        assert loop.now < deadline
        loop.run_for(0.002)
    pass_count, slot = host.engine._lookahead._visit.pass_count, len(simulation.checker.chosen)
    simulation.stop_sites([0])
    simulation.start_site(0)

    def find_update():
        return next(
            (x for x in simulation.checker.chosen[slot:] if x.author == 0 and x.visit), None
        )

    assert loop.run_until(find_update, 30)
    assert "early_visit_resumed" in list_site_events(events, 0)
    assert find_update().visit.ancestor.pass_count >= pass_count
