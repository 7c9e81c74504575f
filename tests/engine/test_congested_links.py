"""Links that are slower than declared, and so deliver control messages in order with weights."""

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.routing.congestion import AVOIDANCE_S, CongestionMonitor
from parallax_walk.overlay.router import TOKEN_PRIORITY
from tests.simulator.scripted import ScriptedSimulation

# 45 s hold 112 visits.
OBSERVATION_S = 45


def create_simulation():
    """Return the simulation, an acceptor, and the directions in which that site sends."""
    simulation = ScriptedSimulation(8, parameter_count=60_000, walk=WalkSettings())
    site = simulation.list_acceptors()[0]
    return simulation, site, list(simulation.links.endpoints[site].values())


def throttle_endpoints(simulation, endpoints):
    """Make a diff take 8 s, and let no frame overtake it, as in a TCP stream without pacing."""
    links, send_frame = simulation.links, simulation.links.send_frame
    for endpoint in endpoints:
        endpoint.bytes_per_s = 1500

    def send_in_order(site, neighbor, frame, priority):
        is_throttled = links.endpoints[site][neighbor] in endpoints
        send_frame(site, neighbor, frame, TOKEN_PRIORITY if is_throttled else priority)

    links.send_frame = send_in_order


def wait_for_update(simulation, site, timeout_s):
    position, checker = simulation.checker.chosen[-1].position, simulation.checker
    assert simulation.loop.run_until(
        lambda: checker.last_update_positions[site] > position, timeout_s
    )


def test_site_whose_turns_are_regenerated_leaves_the_route():
    simulation, site, uploads = create_simulation()
    throttle_endpoints(simulation, uploads)
    simulation.loop.run_for(OBSERVATION_S)
    assert simulation.hosts[site].engine.context.event_counts["visit_failed"] >= 2
    simulation.wait_for_saves(70, OBSERVATION_S)
    for other in simulation.list_others([site]):
        assert simulation.hosts[other].engine.context.event_counts["visit_failed"] == 0


def test_site_that_receives_tokens_too_late_is_off_the_route_until_its_links_drain():
    simulation, site, uploads = create_simulation()
    downloads = [endpoint.peer for endpoint in uploads]
    throttle_endpoints(simulation, downloads)
    congestion = simulation.hosts[site].engine.context.congestion
    assert simulation.loop.run_until(lambda: congestion.is_saturated, 3 * OBSERVATION_S)
    assert "a round trip takes over 4 s" in simulation.get_status(site).trainer_error
    simulation.wait_for_saves(90, OBSERVATION_S)
    for endpoint in downloads:
        endpoint.bytes_per_s = endpoint.peer.bytes_per_s
    wait_for_update(simulation, site, 300)


def test_paths_avoid_one_congested_link():
    simulation, site, uploads = create_simulation()
    throttle_endpoints(simulation, [uploads[0], uploads[0].peer])
    simulation.loop.run_for(OBSERVATION_S)
    simulation.wait_for_saves(105, OBSERVATION_S)
    wait_for_update(simulation, site, 10)


@pytest.mark.parametrize("fault", ["suspension", "partition", "quorum_restart"])
def test_turn_that_an_outage_interrupts_is_no_failed_visit(fault):
    simulation = ScriptedSimulation(5, walk=WalkSettings())
    site = simulation.checker.chosen[-1].next_holder.site
    epoch, others = simulation.checker.chosen[-1].epoch, simulation.list_others([site])
    for is_faulty in (True, False):
        if fault == "suspension":
            simulation.set_paused(site, is_faulty)
        elif fault == "partition":
            simulation.set_isolated([site], is_faulty)
        else:
            (simulation.cut_power if is_faulty else simulation.start_sites)(others)
        simulation.loop.run_for(10)
    assert simulation.checker.chosen[-1].epoch > epoch
    assert simulation.event_counts["visit_failed"] == 0


@pytest.mark.parametrize("clock_rate", [0.5, 1, 2])
def test_round_trip_excludes_the_hold_time_at_any_clock_rate(clock_rate):
    own, peer = CongestionMonitor(), CongestionMonitor()
    peer.record_status(0, sent_at=100, echo_time=None, now=7)
    own.record_status(1, 7 + 60 * clock_rate, peer.get_echo_time(0, 7 + 60 * clock_rate), 161)
    assert own.update_links([1, 2], 161) == ()


def test_one_drained_link_stays_in_use_and_avoidance_expires():
    monitor = CongestionMonitor()
    for neighbor in (1, 2):
        monitor.record_status(neighbor, sent_at=0, echo_time=0, now=5)
    assert (monitor.update_links([1, 2], 5), monitor.is_saturated) == ((1, 2), True)
    monitor.record_status(2, sent_at=6, echo_time=6, now=6)
    assert (monitor.update_links([1, 2], 6), monitor.is_saturated) == ((1,), False)
    assert monitor.update_links([1, 2], 5 + AVOIDANCE_S) == ()
