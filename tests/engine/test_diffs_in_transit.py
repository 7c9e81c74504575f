"""A holder appends a diff that has left its uplink, unless that could delay the commits."""

from functools import partial
from itertools import combinations, pairwise

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.log import staging
from parallax_walk.engine.log.messages import DiffReceipt, RelayReceipt, StagedChunk
from parallax_walk.engine.messages import DiffChunk, Propose, WeightsChunk
from parallax_walk.engine.visits import committee
from parallax_walk.protocol.messages import Votes
from parallax_walk.protocol.saves import get_diff_hash
from parallax_walk.testbed.scenario import Scenario, ScenarioLink, ScenarioSite
from tests.engine.test_diff_log import (
    Traffic,
    create_simulation,
    list_keepers,
    use_rules_of_large_consortia,  # noqa: F401
)
from tests.engine.test_failing_candidate import drop_sent_weights
from tests.simulator.scripted import ScriptedSimulation

SITE_COUNT, DEPTH = 12, 3
# On a faster simulated link these small diffs are not queued, and a probe overtakes them.
LINK_MBIT_S = 5


def delay_messages(simulation, message_type, delay_s, on_delivery=lambda message: None):
    for host in simulation.hosts.values():
        network = host.engine.context.network

        def dispatch_message(origin, message, host=host, dispatch=network._dispatch):
            def deliver_message():
                on_delivery(message)
                dispatch(origin, message)

            if isinstance(message, message_type):
                host.clock.call_later(delay_s, deliver_message)
            else:
                dispatch(origin, message)

        network._dispatch = dispatch_message


def delay_receipts(simulation, delay_s):
    """Return the set to which the hash of each diff is added when a receipt for it arrives."""
    received_hashes = set()
    delay_messages(simulation, DiffReceipt, delay_s, lambda x: received_hashes.add(x.diff_hash))
    # The diffs that are staged already may have had their receipts.
    simulation.wait_for_saves(2 * DEPTH + 2)
    return received_hashes


def get_newest_step(simulation):
    return max(host.engine.replica.latest.chain.tail.step for host in simulation.hosts.values())


def collect_unconfirmed_records(simulation, received_hashes, duration_s, is_selected=None):
    """Return the updates that were proposed before any receipt for their diffs had arrived.

    `is_selected` gets each one's parent and that parent's lead over the certificate, in ms.
    """
    records, seen_steps = [], set(range(get_newest_step(simulation) + 1))

    def observe_message(site, neighbor, message):
        if isinstance(message, Propose) and message.proposal.chain.tail.step not in seen_steps:
            chain = message.proposal.chain
            seen_steps.add(chain.tail.step)
            parent = chain.entries[-2].record
            if is_selected and not is_selected(
                parent, parent.walk_time_ms - chain.anchor.walk_time_ms
            ):
                return False
            if get_diff_hash(chain.tail) not in received_hashes:
                records.append(chain.tail)
        return False

    Traffic(simulation).is_lost = observe_message
    simulation.loop.run_for(duration_s)
    return list(records)


def test_token_does_not_wait_for_the_receipts_of_distant_acceptors():
    simulation = create_simulation(SITE_COUNT, DEPTH, link_mbit_s=LINK_MBIT_S)
    received_hashes = delay_receipts(simulation, 0.3)
    records = collect_unconfirmed_records(simulation, received_hashes, 6)
    simulation.wait_for_saves(2 * SITE_COUNT)
    assert len(records) >= 6
    assert all(record.hash in simulation.checker.saved for record in records)


def test_holder_waits_for_the_receipts_beside_neighbors_that_do_not_answer_probes():
    simulation = create_simulation(SITE_COUNT, DEPTH, link_mbit_s=LINK_MBIT_S)
    received_hashes = delay_receipts(simulation, 0.3)
    Traffic(simulation).is_lost = lambda site, neighbor, message: isinstance(message, RelayReceipt)
    simulation.wait_for_saves(2 * DEPTH)
    step = simulation.checker.chosen[-1].step
    assert not collect_unconfirmed_records(simulation, received_hashes, 6)
    assert simulation.checker.chosen[-1].step >= step + 2 * SITE_COUNT


