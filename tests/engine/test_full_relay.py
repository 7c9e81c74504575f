"""A site whose only neighbor cannot write neither misses nor cancels the staged versions."""

import pytest

from parallax_walk.engine.versions import archive
from parallax_walk.testbed.simulator.evaluator import SimulatedEvaluator
from tests.simulator.scripted import ScriptedSimulation

RELAY, LEAF = 15, 16


@pytest.fixture
def simulation(monkeypatch):
    """An evaluation takes longer than a tour, so the leaf has a turn during each."""
    simulation = ScriptedSimulation(17, link_offsets=(1, 2), uplinks={LEAF: 100})
    outbound = simulation.links.list_crossing([LEAF])
    outbound = set(outbound) - {item.peer for item in simulation.links.list_crossing([RELAY])}
    simulation.links.set_cut([*outbound, *(item.peer for item in outbound)], True)
    simulation.machines[RELAY].disk.is_full = True
    assert simulation.loop.run_until(lambda: LEAF not in simulation.list_acceptors(), 60)

    def start_evaluation(self, manifest, task, callback):
        delay_s = 0.1 if self._host.site == 0 else 20
        self._host.call_later(delay_s, lambda: callback(self.measure_version(task)))

    monkeypatch.setattr(SimulatedEvaluator, "start_evaluation", start_evaluation)
    return simulation


def wait_for_staging(simulation):
    chosen, slot = simulation.checker.chosen, simulation.checker.chosen[-1].slot
    assert simulation.loop.run_until(lambda: chosen[-1].staged.step > chosen[slot].step, 60)
    return chosen[-1].staged


def test_leaf_fetches_the_staged_version_through_the_relay(simulation):
    staged = wait_for_staging(simulation)
    simulation.loop.run_for(4)
    assert LEAF not in simulation.list_acceptors()
    assert simulation.hosts[LEAF].engine.weights.has_snapshot(staged.weights_hash)


def test_leaf_without_the_version_leaves_the_verdict_to_the_others(simulation, monkeypatch):
    monkeypatch.setattr(archive, "OVERDUE_INTERVAL_SHARE", 1000, raising=False)
    staged, chosen = wait_for_staging(simulation), simulation.checker.chosen
    assert simulation.loop.run_until(lambda: chosen[-1].published.step >= staged.step, 120)
    assert chosen[-1].published.step == staged.step
