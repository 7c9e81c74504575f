"""Links that are slower than declared, and so deliver control messages in order with weights."""

from itertools import combinations, count

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.engine.messages import Propose
from parallax_walk.engine.routing.congestion import (
    AVOIDANCE_S,
    MAX_STATUS_INTERVAL_S,
    CongestionMonitor,
)
from parallax_walk.overlay.router import TOKEN_PRIORITY
from parallax_walk.testbed.scenario import Scenario, ScenarioLink, ScenarioSite
from tests.simulator.known_violations import check_known_bug_with_seeds, expect_failure
from tests.simulator.scripted import ScriptedSimulation

# 45 s hold 112 visits.
OBSERVATION_S = 45


def create_simulation(seed=0, is_private=True):
    """Return the simulation, an acceptor, and the directions in which that site sends."""
    privacy = PrivacySettings(enabled=is_private)
    simulation = ScriptedSimulation(
        8, seed, parameter_count=60_000, walk=WalkSettings(), privacy=privacy
    )
    site = simulation.list_acceptors()[0]
    return simulation, site, list(simulation.links.endpoints[site].values())


def create_two_groups(joining_links, seed=0):
    """Join sites 0 to 4 and sites 5 to 7 by `joining_links`, each `(site, site, mbit_s)`."""
    sites = tuple(ScenarioSite(f"s{index:03}", "r0", note_count=1000) for index in range(8))
    group_links = [(a, b, 1000) for a, b in combinations(range(8), 2) if (a < 5) == (b < 5)]
    links = tuple(
        ScenarioLink(sites[a].id, sites[b].id, mbit_s=mbit_s, rtt_ms=10)
        for a, b, mbit_s in group_links + joining_links
    )
    scenario = Scenario(duration_s=1.0, adapter_mb=1.0, train_ms=400.0, sites=sites, links=links)
    return ScriptedSimulation(
        8, seed, parameter_count=60_000, walk=WalkSettings(), scenario=scenario
    )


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


@pytest.mark.parametrize("seed", range(4))
def test_site_whose_turns_are_regenerated_leaves_the_route(seed):
    simulation, site, uploads = create_simulation(seed, is_private=False)
    throttle_endpoints(simulation, uploads)
    simulation.loop.run_for(OBSERVATION_S)
    assert simulation.list_excluded_sites() == [site]
    simulation.wait_for_saves(70, OBSERVATION_S)
    assert simulation.event_counts["visit_failed"] == 0


def exclude_private_site_with_slow_uploads(seed):
    """Return whether the site left the route in time. Only its reservation may delay that."""
    simulation, site, uploads = create_simulation(seed)
    throttle_endpoints(simulation, uploads)
    reservations, waits = simulation.hosts[site].engine.reservations, []
    simulation.listeners.append(lambda *_: waits.append(reservations.is_result_waiting))
    is_in_time = simulation.loop.run_until(simulation.list_excluded_sites, OBSERVATION_S)
    assert is_in_time or any(waits)
    assert simulation.loop.run_until(lambda: simulation.list_excluded_sites() == [site], 180)
    # The later seeds only search for the bug.
    if seed < 4 or not is_in_time:
        simulation.wait_for_saves(70, OBSERVATION_S)
        assert simulation.event_counts["visit_failed"] == 0
    return is_in_time


@expect_failure("a holder with slow uploads can stall the walk while it waits for a reservation")
def test_private_site_whose_turns_are_regenerated_leaves_the_route():
    """One seed in ten takes longer."""
    check_known_bug_with_seeds(exclude_private_site_with_slow_uploads, 4, max_failure_count=2)


@pytest.mark.parametrize(("interval_s", "is_replaced"), [(2.8, True), (1.5, False)])
def test_heartbeats_from_a_growing_queue_do_not_keep_the_token(interval_s, is_replaced):
    """The holder sends one each second, and one arrives in each `interval_s`."""
    simulation, site, _ = create_simulation(is_private=False)
    loop, network = simulation.loop, simulation.hosts[site].engine.context.network
    simulation.get_visit_s = lambda other: 60.0 if other == site else 0.4
    assert loop.run_until(lambda: simulation.get_route()[0] == site, 10)
    loop.run_for(2)
    multicast, delivery_times = network.multicast, count(loop.now + interval_s, interval_s)

    def queue_heartbeat(sites, message):
        delay_s = next(delivery_times) - loop.now if isinstance(message, Propose) else 0
        loop.call_later(delay_s, None, multicast, sites, message)

    network.multicast = queue_heartbeat
    loop.run_for(20)
    assert bool(simulation.event_counts["regenerated"]) == is_replaced


