"""Rounds without enough keepers make receivers download weights, which must not stop the walk."""

from functools import partial

from parallax_walk.engine.consensus import backup_writer, receiver_role
from parallax_walk.engine.log.messages import BackupStored
from parallax_walk.engine.messages import WeightsChunk, WeightsKept, WeightsMissing, WeightsRequest
from parallax_walk.engine.weights.server import COPY_PRIORITY
from parallax_walk.testbed.scenario import create_scenario
from tests.engine.test_diff_log import (
    Traffic,
    create_simulation,
    list_keepers,
    list_unsaved_steps,
    silence_keepers,
)


def test_receivers_take_turns_and_all_save_once_the_keepers_return(monkeypatch):
    # An answer is then expected to take 1 s.
    monkeypatch.setattr(receiver_role, "ENCODED_BYTES_PER_S", 1000)
    simulation = create_simulation(24, depth=12, scenario=create_scenario(24, train_ms=1000))
    others = simulation.list_others(list_keepers(simulation))
    traffic = Traffic(simulation)
    # Complete weights outside the log would count as keepers too.
    traffic.is_lost = lambda site, neighbor, message: (
        isinstance(message, WeightsKept)
        or (isinstance(message, BackupStored) and message.base_hash is None)
    )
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


def test_acceptor_rests_in_proportion_to_the_time_of_a_copy():
    simulation = create_simulation()
    host = simulation.hosts[simulation.list_acceptors()[0]]
    site, traffic = simulation.list_others(list_keepers(simulation))[0], Traffic(simulation)
    run_compute = host.run_compute
    host.run_compute = lambda *job: simulation.loop.call_later(0.3, host, run_compute, *job)
    for request_id in range(1, 31):
        weights_hash = host.engine.replica.witnessed.anchor.weights_hash
        request = WeightsRequest(request_id, [weights_hash], [], COPY_PRIORITY)
        host.engine.context.network._dispatch(site, request)
        simulation.loop.run_for(0.1)
    answered = {x.request_id for x in traffic.list_messages(WeightsChunk, host.site)}
    assert 1 <= len(answered.intersection(range(31))) <= 3


def list_copy_requests(traffic):
    return [x for x in traffic.list_messages(WeightsRequest) if x.priority == COPY_PRIORITY]


def delay_replies(simulation, delay_s):
    for host in simulation.hosts.values():
        handlers = host.engine.context.network._handlers[WeightsKept]
        handlers[:] = [partial(simulation.loop.call_later, delay_s, host, x) for x in handlers]


def test_late_replies_of_busy_keepers_cause_no_downloads_from_them(monkeypatch):
    monkeypatch.setattr(backup_writer, "SNAPSHOT_INTERVAL", 1000)
    simulation = create_simulation(20)
    traffic, first_step = Traffic(simulation), simulation.checker.chosen[-1].step
    delay_replies(simulation, 1.2)
    simulation.loop.run_for(3.5)
    last_step = simulation.checker.chosen[-1].step
    simulation.loop.run_for(3.5)
    assert not list_copy_requests(traffic)
    assert not list_unsaved_steps(simulation, first_step, last_step)


def test_keepers_whose_logs_lag_behind_the_rounds_still_report(monkeypatch):
    monkeypatch.setattr(backup_writer, "SNAPSHOT_INTERVAL", 1000)
    simulation = create_simulation(20)
    coordinator = simulation.hosts[0].engine._coordinator.find_coordinator()
    for site in [x for x in list_keepers(simulation) if x != coordinator][-4:]:
        host = simulation.hosts[site]
        host.run_compute = partial(simulation.loop.call_later, 1.5, host, host.run_compute)
    traffic, first_step = Traffic(simulation), simulation.checker.chosen[-1].step
    simulation.loop.run_for(3.5)
    last_step = simulation.checker.chosen[-1].step
    simulation.loop.run_for(3.5)
    assert not list_copy_requests(traffic)
    assert not list_unsaved_steps(simulation, first_step, last_step)


def test_late_replies_get_a_round_of_their_own_after_the_last_update():
    simulation = create_simulation(20)
    traffic, first_step = Traffic(simulation), simulation.checker.chosen[-1].step
    delay_replies(simulation, 1.2)
    for machine in simulation.machines:
        machine.is_trainer_hung = True
    simulation.loop.run_for(4.5)
    assert not list_copy_requests(traffic)
    assert not list_unsaved_steps(simulation, first_step, simulation.checker.chosen[-1].step)


def test_one_download_is_the_fifth_copy_for_other_receivers():
    simulation = create_simulation(20)
    silence_keepers(simulation, 3)
    simulation.loop.run_for(2)
    saved, hosts = simulation.checker.saved, simulation.hosts
    first_step, old_hashes = simulation.checker.chosen[-1].step, set(saved)
    others = simulation.list_others(list_keepers(simulation))

    def has_save_without_weights():
        records = [x for key, x in saved.items() if key not in old_hashes and x.step > first_step]
        old_hashes.update(saved)
        return any(
            not hosts[site].engine.weights.is_stored(record.weights_hash)
            and all(
                hosts[site].engine.weights.files.get_label(key).step < record.step
                for key, base in hosts[site].engine.weights.get_file_bases().items()
                if base is None
            )
            for record in records
            if (site := record.next_holder.site) in others
        )

    # The checker counts the copies of each save.
    assert simulation.loop.run_until(has_save_without_weights, 6)
