"""A change of members is committed even if no site has held the token yet."""

from parallax_walk.engine.consensus.elected_records import plan_repaired_committee
from parallax_walk.testbed.simulator.schedule import SimulatedFault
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


def test_first_committee_waits_for_the_voter_id_of_an_added_member(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(SimulatedTrainer, "is_ready", lambda _: False)
        patch.setattr(ScriptedSimulation, "wait_for_saves", lambda *_: None)
        simulation = ScriptedSimulation(4, faults=(SimulatedFault(0.0, "add_site", "site", None),))
        assert simulation.authority.add_site()
        simulation.stop_sites([3])
        for site in simulation.sites:
            simulation.install_newest_manifest(site)
        simulation.loop.run_for(2)
    context = simulation.hosts[0].engine.context
    assert plan_repaired_committee(context, simulation.manifest.genesis) is None
    simulation.start_sites([3])
    simulation.expect_resumption()
