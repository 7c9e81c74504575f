"""What keeps work off the token's path, and off the log's event loops, at a high rate."""

from collections import Counter
from functools import partial
from statistics import median

import pytest
from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.token_tails import (
    MAX_ANCHOR_AGE_MS,
    create_token_tail,
    expand_token_tail,
)
from parallax_walk.engine.ledger import sync
from parallax_walk.engine.log.messages import RelayProbe, TokenTail
from parallax_walk.engine.log.walk_speed import is_fast_walk
from parallax_walk.engine.messages import LedgerRequest, Propose
from parallax_walk.engine.site import MIN_LOG_POLL_INTERVAL_S
from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.records import Ballot, Entry
from tests.engine.test_diff_log import (
    Traffic,
    create_simulation,
    list_keepers,
    use_rules_of_large_consortia,  # noqa: F401
)
from tests.protocol.chains import create_started_chain
from tests.simulator.scripted import ScriptedSimulation

SITE_COUNT = 40


def create_fast_simulation():
    simulation = create_simulation(SITE_COUNT, SITE_COUNT - 1, link_offsets=(1, 2, 7))
    assert simulation.loop.run_until(lambda: is_fast_walk(simulation.checker.chosen[-1]), 10)
    simulation.loop.run_for(0.5)
    return simulation


def test_most_holders_neither_decode_nor_verify_a_certificate_before_they_hand_on():
    """A `TokenTail` has no certificate. `receive_frame` includes the turn of a ready holder."""
    simulation, counts = create_fast_simulation(), Counter()
    verified_signatures, token_types = [], []

    def verify_signature(verify, *arguments):
        verified_signatures.append(arguments)
        return verify(*arguments)

    def dispatch_message(engine, dispatch, origin, message):
        old = engine.replica.latest.chain
        dispatch(origin, message)
        new = engine.replica.latest.chain
        if new.tail.slot > old.tail.slot and new.tail.next_holder == engine.context.holder:
            token_types.append(type(message))

    def receive_frame(receive, neighbor, frame):
        verified_signatures.clear()
        token_types.clear()
        receive(neighbor, frame)
        counts.update((item, len(verified_signatures)) for item in token_types)

    for host in simulation.hosts.values():
        engine, network = host.engine, host.engine.context.network
        host.verify_signature = partial(verify_signature, host.verify_signature)
        network._dispatch = partial(dispatch_message, engine, network._dispatch)
        engine.receive_frame = partial(receive_frame, engine.receive_frame)
    simulation.wait_for_saves(3 * SITE_COUNT)
    assert simulation.loop.run_until(lambda: counts.total() >= 3 * SITE_COUNT, 60)
    assert counts[TokenTail, 0] > 0.97 * counts.total()


@pytest.mark.parametrize("lost_type", [TokenTail, Propose])
def test_either_message_to_the_receiver_hands_on_the_token(lost_type):
    """Release 0.6.0 ignores the tail. A receiver that lacks the proposal still saves the update."""
    simulation = create_fast_simulation()
    first_slot, site = (
        len(simulation.checker.chosen),
        simulation.list_others(list_keepers(simulation))[0],
    )
    network = simulation.hosts[site].engine.context.network
    dispatch = network._dispatch

    def dispatch_message(origin, message):
        if type(message) is not lost_type or getattr(message, "is_repeat", False):
            dispatch(origin, message)

    network._dispatch = dispatch_message
    simulation.loop.run_for(1.5)
    network._dispatch = dispatch
    records = [x for x in simulation.checker.chosen[first_slot:] if x.next_holder.site == site]
    updates = [record for record in records if record.visit]
    saved = simulation.checker.saved
    assert updates and simulation.loop.run_until(lambda: all(x.hash in saved for x in updates), 20)
    assert simulation.checker.chosen[-1].epoch == records[0].epoch