def test_holder_waits_for_the_receipts_after_a_diff_whose_quorum_was_late():
    simulation = create_simulation(SITE_COUNT, DEPTH, link_mbit_s=LINK_MBIT_S)
    received_hashes = delay_receipts(simulation, staging.MAX_TRANSIT_S)
    simulation.wait_for_saves(3 * SITE_COUNT)
    step = simulation.checker.chosen[-1].step
    assert not collect_unconfirmed_records(simulation, received_hashes, 8)
    assert simulation.checker.chosen[-1].step >= step + SITE_COUNT


def test_holder_waits_for_the_receipts_while_commits_lag():
    simulation = create_simulation(SITE_COUNT, DEPTH, link_mbit_s=LINK_MBIT_S)
    received_hashes = delay_receipts(simulation, 0.3)
    delay_messages(simulation, Votes, 1.8)
    simulation.loop.run_for(3)
    step, late_parents = get_newest_step(simulation), []

    def is_commit_late(parent, lag_ms):
        # Without any delay, the certificate is up to two records behind.
        if is_late := lag_ms > 1000 + 2 * parent.typical_interval_ms:
            late_parents.append(parent)
        return is_late

    records = collect_unconfirmed_records(simulation, received_hashes, 6, is_commit_late)
    assert not records and get_newest_step(simulation) > step + SITE_COUNT
    assert len(late_parents) > SITE_COUNT


@pytest.mark.parametrize("is_acceptor", [False, True])
def test_site_whose_uplink_has_just_become_slow_appends_no_diff_that_is_still_on_it(is_acceptor):
    simulation = create_simulation(SITE_COUNT, DEPTH, link_mbit_s=LINK_MBIT_S)
    keepers = list_keepers(simulation)
    site = keepers[-2] if is_acceptor else simulation.list_others(keepers)[0]
    traffic = Traffic(simulation)
    simulation.loop.run_until(lambda: traffic.list_messages(StagedChunk, site), 10)
    simulation.loop.run_for(0.8)
    # Control messages bypass the queue, and a diff takes seconds.
    diff_size = simulation.checker.chosen[-1].diff_size
    for endpoint in simulation.links.endpoints[site].values():
        endpoint.bytes_per_s = diff_size / 4
    first_slot = len(simulation.checker.chosen)
    simulation.loop.run_for(4)
    chains = (message.proposal.chain for message in traffic.list_messages(Propose, site))
    records = [x.tail for x in chains if x.tail.author == site and x.tail.slot >= first_slot]
    assert records and not any(record.visit for record in records)


def test_learner_is_admitted_although_no_holder_needs_its_receipt(monkeypatch):
    simulation = create_simulation(SITE_COUNT, 1, link_mbit_s=LINK_MBIT_S)
    simulation.get_visit_s = lambda site: 0.4
    delay_receipts(simulation, 0.3)
    simulation.wait_for_saves(2 * SITE_COUNT)
    monkeypatch.setattr(committee, "TERM_DEADLINE_COUNT", 0)
    term = simulation.checker.chosen[-1].term
    assert simulation.loop.run_until(lambda: simulation.checker.chosen[-1].term > term + 1, 30)


def test_holder_waits_for_the_receipts_while_the_network_depends_on_a_backup_link():
    simulation = create_simulation(SITE_COUNT, DEPTH, link_mbit_s=LINK_MBIT_S)
    for host in simulation.hosts.values():
        host.engine.context.network._estimate_queue_delay_s = lambda: 1.0
    received_hashes, step = delay_receipts(simulation, 0.3), get_newest_step(simulation)
    assert not collect_unconfirmed_records(simulation, received_hashes, 3)
    assert get_newest_step(simulation) > step + SITE_COUNT


