"""`recover --first-start` is advised only for a new consortium, and destroys nothing."""

import pytest
from msgspec.structs import replace

from parallax_walk.protocol.recovery import create_first_start_entry
from parallax_walk.status import PauseCause
from tests.simulator.test_restores import ImagedSimulation

LOST_SITES, INTACT_SITES = [0, 1, 2, 3], [4, 5, 6]


def lose_majority(wiped_sites, **options):
    """The other lost sites return to images from before their first start."""
    simulation = ImagedSimulation(7, **options)
    simulation.wait_for_saves(10)
    assert simulation.loop.run_until(lambda: simulation.get_status(6).published_step, 60)
    simulation.loop.run_for(2)
    simulation.cut_power(simulation.sites)
    simulation.restore_sites(LOST_SITES, simulation.images, "block_and_reboot")
    simulation.wipe_sites(wiped_sites)
    simulation.start_sites(LOST_SITES)
    simulation.loop.run_for(10)
    return simulation


@pytest.mark.parametrize("wiped_sites", [[2], LOST_SITES])
def test_lost_state_at_any_site_rules_out_the_first_start(wiped_sites):
    simulation = lose_majority(wiped_sites)
    for _ in range(2):
        for status in map(simulation.get_status, LOST_SITES):
            assert "--first-start" not in status.pause_reason
            assert "s002" in status.first_start_objection
            assert status.first_start_objection in status.pause_reason
        simulation.cut_power(LOST_SITES)
        simulation.start_sites(LOST_SITES)
        simulation.loop.run_for(10)


def test_spent_budget_rules_out_the_first_start():
    simulation = lose_majority([])
    assert "--first-start" in simulation.get_status(0).pause_reason
    simulation.hosts[3].engine.context.has_spent_budget = True
    simulation.loop.run_for(10)
    assert "s003" in simulation.get_status(0).first_start_objection


@pytest.mark.parametrize("lookahead_depth", [0, 4])
def test_site_keeps_the_saves_that_a_false_first_start_dropped(lookahead_depth, monkeypatch):
    simulation = lose_majority([], lookahead_depth=lookahead_depth)
    planner = type(simulation.hosts[0].engine.recovery_planner)
    create_plan = planner._create_plan

    def create_first_start_plan(*arguments):
        plan = create_plan(*arguments)
        entry = create_first_start_entry(plan.entry, simulation.manifest.genesis)
        return replace(plan, entry=entry, may_have_lost_saved_updates=False)

    monkeypatch.setattr(planner, "_create_plan", create_first_start_plan)
    # The checker would reject the new generation, so the lost sites stop once it is signed.
    monkeypatch.setattr(
        simulation.checker, "check_recovery", lambda plan: simulation.stop_sites(LOST_SITES)
    )
    alarms = []
    monkeypatch.setattr(simulation.checker, "_check_fork", lambda host: alarms.append(host.site))
    simulation.authority.start_recovery()
    assert simulation.loop.run_until(lambda: simulation.manifest.recovery, 120)
    for _ in range(2):
        simulation.start_sites(INTACT_SITES)
        simulation.loop.run_for(1)
        simulation.install_newest_manifest(INTACT_SITES[0])
        simulation.loop.run_for(30)
        for site in INTACT_SITES:
            status, engine = simulation.get_status(site), simulation.hosts[site].engine
            assert (status.pause_cause, status.has_fork) == (PauseCause.FORK, True)
            assert status.has_dropped_saves
            assert status.manifest_serial == simulation.manifest.serial
            assert status.generation == 0 < status.published_step
            assert engine.weights.has_file(engine.replica.state.witnessed.published.weights_hash)
            assert simulation.machines[site].disk.read_rows(1, 1)[0].record.generation == 0
        simulation.stop_sites(INTACT_SITES)
    assert sorted(alarms) == sorted(2 * INTACT_SITES)
    fence = replace(simulation.manifest, generation=2, serial=simulation.manifest.serial + 1)
    simulation.sign_manifest(fence)
    simulation.start_sites(INTACT_SITES)
    simulation.loop.run_for(1)
    simulation.install_newest_manifest(INTACT_SITES[0])
    simulation.loop.run_for(5)
    for status in map(simulation.get_status, INTACT_SITES):
        assert (status.pause_cause, status.has_fork) == (PauseCause.NEEDS_RECOVERY, False)
        assert status.generation == 0 < status.published_step
