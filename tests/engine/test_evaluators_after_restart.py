"""Which sites evaluate a staged version after a restart or in a partition, on a simulated clock."""

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.versions import planning
from parallax_walk.engine.versions.review import is_verdict_pending
from parallax_walk.testbed.simulator import evaluator
from tests.simulator.scripted import ScriptedSimulation

SITE_COUNT, EVALUATOR_COUNT = 40, 12


def stage_version(monkeypatch):
    """Return the simulation, the staged step, and the sites that evaluate it from now on."""
    monkeypatch.setattr(planning, "WIDE_SAMPLE_FACTOR", 1)
    monkeypatch.setattr(evaluator, "DURATION_RANGE_S", (3.0, 4.0))
    simulation = ScriptedSimulation(
        SITE_COUNT, link_offsets=(1, 7), walk=WalkSettings(publish_interval_s=4.0)
    )
    history = simulation.checker.history
    assert simulation.loop.run_until(lambda: is_verdict_pending(history.witnessed), 20)
    simulation.loop.run_for(2)
    step, sites = history.witnessed.staged.step, []

    def record_evaluation(now, site, event, fields):
        if event in ("version_evaluated", "evaluation_failed") and fields["step"] == step:
            sites.append(site)

    simulation.listeners.append(record_evaluation)
    return simulation, step, sites


def wait_for_publication(simulation, step):
    history = simulation.checker.history
    assert simulation.loop.run_until(lambda: history.witnessed.published.step == step, 20)


def test_restart_of_all_sites_adds_no_evaluator(monkeypatch):
    simulation, step, sites = stage_version(monkeypatch)
    simulation.cut_power(simulation.sites)
    simulation.start_sites(simulation.sites)
    wait_for_publication(simulation, step)
    assert len(sites) == EVALUATOR_COUNT


def test_site_that_is_cut_off_does_not_become_an_evaluator(monkeypatch):
    simulation, step, _ = stage_version(monkeypatch)
    states = {x: host.engine.publisher.evaluations._current for x, host in simulation.hosts.items()}
    site = max(states, key=lambda item: states[item].rank)
    simulation.set_isolated([site], True)
    for _ in range(50):
        simulation.loop.run_for(0.1)
        assert not states[site].is_running
    wait_for_publication(simulation, step)