def test_site_that_receives_tokens_too_late_leaves_the_route_and_returns():
    simulation, site, uploads = create_simulation()
    downloads = [endpoint.peer for endpoint in uploads]
    throttle_endpoints(simulation, downloads)
    assert simulation.loop.run_until(
        lambda: simulation.list_excluded_sites() == [site], 3 * OBSERVATION_S
    )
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


@pytest.mark.parametrize("seed", range(4))
def test_brief_congestion_is_advertised_and_moves_no_path_to_a_backup_link(seed):
    simulation = create_two_groups([(0, 5, 1000), (1, 6, 0.5)], seed)
    endpoint = simulation.links.endpoints[5][0]
    network = simulation.hosts[5].engine.context.network
    advertisements = network.topology.advertisements
    throttle_endpoints(simulation, [endpoint, endpoint.peer])
    assert simulation.loop.run_until(
        lambda: advertisements[0].congested_neighbors and advertisements[5].congested_neighbors,
        OBSERVATION_S,
    )
    endpoint.bytes_per_s = endpoint.peer.bytes_per_s = endpoint.declared_bytes_per_s
    simulation.loop.run_for(20)
    assert network.get_path(0, 12_000) == (0,)


def test_congested_link_is_avoided_if_a_slower_detour_is_fast_enough():
    simulation = create_two_groups([(0, 5, 1000), (1, 6, 200)])
    endpoint = simulation.links.endpoints[5][0]
    network = simulation.hosts[5].engine.context.network
    throttle_endpoints(simulation, [endpoint, endpoint.peer])
    assert simulation.loop.run_until(
        lambda: network.get_path(0, 12_000) == (6, 1, 0), OBSERVATION_S
    )


def test_lasting_congestion_moves_the_path_to_a_slow_detour():
    simulation = create_two_groups([(0, 5, 1000), (1, 6, 0.5)])
    endpoint = simulation.links.endpoints[5][0]
    network = simulation.hosts[5].engine.context.network
    throttle_endpoints(simulation, [endpoint, endpoint.peer])
    assert simulation.loop.run_until(lambda: network.get_path(0, 12_000) == (6, 1, 0), 300)


@pytest.mark.parametrize("seed", range(3))
def test_turn_that_a_distant_link_delays_is_no_failed_visit_and_excludes_no_site(seed):
    simulation = create_two_groups([(0, 5, 1000)], seed)
    epoch = simulation.checker.chosen[-1].epoch
    throttle_endpoints(simulation, [simulation.links.endpoints[5][0]])
    assert not simulation.loop.run_until(
        lambda: {6, 7}.intersection(simulation.list_excluded_sites()), 2 * OBSERVATION_S
    )
    assert simulation.checker.chosen[-1].epoch > epoch
    for site in (6, 7):
        assert simulation.hosts[site].engine.context.event_counts["visit_failed"] == 0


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
    assert simulation.list_excluded_sites() == []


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
    assert monitor.update_links([1, 2], 5) == (1, 2)
    monitor.record_status(2, sent_at=6, echo_time=6, now=6)
    assert monitor.update_links([1, 2], 6) == (1,)
    assert monitor.update_links([1, 2], 5 + AVOIDANCE_S) == ()


@pytest.mark.parametrize("clock_rate", [0.52, 1, 2])
@pytest.mark.parametrize("lost_direction", [None, "outbound", "inbound"])
def test_link_is_congested_before_its_first_late_echo_arrives(clock_rate, lost_direction):
    own, peer = CongestionMonitor(), CongestionMonitor()
    for now in range(45):
        is_delivered = now == 0 or lost_direction != "outbound"
        if now % 4 == 0:
            own.record_sent_status(1, now)
            if is_delivered:
                peer.record_status(0, now, None, now * clock_rate)
        if now % round(MAX_STATUS_INTERVAL_S / clock_rate) == 0 and lost_direction != "inbound":
            own.record_status(1, now * clock_rate, peer.get_echo_time(0, now * clock_rate), now)
    assert own.update_links([1], 45) == ((1,) if lost_direction else ())
