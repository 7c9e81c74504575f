"""Sites whose requests are only answered late must not multiply them."""

from collections import Counter
from functools import partial
from itertools import combinations

from parallax_walk.engine import compute_queue
from parallax_walk.engine.checkpoints.messages import DeltaChunk
from parallax_walk.engine.log.messages import StagedChunk
from parallax_walk.engine.messages import Propose, WeightsRequest
from parallax_walk.engine.suspensions import STABLE_RUN_S, SuspensionMonitor
from parallax_walk.errors import ParallaxError
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY
from parallax_walk.protocol.messages import ReadIndexRequest, Votes
from parallax_walk.testbed.scenario import Scenario, ScenarioLink, ScenarioSite, create_scenario
from tests.engine.test_diff_log import Traffic, create_simulation, list_keepers


def delay_messages(simulation, sites, message_type, delay_s):
    """Return a list to which each such message is appended, with its recipient and its origin."""
    arrivals = []

    def delay_message(host, handlers, origin, message):
        arrivals.append((host.site, origin, message))
        for handler in handlers:
            simulation.loop.call_later(delay_s, host, handler, origin, message)

    for host in (simulation.hosts[site] for site in sites):
        handlers = host.engine.context.network._handlers
        handlers[message_type] = [partial(delay_message, host, handlers[message_type])]
    return arrivals


def test_read_asks_late_acceptors_a_few_times_and_succeeds():
    simulation = create_simulation(20, scenario=create_scenario(20, train_ms=400))
    acceptors, results = simulation.list_acceptors(), []
    arrivals = delay_messages(simulation, acceptors, ReadIndexRequest, 4.0)
    site = simulation.list_others(list_keepers(simulation))[0]
    simulation.send_read(site, None, lambda: results.append(simulation.loop.now))
    assert simulation.loop.run_until(lambda: results, 4.5)
    assert max(Counter(item[0] for item in arrivals if item[1] == site).values()) <= 4


def test_authors_seldom_repeat_their_records_to_a_log_that_commits_late():
    simulation = create_simulation(20, scenario=create_scenario(20, train_ms=1000))
    delay_messages(simulation, simulation.sites, Votes, 5.0)
    arrivals = delay_messages(simulation, simulation.list_acceptors()[-1:], Propose, 0.0)
    simulation.loop.run_for(8)
    is_repeat = Counter(message.is_repeat for _, _, message in arrivals)
    assert is_repeat[False] > 20 and is_repeat[True] <= is_repeat[False]


def test_diff_is_not_sent_again_to_late_acceptors_while_the_links_stay_up():
    simulation = create_simulation(20, scenario=create_scenario(20, train_ms=1000))
    arrivals = delay_messages(simulation, simulation.list_acceptors(), StagedChunk, 4.0)
    simulation.loop.run_for(6)
    counts = Counter((site, x.diff_hash, x.index) for site, _, x in arrivals if x.needs_receipt)
    assert max(counts.values()) == 1


def test_lost_diffs_do_not_delay_the_later_ones_of_their_author():
    simulation = create_simulation(12, scenario=create_scenario(12, train_ms=400))
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    site, traffic = simulation.list_others(list_keepers(simulation))[0], Traffic(simulation)
    stager = simulation.hosts[site].engine.stager
    traffic.is_lost = lambda sender, _, message: sender == site and type(message) is StagedChunk
    assert simulation.loop.run_until(lambda: stager._resend_count == 1, 15)
    traffic.is_lost = lambda *_: False

    def count_updates():
        return sum(x.author == site and x.visit is not None for x in simulation.checker.chosen)

    count = count_updates()
    assert simulation.loop.run_until(lambda: count_updates() > count, 20)
    assert simulation.loop.run_until(lambda: count_updates() > count + 3, 6)


def test_checkpoint_that_is_queued_on_a_shared_link_is_not_requested_again():
    sites = tuple(ScenarioSite(f"s{index}", "r0", note_count=1000) for index in range(24))
    rates = {(a, b): 1.8 for a, b in combinations(range(24), 2) if b < 20 or a >= 20}
    # Sixteen copies of the weights take 12.8 s on this link.
    links = (ScenarioLink(f"s{a}", f"s{b}", rate, 10) for (a, b), rate in rates.items())
    links = (*links, ScenarioLink("s0", "s20", 0.2, 10))
    scenario = Scenario(duration_s=1.0, adapter_mb=1.0, train_ms=4000.0, sites=sites, links=links)
    simulation = create_simulation(24, depth=18, scenario=scenario, parameter_count=20_000)
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    arrivals = delay_messages(simulation, range(20, 24), DeltaChunk, 6.0)
    contexts = [simulation.hosts[site].engine.context for site in range(20, 24)]
    counts = [context.event_counts["fetch_timed_out"] for context in contexts]
    simulation.loop.run_for(10)
    assert arrivals and [context.event_counts["fetch_timed_out"] for context in contexts] == counts


def test_requests_for_logged_weights_share_a_bounded_number_of_replays():
    simulation = create_simulation(20)
    host = simulation.hosts[simulation.list_acceptors()[0]]
    weights, loads = host.engine.weights, []
    hashes = [
        key for key, base in weights.get_file_bases().items() if base and not weights.get(key)
    ]
    weights.files.load = lambda weights_hash, callback: loads.append(weights_hash)
    for request_id, weights_hash in enumerate(2 * hashes[-5:]):
        request = WeightsRequest(request_id, [weights_hash], [], ACCEPTOR_PRIORITY)
        host.engine.context.network._dispatch(simulation.list_acceptors()[1], request)
    weights.poll()
    assert len(hashes) >= 5 and loads == hashes[-5:-3]


def test_full_compute_queue_refuses_jobs_until_one_has_ended(monkeypatch):
    monkeypatch.setattr(compute_queue, "MAX_JOB_COUNT", 50)
    simulation, results = create_simulation(20), []
    for _ in range(60):
        simulation.hosts[0].run_compute(lambda: True, results.append)
    simulation.loop.run_for(0.5)
    assert 10 <= sum(isinstance(item, ParallaxError) for item in results) <= 15
    simulation.hosts[0].run_compute(lambda: True, results.append)
    simulation.wait_for_saves(10)
    assert results[60:] == [True]


def test_unstable_site_stays_so_until_it_has_had_a_stable_run():
    times = [0.0]
    monitor, states = SuspensionMonitor(lambda: times[-1]), []
    for run_s in (0.1, 0.1, 1.0, 0.1, 2.0, STABLE_RUN_S):
        polled_at = times[-1] + run_s
        times.append(polled_at + 0.6)
        monitor.record_suspension(polled_at)
        states.append(monitor.is_unstable)
    assert states == [False, True, True, True, True, False]
