"""An idle walk's last version is published soon after an outage, however long that was."""

from parallax_walk.protocol.versions import AbstentionCause, Comparison, Estimate, Measurement
from parallax_walk.testbed.simulator.evaluator import SimulatedEvaluator
from tests.simulator.test_versions import VersionSimulation

REPORT = Measurement(Comparison(Estimate(4.0, 0.01), Estimate(-1.0, 0.01)))


def start_idle_walk(monkeypatch, measurements):
    """`measurements` has each site's result. Site 2 is stopped."""
    monkeypatch.setattr(
        SimulatedEvaluator, "measure_version", lambda self, task: measurements[self._host.site]
    )
    simulation = VersionSimulation(monkeypatch, site_count=5)
    simulation.wait_for_saves(1)
    simulation.stop_sites([2])
    simulation.wait_for_saves(2)
    simulation.authority.pause_walk()
    # The authority pushes to a random site, which can be the stopped one.
    simulation.install_newest_manifest(0)
    simulation.wait_until(lambda: is_last_version_held(simulation))
    return simulation


def is_last_version_held(simulation):
    return simulation.head.step in [item.step for item in simulation.head.review.held]


def test_return_of_a_site_without_a_report_ends_the_backoff(monkeypatch):
    measurements = [Measurement(abstention_cause=AbstentionCause.NO_NOTES)] * 5
    measurements[1:3] = [REPORT] * 2
    simulation = start_idle_walk(monkeypatch, measurements)
    simulation.loop.run_for(60)
    simulation.wait_until(lambda: not is_last_version_held(simulation), 200)
    simulation.wait_until(lambda: is_last_version_held(simulation))
    simulation.start_sites([2])
    simulation.wait_until(lambda: simulation.head.published.step == simulation.head.step, 20)


def test_quorum_outage_does_not_count_as_failed_attempts(monkeypatch):
    measurements = [Measurement(abstention_cause=AbstentionCause.UNREADABLE)] * 5
    simulation = start_idle_walk(monkeypatch, measurements)
    simulation.wait_until(lambda: not is_last_version_held(simulation))
    simulation.stop_sites([1, 3])
    simulation.loop.run_for(100)
    simulation.start_sites([1, 2, 3])
    simulation.wait_until(lambda: is_last_version_held(simulation))
    measurements[:] = [REPORT] * 5
    simulation.wait_until(lambda: simulation.head.published.step == simulation.head.step, 20)
