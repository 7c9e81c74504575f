"""Faults that may overlap. Each function returns once its fault is undone."""

import asyncio
import os
import sqlite3
import time
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from random import Random

from benchmarks.faults.promises import operations
from benchmarks.faults.promises.backups import (
    LOSS_METHODS,
    create_backup,
    discard_state,
    reboot_site,
    record_ledger,
)
from benchmarks.faults.promises.cluster import CheckedCluster
from benchmarks.faults.promises.disasters import DISASTERS
from benchmarks.faults.promises.history import MAX_LOST_ACCEPTOR_COUNT, Fault
from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.storage.layout import decode_stored

DISASTER_PROBABILITY = 0.35
PLANNED_KINDS = {"rolling_restart", "renew_certificates", "roll_back", "add_site", "set_lookahead"}


def choose_sites(cluster: CheckedCluster, random: Random, max_count: int) -> list[str]:
    """Return up to `max_count` members, preferring the token's sites or the acceptors."""
    token_sites = cluster.resolve_targets(["@holder", "@receiver", "@previous"])
    acceptors = random.sample(cluster.acceptors, len(cluster.acceptors))
    preferred = random.choice(
        (token_sites, token_sites[1:], acceptors, token_sites[:1] + acceptors)
    )
    others = random.sample(cluster.members, len(cluster.members))
    sites = [site for site in dict.fromkeys(preferred + others) if site in cluster.members]
    return sites[: random.randint(min(1, max_count), max_count)]


def draw_duration_s(random: Random) -> float:
    """Return a duration below, near or above the failure detectors' timeouts."""
    return random.choice((random.uniform(0, 1), random.uniform(2, 5), random.uniform(5, 10)))


