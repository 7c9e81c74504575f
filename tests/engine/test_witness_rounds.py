"""What witness rounds cost, and what waits for them."""

from collections import Counter

from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.engine.consensus.coordinator import get_round_interval_s
from parallax_walk.engine.consensus.member_calls import MAX_UNANSWERED_COUNT
from parallax_walk.engine.messages import TreeReply, TreeRequest
from parallax_walk.protocol.leases import LEASE_DURATION_S
from parallax_walk.testbed.scenario import create_scenario
from tests.simulator.scripted import ScriptedSimulation


def collect_requests(simulation, site):
    requests, network = [], simulation.hosts[site].engine.context.network
    network.subscribe(TreeRequest, lambda origin, message: requests.append(message))
    return requests


def test_number_of_rounds_does_not_follow_the_number_of_updates():
    simulation = ScriptedSimulation(16, lookahead_depth=8, walk=WalkSettings())
    site = simulation.sites[-1]
    simulation.wait_for_saves(50)
    requests, saved_count = collect_requests(simulation, site), len(simulation.checker.saved)
    simulation.loop.run_for(10)
    assert 0 < len(requests) <= 1 + 10 / get_round_interval_s(simulation.hosts[site].engine.context)
    assert len(simulation.checker.saved) - saved_count > 3 * len(requests)


def test_paused_walk_writes_nothing_and_still_confirms_reads():
    simulation = ScriptedSimulation(8, walk=WalkSettings())
    manifest = simulation.manifest
    simulation.sign_manifest(replace(manifest, serial=2, walk=replace(manifest.walk, paused=True)))
    simulation.install_newest_manifest()
    simulation.loop.run_for(40)
    write_counts = Counter()
    for machine in simulation.machines:
        machine.disk.observe_batch = lambda values, rows: (
            write_counts.update([*values, "all"]) or rows
        )
    simulation.loop.run_for(3 * LEASE_DURATION_S)
    reads = []
    simulation.send_read(7, None, lambda: reads.append(7))
    assert simulation.loop.run_until(lambda: reads, 0.2)
    assert not write_counts


def test_token_stops_and_nothing_is_saved_or_served_while_no_round_completes():
    simulation = ScriptedSimulation(8)
    simulation.wait_for_saves(30)
    for host in simulation.hosts.values():
        host.engine.context.network._handlers[TreeReply].clear()
    simulation.loop.run_for(1)
    saved_count, status = len(simulation.checker.saved), simulation.get_status(0)
    simulation.loop.run_for(20)
    engine = simulation.hosts[0].engine
    anchor = engine.replica.anchor
    assert anchor.slot > status.slot
    simulation.loop.run_for(5)
    assert engine.replica.anchor.step == anchor.step
    assert (len(simulation.checker.saved), simulation.get_status(0).slot) == (
        saved_count,
        status.slot,
    )
    assert engine.publisher.list_published()[-1].step == status.published_step


def test_member_that_does_not_answer_delays_no_save_and_gets_few_requests():
    simulation = ScriptedSimulation(9, walk=WalkSettings())
    site = simulation.list_others(simulation.list_acceptors())[-1]
    simulation.hosts[site].trainer.is_ready = lambda: False
    simulation.hosts[site].engine.context.network._handlers[TreeRequest].clear()
    requests = collect_requests(simulation, site)
    simulation.wait_for_saves(10, timeout_s=8)
    assert 0 < len(requests) <= MAX_UNANSWERED_COUNT


def test_site_rejoins_although_the_committee_changes_several_times_in_each_round():
    simulation = ScriptedSimulation(
        30,
        scenario=create_scenario(30, train_ms=20),
        walk=WalkSettings(placement="route"),
        privacy=PrivacySettings(enabled=False),
    )
    site = simulation.list_others(simulation.list_acceptors())[0]
    simulation.cut_power([site])
    simulation.start_site(site)
    assert simulation.loop.run_until(lambda: simulation.hosts[site].engine.replica.has_rejoined, 8)