def test_diffs_that_are_queued_on_a_backup_link_are_not_fetched_again(monkeypatch):
    """Every site follows the log, and a diff takes over half a second on the backup link."""
    monkeypatch.undo()
    sites = tuple(ScenarioSite(f"s{i}", f"r{i % 4}", note_count=1000) for i in range(SITE_COUNT))
    rates = {(a, b): 100 for a, b in combinations(range(SITE_COUNT), 2) if a // 6 == b // 6}
    links = tuple(
        ScenarioLink(sites[a].id, sites[b].id, mbit_s=rate, rtt_ms=2)
        for (a, b), rate in (rates | {(0, 6): 100, (5, 11): 0.05}).items()
    )
    scenario = Scenario(duration_s=1.0, adapter_mb=1.0, train_ms=1000.0, sites=sites, links=links)
    options = {"scenario": scenario, "parameter_count": 20_000, "walk": WalkSettings()}
    simulation = ScriptedSimulation(SITE_COUNT, lookahead_depth=6, **options)
    endpoint = simulation.links.endpoints[0][6]
    simulation.links.set_cut([endpoint, endpoint.peer], True)
    simulation.loop.run_for(4)
    traffic = Traffic(simulation)
    simulation.wait_for_saves(50, timeout_s=300)
    chunks = [x for *link, x in traffic.frames if {*link} == {5, 11} and type(x) is StagedChunk]
    staged_hashes = {chunk.diff_hash for chunk in chunks if chunk.needs_receipt}
    copy_count = sum(chunk.diff_hash in staged_hashes for chunk in chunks if chunk.index == 0)
    assert len(staged_hashes) > 10 and copy_count < 2 * len(staged_hashes)


def create_relayed_simulation():
    """Return a simulation, and an author whose neighbors only relay its chunks."""
    simulation = create_simulation(20, DEPTH, link_offsets=(1, 2), link_mbit_s=LINK_MBIT_S)
    keepers = set(list_keepers(simulation))
    endpoints = simulation.links.endpoints
    site = min(simulation.list_others(keepers), key=lambda x: len(keepers & endpoints[x].keys()))
    # The sites that wait for checkpoints pass until the diff has a quorum, or until the election.
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    return simulation, site


def create_undeliverable_simulation():
    simulation, site = create_relayed_simulation()
    drop_sent_weights(simulation, site)
    return simulation


def test_diff_that_is_three_seconds_late_causes_no_regeneration():
    simulation, site = create_relayed_simulation()
    simulation.checker.faults.faulty_sites.add(site)
    for other in simulation.list_others([site]):
        host = simulation.hosts[other]
        network = host.engine.context.network

        def dispatch_message(origin, message, host=host, dispatch=network._dispatch):
            if origin == site and isinstance(message, StagedChunk | DiffChunk | WeightsChunk):
                host.clock.call_later(3.3, partial(dispatch, origin, message))
            else:
                dispatch(origin, message)

        network._dispatch = dispatch_message
    simulation.wait_for_saves(2 * 20, timeout_s=70)
    assert simulation.event_counts["regeneration_started"] == 0


def test_walk_resumes_if_a_diff_that_was_appended_in_transit_reaches_no_acceptor():
    simulation = create_undeliverable_simulation()
    simulation.wait_for_saves(4 * 20, timeout_s=70)
    assert 1 <= simulation.event_counts["regenerated"] <= 2


def test_diff_that_reaches_no_acceptor_stops_saves_for_at_most_five_seconds():
    simulation = create_undeliverable_simulation()
    save_times = [simulation.loop.now]
    simulation.listeners.append(
        lambda now, _, event, __: event == "saved" and save_times.append(now)
    )
    simulation.wait_for_saves(2 * 20, timeout_s=70)
    max_gap_s = max(later - earlier for earlier, later in pairwise(save_times))
    assert max_gap_s <= 5
    # The discarded result is not appended again without its receipts.
    assert simulation.event_counts["regenerated"] == 1
