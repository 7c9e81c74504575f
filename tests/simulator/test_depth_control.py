"""The visits' overshoot lowers the automatic depth of the real engine."""

import statistics

from msgspec.structs import replace

from parallax_walk.cli.status import format_status
from parallax_walk.testbed.simulator.trainer import SimulatedTrainer
from tests.simulator.scripted import ScriptedSimulation


def test_depth_falls_while_visits_overshoot_and_returns_afterwards(monkeypatch):
    start_visit, overshoot, levels = SimulatedTrainer.start_visit, 0.0, []

    def start_overshooting_visit(trainer, *arguments, **options):
        *inputs, callback = arguments[:5]
        if origin := options.get("origin"):
            levels.append(origin.depth_level)
            assert origin.genesis_hash == arguments[0].genesis.hash

        def report_overshoot(result):
            callback(result._replace(visit=replace(result.visit, overshoot=overshoot)))

        start_visit(trainer, *inputs, report_overshoot, *arguments[5:], **options)

    def measure_age(update_count):
        chosen = simulation.checker.chosen
        end_step = chosen[-1].step + update_count
        assert simulation.loop.run_until(lambda: chosen[-1].step >= end_step, 120)
        visits = [record.visit for record in chosen if record.visit][-12:]
        return statistics.mean(visit.ancestor.max_age for visit in visits)

    monkeypatch.setattr(SimulatedTrainer, "start_visit", start_overshooting_visit)
    simulation = ScriptedSimulation(8, lookahead_depth="auto", delay_tolerance=0.02)
    assert measure_age(20) > 4 and set(levels) == {0}
    assert "depth 6, control level 0.0\n" in format_status(simulation.get_status(0))
    overshoot = 4.0
    # The last 12 of these updates include visits that started before the depth had fallen.
    assert measure_age(30) < 3 and levels[-1] < -2
    status = simulation.get_status(0)
    assert status.lookahead_depth < 6 and status.depth_level < -2
    assert "updates oscillated" in format_status(status)
    overshoot = 0.0
    assert measure_age(12) <= 1
    assert measure_age(68) > 4
