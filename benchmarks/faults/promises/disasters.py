"""Losses of any size. Each has an episode to itself, and leaves some sites stopped.

They stay clear of the restores that docs/protocol.md lists as unrecognizable.
"""

import asyncio
import time
from collections.abc import Collection, Mapping
from contextlib import suppress
from functools import partial
from random import Random

from benchmarks.faults.promises.backups import (
    LOSS_METHODS,
    create_backup,
    discard_state,
    reboot_site,
    restore_archive,
)
from benchmarks.faults.promises.cluster import CheckedCluster
from benchmarks.faults.promises.history import MAX_LOST_ACCEPTOR_COUNT, QUORUM_SIZE, Fault
from benchmarks.faults.promises.stalls import resume_by_status
from parallax_walk.testbed.cluster.processes import ClusterError

MAX_FAILOVER_S = 10.0
PARTITION_DETECTION_S = 10.0


def list_acceptors_first(cluster: CheckedCluster, random: Random) -> list[str]:
    sites = random.sample(cluster.members, len(cluster.members))
    return sorted(sites, key=lambda site: site not in cluster.acceptors)


def get_minority_size(cluster: CheckedCluster) -> int:
    return (len(cluster.members) - 1) // 2


async def back_up_all(cluster: CheckedCluster, random: Random) -> None:
    """Take new backups in half of the episodes, so that the old committee can be the current."""
    if random.random() < 0.5:
        for site_id in cluster.members:
            await create_backup(cluster, site_id)


async def run_blackout(
    cluster: CheckedCluster,
    random: Random,
    fault: Fault,
    methods: Mapping[str, str],
    absent_sites: Collection[str],
) -> None:
    """Cut all power, apply each site's loss method, and start all but `absent_sites`."""
    fault.sites = list(cluster.members)
    fault.detail += f"acceptors {cluster.acceptors}; {methods}; absent {sorted(absent_sites)}"
    cluster.may_need_recovery = bool(methods)
    await asyncio.gather(*map(cluster.kill_node, cluster.members))
    for site_id in cluster.members:
        reboot_site(cluster, site_id)
        if site_id in methods:
            await asyncio.to_thread(discard_state, cluster, site_id, methods[site_id])
    sites = [site for site in list_acceptors_first(cluster, random) if site not in absent_sites]
    interval_s = random.choice((0, 0.4))
    for site_id in sorted(sites, key=lambda site: site not in methods):
        await cluster.ensure_running(site_id)
        await asyncio.sleep(interval_s)
    if random.random() < 0.5:
        await interrupt_replacement(cluster, random)
    await resume_by_status(cluster, random)


async def interrupt_replacement(cluster: CheckedCluster, random: Random) -> None:
    """Reboot some sites again, just after a replacement starts or after six seconds."""
    with suppress(ClusterError):
        await cluster.wait_for_event(
            "replacement_started", timeout_s=6, start_index=len(cluster.events)
        )
    await asyncio.sleep(random.uniform(0, 0.15))
    running = list(filter(cluster.is_node_running, cluster.members))
    sites = random.sample(running, random.randint(1, len(running)))
    await asyncio.gather(
        *(cluster.restart_site(site, 0, partial(reboot_site, cluster, site)) for site in sites)
    )


