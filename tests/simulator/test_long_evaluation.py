"""An evaluation of whole notes takes about as long as a visit, which is no timeout."""

from collections import Counter

from msgspec.structs import replace

from parallax_walk.testbed.simulator import evaluator
from tests.simulator.scripted import ScriptedSimulation


def test_slow_evaluation_is_not_repeated_by_further_sites(monkeypatch):
    simulation, counts = ScriptedSimulation(14, link_offsets=(1, 4)), Counter()
    manifest = simulation.manifest
    evaluation = replace(manifest.evaluation, site_count=3)
    simulation.sign_manifest(replace(manifest, serial=manifest.serial + 1, evaluation=evaluation))
    simulation.install_newest_manifest(0)
    simulation.get_visit_s = lambda site: 25.0
    monkeypatch.setattr("parallax_walk.engine.visits.record_builder.VISIT_ESTIMATE_GROWTH", 100)
    simulation.wait_for_saves(2)
    start_evaluation, expected_counts = evaluator.SimulatedEvaluator.start_evaluation, []

    def count_evaluation(self, manifest, task, callback):
        counts[task.version.weights_hash] += 1
        expected_counts.append(task.plan.evaluator_count)
        start_evaluation(self, manifest, task, callback)

    monkeypatch.setattr(evaluator, "DURATION_RANGE_S", (22, 24))
    monkeypatch.setattr(evaluator.SimulatedEvaluator, "start_evaluation", count_evaluation)
    simulation.loop.run_for(80)
    assert max(counts.values()) == max(expected_counts) < 14
