"""What a site does in each second in which the walk advances without it."""

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.gossip import UNCHANGED_INTERVAL_S
from tests.simulator.scripted import ScriptedSimulation


def count_status_frames(simulation, site):
    network = simulation.hosts[site].engine.context.network
    return network.get_traffic_counters()["frames_sent.NeighborStatus"]


def test_witness_rounds_replace_the_routine_status_messages():
    simulation = ScriptedSimulation(11, walk=WalkSettings())
    # Any one of them may become an acceptor, whose links carry diffs.
    idle_sites = simulation.list_others(simulation.list_acceptors())
    for site in idle_sites:
        simulation.hosts[site].trainer.is_ready = lambda: False
    simulation.loop.run_for(12)
    start_counts = {site: count_status_frames(simulation, site) for site in idle_sites}
    simulation.loop.run_for(2 * UNCHANGED_INTERVAL_S)
    counts = [count_status_frames(simulation, site) - start_counts[site] for site in idle_sites]
    assert min(counts) <= 3 * (len(simulation.sites) - 1)
    for site in idle_sites:
        witnessed = simulation.hosts[site].engine.replica.state.witnessed
        assert witnessed.slot >= simulation.checker.chosen[-1].slot - 3