async def kill_sites(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    is_total = fault.kind == "kill_all"
    fault.sites = list(cluster.members) if is_total else choose_sites(cluster, random, 4)
    await asyncio.gather(*(cluster.restart_site(s, draw_duration_s(random)) for s in fault.sites))


async def reboot_sites(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    is_total = fault.kind == "blackout"
    fault.sites = list(cluster.members) if is_total else choose_sites(cluster, random, 5)
    await asyncio.gather(
        *(
            cluster.restart_site(site, draw_duration_s(random), partial(reboot_site, cluster, site))
            for site in fault.sites
        )
    )


async def kill_at_events(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    """Kill the holder and the next three candidates, or four authors as they propose."""
    loop = asyncio.get_running_loop()
    event_name = "proposed" if fault.kind == "kill_authors" else "regeneration_started"
    restarts = []

    def kill_site(site_id: str) -> None:
        if site_id in cluster.members:
            fault.sites.append(site_id)
            restarts.append(loop.create_task(cluster.restart_site(site_id, random.uniform(0, 3))))

    def watch_event(event: dict) -> None:
        if event["event"] == event_name and len(restarts) < 4:
            kill_site(event["site"])

    cluster.log.listeners.insert(0, watch_event)
    if fault.kind == "kill_candidates":
        kill_site(cluster.resolve_targets(["@holder"])[0])
    await asyncio.sleep(6)
    cluster.log.listeners.remove(watch_event)
    await asyncio.gather(*restarts)


async def pause_sites(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    is_total = fault.kind == "pause_all"
    fault.sites = list(cluster.members) if is_total else choose_sites(cluster, random, 4)

    async def pause_site(site_id: str, duration_s: float) -> None:
        cluster.pause_node(site_id)
        await asyncio.sleep(duration_s)
        cluster.resume_node(site_id)

    await asyncio.gather(*(pause_site(site, draw_duration_s(random)) for site in fault.sites))


async def fill_disks(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    is_total = fault.kind == "fill_all_disks"
    fault.sites = list(cluster.members) if is_total else choose_sites(cluster, random, 4)
    for site_id in fault.sites:
        cluster.set_disk_full(site_id, True)
    await asyncio.sleep(2 + draw_duration_s(random))
    for site_id in fault.sites:
        cluster.set_disk_full(site_id, False)


async def partition_sites(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    fault.sites = list(cluster.members)
    side = set(choose_sites(cluster, random, len(cluster.members) // 2))
    if random.random() < 0.5:
        first, count = random.randrange(len(cluster.site_ids)), len(side)
        side = set((cluster.site_ids * 2)[first : first + count])
    for neighbors in cluster.added_neighbors.values():
        side |= set(neighbors) if side.intersection(neighbors) else set()
    fault.detail = " ".join(sorted(side))
    fault.isolated_sites = sorted(min(side, set(cluster.members) - side, key=len))
    links = cluster.get_partition_links(side, one_way=fault.kind == "one_way_partition")
    if fault.kind == "one_way_partition" and random.random() < 0.5:
        links = [(b, a) for a, b in links]
    is_flapping = fault.kind == "flapping_partition"
    for _ in range(4 if is_flapping else 1):
        cluster.cut_links(links)
        await asyncio.sleep(random.uniform(0.5, 4.5) if is_flapping else random.uniform(3, 12))
        cluster.heal_links(links)
        await asyncio.sleep(random.uniform(0.1, 1.5))


async def lose_state(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    """Wipe, restore or damage state directories, within the episode's `loss_budget`."""
    fault.sites = choose_sites(cluster, random, cluster.loss_budget)
    cluster.loss_budget -= len(fault.sites)

    def edit_state(site_id: str) -> None:
        directory = cluster.get_state_directory(site_id)
        if site_id in cluster.damaged_databases:
            return
        if fault.kind in LOSS_METHODS:
            discard_state(cluster, site_id, fault.kind)
            return
        record_ledger(cluster, site_id)
        if fault.kind == "corrupt_weights":
            for path in sorted((directory / "weights").iterdir()):
                if random.random() < 0.7:
                    damage_file(path, random)
        elif identity := read_identity(directory):
            cluster.damaged_databases[site_id] = identity
            names = [name for name in ("state.db", "state.db-wal") if (directory / name).exists()]
            name = random.choice(names)
            fault.detail += f"{damage_file(directory / name, random)} {name} of {site_id}; "

    await asyncio.gather(
        *(
            cluster.restart_site(site_id, draw_duration_s(random), partial(edit_state, site_id))
            for site_id in fault.sites
        )
    )


def read_identity(directory: Path) -> tuple[int, int] | None:
    """Return the store id and the slot of the stored certificate, if there is one."""
    with (
        suppress(sqlite3.OperationalError),
        closing(sqlite3.connect(f"file:{directory}/state.db?mode=ro", uri=True)) as database,
    ):
        query = "SELECT store_id, value FROM identity, state WHERE key = 'acceptor'"
        for store_id, value in database.execute(query):
            return store_id, decode_stored(value, AcceptorState).chain.anchor.slot
    return None


def damage_file(path: Path, random: Random) -> str:
    """Replace `path` by a damaged copy. Return the method."""
    data = bytearray(path.read_bytes())
    method = random.choice(("flip_bits", "overwrite_blocks", "truncate"))
    if method == "truncate":
        del data[random.randint(0, len(data)) :]
    for offset in random.choices(range(len(data)), k=5) if data else ():
        if method == "flip_bits":
            data[offset] ^= 1 << random.randrange(8)
        elif method == "overwrite_blocks":
            start = offset - offset % 4096
            data[start : start + 4096] = random.randbytes(min(4096, len(data) - start))
    path.unlink()
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(data)
    return method


FAULTS: dict[str, Callable] = {
    "kill": kill_sites,
    "kill_all": kill_sites,
    "kill_candidates": kill_at_events,
    "kill_authors": kill_at_events,
    "reboot": reboot_sites,
    "blackout": reboot_sites,
    "pause": pause_sites,
    "pause_all": pause_sites,
    "fill_disks": fill_disks,
    "fill_all_disks": fill_disks,
    "partition": partition_sites,
    "one_way_partition": partition_sites,
    "flapping_partition": partition_sites,
    "wipe": lose_state,
    "file_copy": lose_state,
    "disk_image": lose_state,
    "corrupt_weights": lose_state,
    "corrupt_database": lose_state,
    "add_site": operations.add_site,
    "remove_site": operations.remove_site,
    "renew_certificates": operations.renew_certificates,
    "replace_key": operations.replace_key,
    "roll_back": operations.roll_back,
    "rolling_restart": operations.restart_in_turn,
    "damage_training": operations.damage_training,
    "weaken_privacy": operations.weaken_privacy,
    "set_lookahead": operations.set_lookahead,
}


async def run_episode(cluster: CheckedCluster, random: Random, kinds: list[str]) -> None:
    history, first_index = cluster.history, len(cluster.events)
    for site_id in cluster.members:
        if random.random() < 0.3 or site_id not in cluster.backed_up_sites:
            await create_backup(cluster, site_id)
            await cluster.create_archive(site_id)
    cluster.loss_budget = MAX_LOST_ACCEPTOR_COUNT
    disasters = [kind for kind in kinds if kind in DISASTERS]
    kinds = [kind for kind in kinds if kind in FAULTS]
    chosen = random.sample(kinds, min(len(kinds), random.choice((1, 2, 2, 3, 3, 3))))
    if disasters and (not kinds or random.random() < DISASTER_PROBABILITY):
        chosen = [random.choice(disasters)]
    cluster.may_need_recovery = False
    faults = [Fault(kind, time.time()) for kind in chosen]
    history.faults += faults

    async def run_fault(fault: Fault, fault_random: Random) -> None:
        await asyncio.sleep(fault_random.uniform(0, 3))
        fault.started_at = time.time()
        await (FAULTS | DISASTERS)[fault.kind](cluster, fault_random, fault)
        fault.ended_at = time.time()

    tasks = [asyncio.create_task(run_fault(fault, Random(random.random()))) for fault in faults]
    try:
        await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
    if {"fill_disks", "fill_all_disks"}.intersection(chosen):
        # A node that starts on a full disk exits, and its service manager starts it again.
        await asyncio.sleep(1)
    await asyncio.gather(*map(cluster.ensure_running, cluster.members))
    await cluster.wait_for_recovery()
    ended_at = time.time()
    for fault in faults:
        fault.episode_ended_at = ended_at
    if set(chosen) <= PLANNED_KINDS:
        history.check_condition(
            all(event["event"] != "regenerated" for event in cluster.events[first_index:]),
            "planned change",
            f"{chosen} at {faults[0].started_at} caused a regeneration",
        )
