import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.routing import throughput
from parallax_walk.walk.state import decode_walk_state
from tests.simulator.scripted import ScriptedSimulation
from tests.simulator.test_passes import create_simulation


def test_rate_of_an_unused_link_expires_only_once_the_link_is_fast_again():
    simulation = ScriptedSimulation(4, walk=WalkSettings())
    simulation.authority.pause_walk()
    simulation.loop.run_for(3)
    endpoint, context = simulation.links.endpoints[0][1], simulation.hosts[0].engine.context
    declared_rate, monitor = endpoint.bytes_per_s, context.network.throughput
    endpoint.bytes_per_s = endpoint.peer.bytes_per_s = 3000
    link = monitor._links[1] = throughput._Link()
    monitor._record_rate(1, link, 3000)
    simulation.loop.run_for(throughput.LIFETIME_S + 5)
    assert monitor.slow_links == ((1, 3000),)
    endpoint.bytes_per_s = endpoint.peer.bytes_per_s = declared_rate
    simulation.loop.run_for(throughput.LIFETIME_S)
    assert monitor.slow_links == ()


def set_link_rate(endpoints, bytes_per_s):
    for endpoint in endpoints:
        rate = bytes_per_s or endpoint.declared_bytes_per_s
        endpoint.bytes_per_s = endpoint.peer.bytes_per_s = rate


@pytest.mark.parametrize(("declared_share", "is_withdrawn"), [(1, True), (0.5, True), (0.1, False)])
def test_check_withdraws_a_rate_only_if_the_link_is_no_longer_slow(declared_share, is_withdrawn):
    simulation = ScriptedSimulation(4, link_mbit_s=100, walk=WalkSettings())
    simulation.authority.pause_walk()
    endpoint = simulation.links.endpoints[0][1]
    set_link_rate([endpoint], declared_share * endpoint.declared_bytes_per_s)
    monitor = simulation.hosts[0].engine.context.network.throughput
    link = monitor._links[1] = throughput._Link()
    monitor._record_rate(1, link, 3000)
    assert simulation.loop.run_until(lambda: not monitor.slow_links, 10) == is_withdrawn


def test_site_returns_to_the_route_within_seconds_of_the_repair_of_its_links():
    simulation = create_simulation(
        12, 4, link_offsets=(1, 2, 5), link_mbit_s=100, parameter_count=20_000
    )
    site = simulation.list_others(simulation.list_acceptors())[2]
    endpoints, checker = simulation.links.endpoints[site].values(), simulation.checker
    set_link_rate(endpoints, 3000)

    def get_exclusion_ms():
        engine = simulation.hosts[simulation.list_acceptors()[0]].engine
        entry = engine.replica.latest.chain.entries[-1]
        penalties = decode_walk_state(entry.walk_state).penalties
        return max((x.excluded_until_ms for x in penalties), default=0) - entry.record.walk_time_ms

    assert simulation.loop.run_until(lambda: get_exclusion_ms() > 30_000, 90)
    set_link_rate(endpoints, None)
    position = checker.chosen[-1].position
    assert simulation.loop.run_until(lambda: checker.last_update_positions[site] > position, 15)
