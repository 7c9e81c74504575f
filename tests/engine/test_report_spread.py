"""The flood of evaluation reports, on a simulated clock."""

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.versions import evaluations
from parallax_walk.testbed.scenario import create_scenario
from parallax_walk.testbed.simulator import evaluator
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation


def measure_report_spread(monkeypatch, routine_factor):
    """Return the frames with reports, and the time from the last evaluation to the publication."""
    monkeypatch.setattr(evaluations, "MIN_MERGING_SITE_COUNT", 0)
    monkeypatch.setattr(evaluations, "MERGE_INTERVAL_PER_SITE_S", 0.02)
    monkeypatch.setattr(evaluations, "ROUTINE_INTERVAL_FACTOR", routine_factor)
    monkeypatch.setattr(evaluator, "DURATION_RANGE_S", (0.5, 12.0))
    scenario, times = create_scenario(24, train_ms=1000), {}
    simulation = Simulation(Schedule(0, scenario, WalkSettings(publish_interval_s=5.0)))
    simulation.listeners.append(lambda now, site, event, fields: times.update({event: now}))
    simulation.start()
    assert simulation.loop.run_until(lambda: "version_published" in times, 60)
    assert simulation.event_counts["version_evaluated"] == 24
    networks = (host.engine.context.network for host in simulation.hosts.values())
    count = sum(item.get_traffic_counters()["frames_sent.EvaluationReports"] for item in networks)
    return count, times["version_published"] - times["version_evaluated"]


def test_reports_that_allow_no_verdict_spread_rarely_and_delay_none(monkeypatch):
    count, delay_s = measure_report_spread(monkeypatch, evaluations.ROUTINE_INTERVAL_FACTOR)
    eager_count, eager_delay_s = measure_report_spread(monkeypatch, 1)
    assert count < 0.6 * eager_count and delay_s <= eager_delay_s + 1
