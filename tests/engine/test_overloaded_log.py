"""A log that is only late must neither lose its place nor add work for the other acceptors."""

from collections import Counter
from functools import partial

from parallax_walk.engine.checkpoints.messages import CheckpointRequest, DeltaChunk, StartNotice
from parallax_walk.engine.log import lag
from parallax_walk.engine.log.messages import StagedChunk, TokenTail
from parallax_walk.engine.messages import Propose, WeightsChunk, WeightsRequest
from parallax_walk.engine.reservations.messages import ReservationRequest
from parallax_walk.engine.visits.schedule import Schedule
from parallax_walk.protocol.messages import Commit, Votes
from parallax_walk.protocol.reservations import Guarantee
from tests.engine.test_diff_log import Traffic, create_simulation, cut_off_log, list_keepers
from tests.engine.test_retries_under_load import delay_messages

LINK_OFFSETS = (1, 3, 7)


def record_events(simulation, name):
    """Return a list to which the site of each such event is appended."""
    sites = []
    simulation.listeners.append(lambda now, site, event, _: event == name and sites.append(site))
    return sites


def find_other_acceptor(simulation):
    coordinator = simulation.hosts[0].engine._coordinator.find_coordinator()
    return next(site for site in reversed(simulation.list_acceptors()) if site != coordinator)


def test_records_that_arrive_after_their_commit_cause_no_download():
    simulation = create_simulation()
    traffic, site = Traffic(simulation), find_other_acceptor(simulation)
    # In a fast walk, one certificate commits several records.
    traffic.is_lost = lambda _, neighbor, message: (
        neighbor == site and type(message) is Commit and message.committed.anchor.slot % 4 > 0
    )
    delay_messages(simulation, [site], Propose, 0.7)
    simulation.loop.run_for(4)
    assert not traffic.list_messages(WeightsRequest)


def test_log_that_is_as_late_as_the_commits_is_not_lagging(monkeypatch):
    monkeypatch.setattr(lag, "LAG_TIMEOUT_S", 1.0)
    simulation = create_simulation(20, depth=12, link_offsets=LINK_OFFSETS)
    site = find_other_acceptor(simulation)
    delay_messages(simulation, simulation.sites, Votes, 1.5)
    simulation.loop.run_for(2)
    delay_messages(simulation, [site], StagedChunk, 4.0)
    log = simulation.hosts[site].engine.diff_log
    assert not simulation.loop.run_until(lambda: log.is_lagging, 6)


def test_queue_of_messages_does_not_make_an_acceptor_unstable():
    simulation = create_simulation()
    site = find_other_acceptor(simulation)
    simulation.machines[site].cpu_delay_s = 0.03
    simulation.hosts[site].update_cpu_time()
    engine = simulation.hosts[site].engine
    simulation.loop.run_until(
        lambda: engine.context.suspensions.is_unstable or not engine.diff_log.is_following, 5
    )
    assert not engine.context.suspensions.is_unstable


def test_sites_leave_an_acceptor_whose_log_is_behind_without_a_timeout():
    simulation = create_simulation(24, depth=18, link_offsets=LINK_OFFSETS)
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    timeouts, traffic = record_events(simulation, "fetch_timed_out"), Traffic(simulation)
    simulation.loop.run_for(2)
    counts = Counter(site for _, site, x in traffic.frames if isinstance(x, CheckpointRequest))
    source = max(simulation.list_acceptors(), key=counts.__getitem__)
    cut_off_log(simulation, source)
    simulation.loop.run_for(6)
    assert set(timeouts) <= {source}


def delay_checkpoints(simulation, min_distance, delay_s):
    """Delay the chunks for sites at `min_distance` or more, and return a set that collects them.

    A site that is late in one round and early in the next gets its checkpoint close to its turn.
    """
    sites = set()

    def receive_chunk(host, handler, origin, chunk):
        schedule = Schedule(host.engine.context, host.engine.replica.latest.chain.entries[-1])
        if (schedule.get_distance(host.site) or 0) >= min_distance:
            sites.add(host.site)
            simulation.loop.call_later(delay_s, host, handler, origin, chunk)
        else:
            handler(origin, chunk)

    for host in simulation.hosts.values():
        handlers = host.engine.context.network._handlers
        handlers[DeltaChunk] = [partial(receive_chunk, host, x) for x in handlers[DeltaChunk]]
    return sites


def test_site_waits_for_a_late_checkpoint_while_its_turn_is_far():
    simulation = create_simulation(24, depth=18, link_offsets=LINK_OFFSETS)
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    # The token then needs 10 s from a checkpoint to its turn.
    delay_messages(simulation, simulation.sites, Propose, 0.5)
    delay_messages(simulation, simulation.sites, TokenTail, 0.5)
    simulation.loop.run_for(20)
    timeouts = record_events(simulation, "fetch_timed_out")
    arrivals = delay_messages(simulation, simulation.sites, StartNotice, 0.0)
    delayed_sites = delay_checkpoints(simulation, min_distance=12, delay_s=3.0)
    simulation.loop.run_for(5)
    assert simulation.loop.run_until(lambda: len(delayed_sites) >= 4, 15)
    simulation.loop.run_for(3)
    assert arrivals and not timeouts


def test_named_diff_is_checked_before_the_diffs_that_wait_for_the_token():
    simulation = create_simulation()
    host = simulation.hosts[simulation.list_acceptors()[0]]
    pool, jobs = host.engine.diff_pool, []
    host.run_compute = lambda function, callback: jobs.append(function.args[0])
    for index in range(100):
        pool.add_diff(b"hash %d" % index, b"diff %d" % index, receipt_site=0)
    pool.require_diff(b"hash 99", simulation.checker.chosen[-1], list)
    assert jobs.index(b"diff 99") <= 2


def test_new_log_has_until_the_waiting_diffs_are_used_to_catch_up(monkeypatch):
    monkeypatch.setattr(lag, "LAG_TIMEOUT_S", 0.5)
    simulation = create_simulation(24, depth=18, link_offsets=LINK_OFFSETS)
    simulation.get_visit_s = lambda site: 4.0
    simulation.loop.run_for(8)
    learner = simulation.checker.chosen[-1].learner
    delay_messages(simulation, simulation.list_others(list_keepers(simulation)), WeightsChunk, 20)
    simulation.stop_sites([learner])
    assert simulation.loop.run_until(
        lambda: simulation.checker.chosen[-1].learner not in (None, learner), 10
    )
    site = simulation.checker.chosen[-1].learner
    log = simulation.hosts[site].engine.diff_log
    assert not simulation.loop.run_until(lambda: log.is_lagging, 2)
    assert simulation.loop.run_until(lambda: log.is_lagging, 10)


def test_request_for_a_reservation_is_seldom_repeated_to_a_late_collector():
    simulation = create_simulation()
    site = simulation.list_others(list_keepers(simulation))[0]
    arrivals = delay_messages(simulation, simulation.sites, ReservationRequest, 30.0)
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    simulation.hosts[site].engine.reservations.announce_guarantee(Guarantee(True, 1.0, 1e-9))
    simulation.loop.run_for(20)
    requests = [request for _, origin, request in arrivals if origin == site]
    assert 2 <= requests.count(requests[-1]) <= 4