async def restore_beside_stale_sites(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    """A minority stops, the rest trains on and loses power, and only restored sites join it."""
    await back_up_all(cluster, random)
    start = random.randrange(len(cluster.members))
    stale_count = min(get_minority_size(cluster), len(cluster.members) - QUORUM_SIZE)
    stale = (cluster.members * 2)[start : start + stale_count]
    current = [site for site in list_acceptors_first(cluster, random) if site not in stale]
    for site_id in stale:
        await cluster.kill_node(site_id)
        await asyncio.sleep(0.3)
    await asyncio.sleep(random.uniform(4, 8))
    method = random.choice(("file_copy", "disk_image"))
    methods = dict.fromkeys(current[:MAX_LOST_ACCEPTOR_COUNT], method)
    await run_blackout(cluster, random, fault, methods, current[MAX_LOST_ACCEPTOR_COUNT:])


async def restore_acceptors(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    """After a blackout, up to seven acceptors are restored, and the holder's region stays off."""
    await back_up_all(cluster, random)
    await asyncio.sleep(random.uniform(1, 4))
    region = cluster.resolve_targets(["@holder_region"])
    sites = [site for site in list_acceptors_first(cluster, random) if site not in region]
    count = min(random.randint(5, 7), get_minority_size(cluster) - len(region))
    methods = dict.fromkeys(sites[:count], random.choice(("file_copy", "disk_image")))
    await run_blackout(cluster, random, fault, methods, region)


async def restore_most_sites(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    """After a blackout, all but three sites are restored from files. The three may stay off."""
    await back_up_all(cluster, random)
    await asyncio.sleep(random.uniform(1, 4))
    intact = random.sample(cluster.members, min(3, get_minority_size(cluster)))
    methods = {site: "file_copy" for site in cluster.members if site not in intact}
    await run_blackout(cluster, random, fault, methods, random.choice((intact, intact, ())))


async def restore_all_sites(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    """All sites, or all but one, are restored from file backups, recovered and restored again.

    Backup 0 of each site is from before its first start, and the others are of a running node.
    """
    fault.sites, cluster.may_need_recovery = list(cluster.members), True
    for site_id in cluster.members:
        await cluster.create_archive(site_id, random.choice((0, 0.01, 0.05)))
    for _ in range(2):
        await asyncio.sleep(random.uniform(1, 4))
        await asyncio.gather(*map(cluster.kill_node, cluster.members))
        indexes = random.choice(((-1,), (-1,), (0,), (0, -1, -2)))
        has_budget, has_new_manifest = random.random() < 0.5, random.random() < 0.5
        for site_id in random.sample(cluster.members, len(cluster.members) - random.randrange(2)):
            archive = cluster.archives[site_id][random.choice(indexes)]
            fault.detail += f"{site_id} from backup {archive.name}; "
            reboot_site(cluster, site_id)
            await asyncio.to_thread(restore_archive, cluster, site_id, archive, has_budget)
            if has_new_manifest:
                cluster.install_files(site_id, "manifest.json")
        cluster.install_files(random.choice(cluster.members), "manifest.json")
        await asyncio.gather(*map(cluster.ensure_running, cluster.members))
        await resume_by_status(cluster, random)


async def restart_some_sites(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    """After a blackout with no restore, a random set of sites returns."""
    absent = random.sample(cluster.members, random.randrange(1, len(cluster.members)))
    await run_blackout(cluster, random, fault, {}, absent)


async def restore_online(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    """A minority, acceptors first, loses its state at once while the others keep running."""
    fault.sites = list(cluster.members)
    sites = list_acceptors_first(cluster, random)[: get_minority_size(cluster)]
    methods = {site: random.choice(LOSS_METHODS) for site in sites}
    fault.detail = f"acceptors {cluster.acceptors}; {methods}"
    cluster.may_need_recovery = len(cluster.acceptors) - len(sites) < QUORUM_SIZE
    await asyncio.gather(*map(cluster.kill_node, sites))
    for site_id, method in methods.items():
        await asyncio.to_thread(discard_state, cluster, site_id, method)
    await asyncio.gather(*map(cluster.ensure_running, sites))
    await resume_by_status(cluster, random)


async def lose_acceptors(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    """Three acceptors or two regions stop. Saves and quorum reads must resume in 10 s."""
    regions = random.sample(sorted({site.region for site in cluster.scenario.sites}), 2)
    region_sites = cluster.resolve_targets([f"@region:{region}" for region in regions])
    sites = random.choice((random.sample(cluster.acceptors, 3), region_sites))
    sites = [site for site in sites if site in cluster.members][: get_minority_size(cluster)]
    fault.sites, fault.detail = list(cluster.members), f"acceptors {cluster.acceptors}; {sites}"
    # A paused process closes no connection, as with a lost machine.
    for site_id in sites:
        cluster.pause_node(site_id)
    started_at, saved_count = time.monotonic(), cluster.saved_count

    async def has_resumed() -> bool:
        if cluster.saved_count < saved_count + 3:
            return False
        # Another survivor may have lost all of its neighbors, and rightly refuse.
        body = {"prompt": "a", "max_tokens": 1}
        return bool(await cluster.fetch_json(cluster.log.holder, "/v1/completions", body))

    await cluster.retry_until(has_resumed, f"saves and reads without {sites}")
    duration_s = time.monotonic() - started_at
    await asyncio.gather(*map(cluster.kill_node, sites))
    cluster.history.failover_durations_s.append(duration_s)
    cluster.history.check_condition(
        duration_s <= MAX_FAILOVER_S, "failover", f"{duration_s:.1f} s after {fault.detail}"
    )


async def recover_beside_acceptors(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    """A running minority with a quorum of acceptors is cut off during a `parallax recover`."""
    # The links of an added site have no proxy, so they cannot be cut.
    if cluster.added_neighbors or get_minority_size(cluster) < QUORUM_SIZE:
        fault.kind = "none"
        return
    island = list_acceptors_first(cluster, random)[: get_minority_size(cluster)]
    fault.sites, fault.detail = list(cluster.members), f"acceptors {cluster.acceptors}; {island}"
    links = cluster.get_partition_links(set(island), one_way=False)
    cluster.cut_links(links)
    await asyncio.sleep(PARTITION_DETECTION_S)
    status = max((await cluster.fetch_statuses()).values(), key=lambda s: s["reachable_count"])
    is_connected = status["reachable_count"] == len(cluster.members) - len(island)
    if is_connected and len(set(status["acceptors"]) - set(island)) < QUORUM_SIZE:
        await cluster.record_recovery(status["site_id"], island)
        await asyncio.sleep(random.uniform(2, 5))
    cluster.heal_links(links)


DISASTERS = {
    "restore_beside_stale_sites": restore_beside_stale_sites,
    "restore_acceptors": restore_acceptors,
    "restore_most_sites": restore_most_sites,
    "restore_all_sites": restore_all_sites,
    "restart_some_sites": restart_some_sites,
    "restore_online": restore_online,
    "lose_acceptors": lose_acceptors,
    "recover_beside_acceptors": recover_beside_acceptors,
}
