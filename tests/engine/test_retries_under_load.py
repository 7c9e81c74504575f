"""Sites whose requests are only answered late must not multiply them."""

from collections import Counter
from functools import partial

from parallax_walk.engine.log.messages import StagedChunk
from parallax_walk.engine.messages import Propose
from parallax_walk.engine.suspensions import STABLE_RUN_S, SuspensionMonitor
from parallax_walk.protocol.messages import ReadIndexRequest, Votes
from parallax_walk.testbed.scenario import create_scenario
from tests.engine.test_diff_log import create_simulation, list_keepers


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


def test_unstable_site_stays_so_until_it_has_had_a_stable_run():
    times = [0.0]
    monitor, states = SuspensionMonitor(lambda: times[-1]), []
    for run_s in (0.1, 0.1, 1.0, 0.1, 2.0, STABLE_RUN_S):
        polled_at = times[-1] + run_s
        times.append(polled_at + 0.6)
        monitor.record_suspension(polled_at)
        states.append(monitor.is_unstable)
    assert states == [False, True, True, True, True, False]
