"""One site's measurement gives no verdict, so it must not delay the one that can."""

from parallax_walk.protocol.versions import AbstentionCause, Comparison, Estimate, Measurement
from parallax_walk.testbed.simulator.evaluator import SimulatedEvaluator
from parallax_walk.testbed.simulator.trainer import SimulatedTrainer
from tests.simulator.test_versions import VersionSimulation

REPORT = Measurement(Comparison(Estimate(4.0, 0.01), Estimate(-1.0, 0.01), budget_share=1 / 6))


def test_version_is_published_soon_after_a_second_site_can_report(monkeypatch):
    simulation = VersionSimulation(monkeypatch, site_count=5)
    simulation.wait_for_saves(300, timeout_s=300)
    trainable_sites, reporting_sites, charged_sites = {0}, set(), []

    def measure_version(self, task):
        if not task.plan.measures_loss:
            return Measurement(distance=1.0)
        if self._host.site not in reporting_sites:
            return Measurement(abstention_cause=AbstentionCause.UNREADABLE)
        charged_sites.append(self._host.site)
        return REPORT

    monkeypatch.setattr(SimulatedEvaluator, "measure_version", measure_version)
    monkeypatch.setattr(
        SimulatedTrainer, "is_ready", lambda self: self._host.site in trainable_sites
    )
    simulation.loop.run_for(10)
    reporting_sites.add(0)
    simulation.loop.run_for(20)
    published_step = simulation.head.published.step
    assert charged_sites == [0]

    trainable_sites.update(simulation.sites)
    reporting_sites.update(simulation.sites)
    simulation.loop.run_for(30)
    assert simulation.head.published.step > published_step
    assert sorted(charged_sites) == simulation.sites