def test_events_at_a_site_of_the_log_share_polls():
    simulation, poll_counts = create_fast_simulation(), Counter()
    for site in simulation.list_acceptors():
        listeners = simulation.hosts[site].engine.reservations.poll_listeners
        listeners.append(partial(poll_counts.update, [site]))
    first_slot = len(simulation.checker.chosen)
    simulation.loop.run_for(2)
    assert len(simulation.checker.chosen) - first_slot > 100
    # Ticks and the site's own turns poll too.
    assert max(poll_counts.values()) < 1.5 * 2 / MIN_LOG_POLL_INTERVAL_S


def test_slow_walk_sends_no_tail():
    simulation = create_simulation(12, 3)
    traffic = Traffic(simulation)
    simulation.wait_for_saves(12)
    assert traffic.list_messages(Propose) and not traffic.list_messages(TokenTail)


@pytest.mark.parametrize(
    ("changes", "is_expanded"),
    [
        ({}, True),
        ({"walk_time_ms": 1000 - MAX_ANCHOR_AGE_MS, "slot": 2}, True),
        ({"walk_time_ms": 999 - MAX_ANCHOR_AGE_MS, "slot": 2}, False),
        ({"slot": 9}, False),
        ({"term": 0}, False),
        ({"election_id": 1}, False),
        ({"generation": 1}, False),
        ({"configuration": Ballot(1, 1, 1)}, False),
    ],
)
def test_tail_extends_only_a_recent_anchor_of_its_term_and_election(changes, is_expanded):
    chain = create_started_chain(3)
    anchor = chain.tail.replace_fields(slot=5, walk_time_ms=0)
    tail = Entry(anchor.replace_fields(slot=9, walk_time_ms=1000, typical_interval_ms=10), b"")
    proposal = Proposal(anchor.ballot, Chain(chain.certificate, (Entry(anchor, b""), tail)))
    committed = Chain(chain.certificate, (Entry(anchor.replace_fields(**changes), b""),))
    expected = replace(proposal, chain=committed.append_entry(tail)) if is_expanded else None
    assert expand_token_tail(create_token_tail(proposal), committed) == expected


def test_token_takes_a_short_detour_around_a_site_of_the_log():
    simulation = create_simulation(12, 3, link_offsets=(1, 2))
    network = simulation.hosts[0].engine.context.network
    relay, _ = network.get_path(3, 0)
    assert network.avoid_busy_relays(3, {relay}) == (3 - relay, 3)
    traffic = Traffic(simulation)
    network.send(3, RelayProbe(b""))
    assert [neighbor for _, neighbor, _ in traffic.frames] == [3 - relay]
    assert len(network.avoid_busy_relays(3, set(simulation.sites))) == 2


def test_holders_of_a_fast_walk_avoid_the_sites_of_the_log():
    simulation, avoided_sites = create_fast_simulation(), set()

    def avoid_relays(function, destination, sites):
        avoided_sites.update(sites)
        return function(destination, sites)

    for host in simulation.hosts.values():
        network = host.engine.context.network
        network.avoid_busy_relays = partial(avoid_relays, network.avoid_busy_relays)
    simulation.loop.run_for(0.2)
    assert avoided_sites == set(list_keepers(simulation))


def test_idle_sites_do_not_copy_ledger_rows_at_the_moment_of_a_witness_round(monkeypatch):
    monkeypatch.setattr(timeouts, "ROUND_INTERVAL_PER_MEMBER_S", timeouts.MAX_ROUND_INTERVAL_S)
    monkeypatch.setattr(sync, "MIN_STAGGERED_MEMBER_COUNT", 20)
    simulation, delays_s = ScriptedSimulation(20, link_offsets=(1, 3), walk=WalkSettings()), []
    idle_sites = simulation.list_others(simulation.list_acceptors())

    def observe_frame(site, neighbor, message):
        if site in idle_sites and isinstance(message, LedgerRequest):
            engine = simulation.hosts[site].engine
            delays_s.append(engine.context.get_time() - engine._polled_at)

    for site in idle_sites:
        simulation.hosts[site].trainer.is_ready = lambda: False
    simulation.loop.run_for(4)
    Traffic(simulation).is_lost = observe_frame
    simulation.loop.run_for(8)
    assert len(delays_s) > 10 and median(delays_s) > 0.15
