from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.routing import throughput
from tests.simulator.scripted import ScriptedSimulation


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
