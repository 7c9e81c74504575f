"""The traffic that a site has whether or not it trains."""

from collections import Counter
from functools import partial

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine import timeouts
from parallax_walk.engine.gossip import UNCHANGED_INTERVAL_S
from parallax_walk.overlay.router import LEDGER_PRIORITY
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


def test_idle_site_of_a_large_consortium_polls_once_per_witness_round(monkeypatch):
    monkeypatch.setattr(timeouts, "ROUND_INTERVAL_PER_MEMBER_S", timeouts.MAX_ROUND_INTERVAL_S)
    simulation = ScriptedSimulation(14, walk=WalkSettings())
    idle_sites = simulation.list_others(simulation.list_acceptors())
    for site in idle_sites:
        simulation.hosts[site].trainer.is_ready = lambda: False
    simulation.loop.run_for(12)
    poll_counts, witnessed_slots = Counter(), set()
    for site in idle_sites:
        engine = simulation.hosts[site].engine
        engine.reservations.poll_listeners.append(partial(poll_counts.update, [site]))
        engine.replica.add_witness_listener(lambda records: witnessed_slots.add(records[-1].slot))
    simulation.loop.run_for(20)
    assert len(witnessed_slots) > 10
    assert min(poll_counts.values()) < 2 * len(witnessed_slots)


def test_ledger_replies_do_not_pile_up_behind_weights_on_a_slow_link():
    walk = WalkSettings()
    simulation = ScriptedSimulation(5, link_mbit_s=100, uplinks={4: 0.1}, walk=walk)
    simulation.loop.run_for(3)
    send_frame, queued_frames = simulation.links.send_frame, []

    def hold_reply(site, neighbor, frame, priority):
        if (neighbor, priority) == (4, LEDGER_PRIORITY):
            queued_frames.append(frame)
        else:
            send_frame(site, neighbor, frame, priority)

    simulation.stop_sites(simulation.sites)
    # A row that no site has keeps the requests coming.
    for machine in simulation.machines:
        machine.disk.delete_rows([2])
    simulation.links.send_frame = hold_reply
    simulation.start_sites(simulation.sites)
    simulation.loop.run_for(40)
    assert len(queued_frames) == 1
