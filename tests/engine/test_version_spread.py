"""A version's spread must not add to an overload, on a simulated clock."""

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.messages import WeightsChunk, WeightsMissing, WeightsRequest
from parallax_walk.engine.weights import fetcher, server
from parallax_walk.engine.weights.server import WeightServer
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY, PUBLICATION_PRIORITY
from parallax_walk.testbed.scenario import create_scenario
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation

SITE_COUNT = 12


def start_simulation():
    scenario = create_scenario(SITE_COUNT, train_ms=400)
    simulation = Simulation(Schedule(0, scenario, WalkSettings(publish_interval_s=5.0)))
    simulation.start()
    assert simulation.loop.run_until(lambda: simulation.event_counts["saved"] >= 2, 60)
    return simulation


@pytest.mark.parametrize("is_large", [False, True])
def test_unanswered_request_is_repeated_late_and_needs_no_encoding(monkeypatch, is_large):
    monkeypatch.setattr(fetcher, "SMALL_SITE_COUNT", 2 if is_large else SITE_COUNT)
    monkeypatch.setattr(fetcher, "VERSION_TIMEOUT_PER_SITE_S", 0.5)
    simulation, requests, try_answer = start_simulation(), [], WeightServer._try_answer

    def drop_first_request(source, origin, request, received_at):
        is_version = request.priority >= PUBLICATION_PRIORITY
        if is_version and (not requests or origin == requests[0][0]):
            requests.append((origin, request, simulation.loop.now))
        return (len(requests) == 1 and request is requests[0][1]) or try_answer(
            source, origin, request, received_at
        )

    monkeypatch.setattr(WeightServer, "_try_answer", drop_first_request)
    assert simulation.loop.run_until(lambda: requests, 30)
    _, first, first_at = requests[0]

    def find_repeat():
        return next((x for x in requests[1:] if x[1].weights_hashes == first.weights_hashes), None)

    assert simulation.loop.run_until(find_repeat, 30)
    _, second, second_at = find_repeat()
    assert first.base_hashes and not second.base_hashes
    assert (second_at - first_at > 6) == is_large


def test_site_that_awaits_a_source_of_a_version_is_idle():
    simulation = start_simulation()
    weights = min(simulation.hosts.values(), key=lambda x: x.engine.weights.is_busy).engine.weights
    assert not weights.store_snapshot("version", bytes(32), list)
    assert not weights.is_busy
    assert weights.require("token", bytes(32), list, 1) is None
    assert weights.is_busy


def request_version(simulation, source, origin, count):
    """Deliver `count` requests, and return the list to which their replies are appended."""
    replies, network = [], simulation.hosts[origin].engine.context.network
    for message_type in (WeightsChunk, WeightsMissing):
        network.subscribe(message_type, lambda _, message: replies.append(message))
    engine = simulation.hosts[source].engine
    weights_hash = engine.replica.anchor.published.weights_hash
    for index in range(count):
        request = WeightsRequest(-1 - index, [weights_hash], [], ACCEPTOR_PRIORITY)
        engine.context.network._dispatch(origin, request)
    return replies


def test_request_that_overtakes_the_advertisement_of_its_site_is_answered():
    simulation = start_simulation()
    source = simulation.checker.chosen[-1].child_acceptors[0].site
    origin = next(
        x for x in simulation.hosts if x not in dict(simulation.checker.chosen[-1].acceptors)
    )
    topology = simulation.hosts[source].engine.context.topology
    simulation.stop_site(origin, is_silent=False)
    assert simulation.loop.run_until(lambda: origin not in topology.get_view().reachable, 10)
    simulation.start_site(origin)
    replies = request_version(simulation, source, origin, 1)
    assert simulation.loop.run_until(lambda: any(x.request_id == -1 for x in replies), 5)


def test_requests_beyond_the_limit_are_refused():
    simulation, count = start_simulation(), server.MAX_WAITING_REQUEST_COUNT + 3
    replies = request_version(simulation, 0, 1, count)
    simulation.loop.run_for(2)
    assert len({x.request_id for x in replies if x.request_id < 0}) == count
