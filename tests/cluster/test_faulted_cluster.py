"""Real node processes under faults and reader load."""

import asyncio
import json
import time

import pytest

from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.config.loading import load_node_config
from parallax_walk.protocol.records import Kind
from parallax_walk.testbed.bench import run_bench
from parallax_walk.testbed.checks.checker import find_violations
from parallax_walk.testbed.checks.history import FiredFault, create_history
from parallax_walk.testbed.checks.ledger import merge_ledgers
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.faults.snapshots import create_snapshot
from parallax_walk.testbed.scenario import Fault, Readers, create_scenario
from parallax_walk.training.replay import replay_record


async def wait_for_updates(cluster, update_count):
    step = max((e["step"] for e in cluster.events if e["event"] == "saved"), default=0)
    await cluster.wait_for_event("saved", lambda event: event["step"] >= step + update_count)


async def restart_nodes(cluster, site_ids):
    """Start the nodes, and wait until each has trained again."""
    index = len(cluster.events)
    await asyncio.gather(*map(cluster.start_node, site_ids))
    await wait_for_authors(cluster, site_ids, index)


async def wait_for_authors(cluster, site_ids, start_index):
    def has_all_authors():
        events = cluster.events[start_index:]
        return set(site_ids) <= {event["author"] for event in events if event["event"] == "saved"}

    await cluster.wait_until(has_all_authors, f"updates by {site_ids}")


async def inject_each_fault(cluster):
    """Require progress during each fault, and updates by the affected sites after it."""
    await wait_for_updates(cluster, 3)
    for site_id in cluster.site_ids:
        create_snapshot(cluster.get_state_directory(site_id), cluster.directory / "old" / site_id)

    restored, wiped = cluster.resolve_targets(["@holder", "@previous"])
    await asyncio.gather(cluster.kill_node(restored), cluster.kill_node(wiped))
    await wait_for_updates(cluster, 20)
    cluster.restore_state(restored, cluster.directory / "old" / restored)
    cluster.wipe_state(wiped)
    await restart_nodes(cluster, [restored, wiped])

    def set_paused(site_id, is_paused):
        (cluster.pause_node if is_paused else cluster.resume_node)(site_id)

    def set_isolated(site_id, is_isolated):
        links = cluster.get_partition_links([site_id], one_way=True)
        (cluster.cut_links if is_isolated else cluster.heal_links)(links)

    for set_fault in (set_paused, set_isolated, cluster.set_disk_full):
        site_id = cluster.log.holder
        set_fault(site_id, True)
        await wait_for_updates(cluster, 20)
        set_fault(site_id, False)
        await wait_for_authors(cluster, [site_id], len(cluster.events))

    await asyncio.gather(*map(cluster.kill_node, cluster.site_ids))
    await restart_nodes(cluster, cluster.site_ids)


@pytest.mark.parametrize("lookahead_depth", [0, 3])
def test_ledger_of_a_faulted_cluster_replays_bit_for_bit(tmp_path, lookahead_depth):
    scenario = create_scenario(site_count=10, train_ms=100.0)
    options = ClusterOptions(proxy_all_links=True, lookahead_depth=lookahead_depth)
    cluster = LocalCluster(scenario, tmp_path, options)

    async def run_cluster():
        async with cluster:
            await inject_each_fault(cluster)

    asyncio.run(run_cluster())
    manifest, start_time = cluster.manifest, cluster.log.start_time
    ledger = merge_ledgers(map(cluster.get_state_directory, cluster.site_ids))
    # Every site was faulted at some time; `wait_for_authors` has checked their visits.
    faults = [FiredFault(0, "kill", cluster.site_ids, time.time() - start_time)]
    history = create_history(cluster.events, start_time, [], faults)
    assert find_violations(scenario, manifest, history, ledger) == []
    assert ledger.rows[-1].record.epoch >= 1
    visits = [row.record.visit for row in ledger.rows if row.record.visit]
    assert any(visit.ancestor for visit in visits) == (lookahead_depth > 0)

    weights = create_initial_weights(manifest.model, manifest.training)
    earlier_weights = {}
    for record in (row.record for row in ledger.rows):
        if record.kind == Kind.UPDATE:
            config = load_node_config(cluster.get_config_path(cluster.site_ids[record.author]))
            earlier_weights[weights.weights_hash] = weights
            inputs = (manifest.model, manifest.training, config.notes)
            weights = replay_record(record, weights, earlier_weights, *inputs)
        elif record.kind == Kind.MEMBERSHIP and record.weights_hash != weights.weights_hash:
            earlier_weights[weights.weights_hash] = weights
            weights = weights.name_cryptographically()
        assert weights.weights_hash == record.weights_hash, f"slot {record.slot}"
    assert weights.weights_hash != manifest.genesis.weights_hash


def test_bench_fires_every_fault_kind_and_writes_its_files(tmp_path):
    faults = (
        Fault(3, "link_down", ("s000", "s001"), None),
        Fault(3.5, "kill", ("@holder",), 1),
        Fault(4, "disk_full", ("@receiver",), 1),
        Fault(5, "pause", ("@holder",), 1),
        Fault(6, "wipe", ("@previous",), 0.5),
        Fault(7, "restore", ("s002",), 0.5, snapshot_at_s=1),
        Fault(8, "partition", ("@holder_region",), 1),
    )
    scenario = create_scenario(10, 5, duration_s=12.0, faults=faults, readers=Readers(4, 8))
    report = asyncio.run(run_bench(scenario, tmp_path))

    assert report["violations"] == []
    assert json.loads((tmp_path / "report.json").read_text()) == report
    history, ledger = (
        [json.loads(line) for line in (tmp_path / name).read_text().splitlines()]
        for name in ("history.jsonl", "ledger.jsonl")
    )
    assert [e["kind"] for e in history if e["event"] == "fault"] == [f.kind for f in faults]
    assert len(report["stalls_s"]) == len(faults)
    assert any(entry["event"] == "read" and entry["step"] is not None for entry in history)
    assert [row["slot"] for row in ledger] == list(range(1, len(ledger) + 1))
    saved_hashes = {entry["weights_hash"] for entry in history if entry["event"] == "saved"}
    assert saved_hashes <= {row["weights_hash"] for row in ledger}
    assert not list(tmp_path.glob("cluster-*"))
