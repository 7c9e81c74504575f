"""When the coordinator starts a witness round under lookahead, on a simulated clock."""

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.coordinator import get_round_interval_s
from parallax_walk.protocol.messages import WitnessRequest
from parallax_walk.protocol.records import Kind
from tests.engine.test_diff_log import create_simulation
from tests.simulator.scripted import ScriptedSimulation


def test_round_that_covers_only_a_pass_is_followed_sooner():
    simulation = create_simulation(12, depth=3)
    engine = simulation.hosts[0].engine
    engine = simulation.hosts[engine._coordinator.find_coordinator()].engine
    rounds = []

    def record_round(caller, request):
        if isinstance(request, WitnessRequest):
            rounds.append((simulation.loop.now, request.committed.anchor))

    def list_empty_rounds():
        triples = zip(rounds, rounds[1:], rounds[2:], strict=False)
        return [
            (started_at, next_at)
            for (_, previous), (started_at, record), (next_at, _) in triples
            if record.kind is Kind.PASS and record.step == previous.step
        ]

    engine._calls.add_request_listener(record_round)
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    get_visit_s, site = simulation.get_visit_s, simulation.get_route()[8]
    simulation.get_visit_s = lambda item: get_visit_s(item) * (20 if item == site else 1)
    assert simulation.loop.run_until(list_empty_rounds, 10)
    started_at, next_at = list_empty_rounds()[0]
    assert next_at - started_at < 0.75 * get_round_interval_s(engine.context)


def test_publication_gets_its_round_at_once(monkeypatch):
    # Rounds are then a second apart, as among 600 sites.
    monkeypatch.setattr(timeouts, "ROUND_INTERVAL_PER_MEMBER_S", 1.0)
    simulation = ScriptedSimulation(12, lookahead_depth=3, walk=WalkSettings(publish_interval_s=1))
    replica = simulation.hosts[simulation.list_acceptors()[-1]].engine.replica
    certified_times, delays_s = {}, {}

    def record_certificate(records):
        certified_times.setdefault(records[-1].published.step, simulation.loop.now)

    def record_round(records):
        step = records[-1].published.step
        if step in certified_times:
            delays_s.setdefault(step, simulation.loop.now - certified_times[step])

    replica.add_commit_listener(record_certificate)
    replica.add_witness_listener(record_round)
    assert simulation.loop.run_until(lambda: len(delays_s) > 5, 40)
    assert max(list(delays_s.values())[1:]) < 0.2


def test_round_for_a_waiting_reservation_delays_no_other(monkeypatch):
    monkeypatch.setattr(timeouts, "ROUND_INTERVAL_PER_MEMBER_S", 1.0)
    simulation = ScriptedSimulation(12, lookahead_depth=3, walk=WalkSettings())
    simulation.cut_power(simulation.sites)
    simulation.start_sites(simulation.sites)
    rounds, commit_times, loop = [], {}, simulation.loop

    def record_round(caller, request):
        if isinstance(request, WitnessRequest):
            rounds.append((loop.now, request.committed.anchor))

    engine = simulation.hosts[0].engine
    engine._calls.add_request_listener(record_round)
    engine.replica.add_commit_listener(
        lambda records: commit_times.update((record.slot, loop.now) for record in records)
    )
    simulation.wait_for_saves(5)
    loop.run_for(1)
    index = next(i for i, (_, record) in enumerate(rounds) if record.kind is Kind.MEMBERSHIP)
    (started_at, record), (next_at, _) = rounds[index : index + 2]
    certified_at = min(time for slot, time in commit_times.items() if slot > record.slot)
    assert next_at < max(started_at + 0.25, certified_at) + 0.15
