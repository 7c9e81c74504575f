"""Rounds without enough keepers make receivers download weights, which must not stop the walk."""

from functools import partial

import pytest

from parallax_walk.engine.consensus import backup_writer, receiver_role
from parallax_walk.engine.messages import WeightsChunk, WeightsKept, WeightsMissing, WeightsRequest
from parallax_walk.engine.weights.server import COPY_PRIORITY
from parallax_walk.testbed.scenario import create_scenario
from tests.engine.test_diff_log import Traffic, create_simulation, list_keepers


def test_receivers_take_turns_and_all_save_once_the_keepers_return(monkeypatch):
    # An answer is then expected to take 1 s.
    monkeypatch.setattr(receiver_role, "ENCODED_BYTES_PER_S", 1000)
    simulation = create_simulation(24, depth=12, scenario=create_scenario(24, train_ms=1000))
    others = simulation.list_others(list_keepers(simulation))
    traffic = Traffic(simulation)
    traffic.is_lost = lambda site, neighbor, message: isinstance(message, WeightsKept)
    first_step = simulation.checker.chosen[-1].step

    def count_downloading_sites():
        requests = traffic.list_messages(WeightsRequest)
        return len({x.request_id >> 20 for x in requests if x.priority == COPY_PRIORITY})

    simulation.loop.run_for(5)
    assert simulation.loop.run_until(count_downloading_sites, 2)
    simulation.loop.run_for(1)
    last_step = simulation.checker.chosen[-1].step
    assert count_downloading_sites() <= len(others) // 2
    traffic.is_lost = lambda site, neighbor, message: False
    steps = set(range(first_step + 1, last_step))
    saved = simulation.checker.saved
    assert simulation.loop.run_until(lambda: steps <= {x.step for x in saved.values()}, 10)


def test_acceptor_prepares_one_copy_at_a_time():
    simulation = create_simulation()
    acceptor = simulation.list_acceptors()[0]
    sites = simulation.list_others(list_keepers(simulation))
    engine, traffic = simulation.hosts[acceptor].engine, Traffic(simulation)
    weights_hash = engine.replica.witnessed.anchor.weights_hash

    def list_replies(message_type, request_ids):
        for request_id in request_ids:
            request = WeightsRequest(request_id, [weights_hash], [], COPY_PRIORITY)
            engine.context.network._dispatch(sites[0], request)
        simulation.loop.run_for(0.1)
        return {x.request_id for x in traffic.list_messages(message_type, acceptor)}

    assert list_replies(WeightsMissing, [1, 2, 3]) == {2, 3}
    assert list_replies(WeightsChunk, [4]) == {1, 4}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a round counts no keeper that replies after it"
)
def test_late_replies_of_busy_keepers_cause_no_downloads_from_them(monkeypatch):
    monkeypatch.setattr(backup_writer, "SNAPSHOT_INTERVAL", 1000)
    simulation = create_simulation(20)
    traffic = Traffic(simulation)
    for host in simulation.hosts.values():
        handlers = host.engine.context.network._handlers[WeightsKept]
        handlers[0] = partial(simulation.loop.call_later, 1.2, host, handlers[0])
    simulation.loop.run_for(3.5)
    assert not [x for x in traffic.list_messages(WeightsRequest) if x.priority == COPY_PRIORITY]
