"""A removal is committed even if no site has held the token yet."""

from parallax_walk.testbed.simulator.trainer import SimulatedTrainer
from tests.simulator.scripted import ScriptedSimulation


def test_blackout_after_a_removal_before_the_first_visit_needs_no_recovery(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(SimulatedTrainer, "is_ready", lambda _: False)
        patch.setattr(ScriptedSimulation, "wait_for_saves", lambda *_: None)
        simulation = ScriptedSimulation(9)
        simulation.loop.run_for(5)
        site = simulation.list_others(simulation.list_acceptors())[0]
        simulation.stop_sites([site])
        simulation.authority.remove_site(site)
        simulation.loop.run_for(15)
    simulation.cut_power(simulation.sites)
    simulation.start_sites(simulation.list_others([site]))
    simulation.expect_resumption()
