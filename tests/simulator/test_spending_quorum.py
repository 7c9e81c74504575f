"""A confirmed cost is on a quorum's disks, and reaches every later quorum."""

import itertools
import math
from collections import defaultdict

import pytest

from parallax_walk.engine.messages import VisitReady
from parallax_walk.protocol.spending import RunCost, Spending
from parallax_walk.storage.layout import get_spending_key
from parallax_walk.testbed.simulator import runner
from parallax_walk.testbed.simulator.schedule import draw_schedule
from parallax_walk.testbed.simulator.simulation import Simulation
from tests.simulator.scripted import ScriptedSimulation

SPENDING = Spending(1, runs={(1, "training"): RunCost(1, {4: 0.5})})


@pytest.mark.parametrize("seed", range(3))
def test_confirmed_cost_is_on_the_disks_of_a_quorum(seed):
    simulation = ScriptedSimulation(16, seed, link_offsets=(1, 2))
    acceptors = simulation.list_acceptors()
    site = simulation.list_others(acceptors)[0]
    for acceptor in acceptors:
        simulation.hosts[acceptor]._draw_disk_latency_s = lambda: 0.3
    engine = simulation.hosts[site].engine
    engine.spendings.announce_spending(SPENDING)
    engine.spending_quorum.request_confirmation()
    while not engine.spending_quorum.is_confirmed:
        assert simulation.loop.now < 60
        simulation.loop.run_for(0.001)
    simulation.cut_power(simulation.sites)
    disks = [simulation.machines[acceptor].disk for acceptor in acceptors]
    assert sum(bool(disk.read_value(get_spending_key(site))) for disk in disks) >= 4


def test_cost_reaches_the_other_sites_through_full_control_queues(monkeypatch):
    simulation = ScriptedSimulation(5)
    host = simulation.hosts[0]
    send_frame = host.send_frame

    def send_to_full_queue(neighbor, frame, priority, is_droppable):
        if not is_droppable:
            send_frame(neighbor, frame, priority, is_droppable)

    with monkeypatch.context() as patch:
        patch.setattr(host, "send_frame", send_to_full_queue)
        host.engine.spendings.merge_received({1: SPENDING})
        host.engine.spendings.send_changes()
    simulation.loop.run_for(3)
    for site in simulation.sites:
        assert simulation.hosts[site].engine.spendings.get_spending(1).runs == SPENDING.runs


def test_cost_precedes_a_later_message_across_relays():
    simulation, received = ScriptedSimulation(16, link_offsets=(1,)), []
    for endpoint in simulation.links.list_crossing(simulation.sites[::2]):
        # Unlike a real link, a simulated one lets a small frame overtake a larger one.
        endpoint.bytes_per_s = endpoint.peer.bytes_per_s = math.inf
    sender, receiver = (simulation.hosts[site].engine for site in (0, 8))
    receiver.context.network.subscribe(
        VisitReady, lambda origin, _: received.append((origin, receiver.spendings.get_spending(0)))
    )
    sender.spendings.announce_spending(SPENDING)
    sender.context.network.send(8, VisitReady(1))
    simulation.loop.run_for(1)
    assert received == [(0, SPENDING)]


@pytest.mark.parametrize("seed", range(6))
def test_confirmation_returns_every_earlier_confirmed_cost_under_random_faults(seed, monkeypatch):
    schedule = draw_schedule(seed, site_count=3 + 2 * (seed % 6))
    simulation, run_ids, confirmed_runs = Simulation(schedule), itertools.count(1), defaultdict(set)

    def announce_cost(now, site, event, fields):
        if event != "visit_started":
            return
        engine, key = simulation.hosts[site].engine, (next(run_ids), "training")

        def check_confirmation():
            if engine.spending_quorum.is_confirmed:
                expected = confirmed_runs[site, engine.replica.anchor.step_offset]
                lost_runs.update(expected - engine.spendings.get_own_spending().runs.keys())
                expected.add(key)

        engine.spendings.announce_spending(Spending(runs={key: RunCost(1, {4: 0.1})}))
        engine.spending_quorum.on_progress = check_confirmation
        engine.spending_quorum.request_confirmation()

    lost_runs = set()
    monkeypatch.setattr(runner, "Simulation", lambda _: simulation)
    result = runner.run_schedule(schedule, announce_cost)
    assert result.violation is None and confirmed_runs
    assert result.is_exempt or not lost_runs
