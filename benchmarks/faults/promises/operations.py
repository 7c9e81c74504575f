"""Planned changes, made with the commands of docs/operator-guide.md."""

import asyncio
import re
import time
from functools import partial
from random import Random

from msgspec.structs import replace

from benchmarks.faults.promises.backups import discard_state
from benchmarks.faults.promises.cluster import CheckedCluster, LivenessError
from benchmarks.faults.promises.history import Fault
from parallax_walk.config.loading import load_node_config, write_node_config
from parallax_walk.protocol.steps import STEPS_PER_SECOND
from parallax_walk.testbed.cluster.network import format_address

MAX_ADDED_COUNT = MAX_REMOVED_COUNT = 2
DAMAGING_RATE_FACTORS = (100, 1000, 10_000)
# A high rate does not harm a model that has learned less.
MIN_LEARNED_UPDATE_COUNT = 60
# Only severe damage pauses the walk. The wait for that starts once a version is held.
DAMAGE_PAUSE_TIMEOUT_S = 25.0
# Steps that are fast, and large enough that the tiny model has a gain to lose.
PRIVATE_SETTINGS = ("training.privacy.expected_batch_size=64", "training.learning_rate=0.01")
# With the rate above, the depth of "auto" starts at 0, and is 4 after 160 steps.
DELAY_TOLERANCE = 0.015
LOOKAHEAD_DEPTHS = (0, 1, 4, 16)


async def add_site(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    if len(cluster.added_neighbors) >= MAX_ADDED_COUNT:
        fault.kind = "none"
        return
    async with cluster.operator_lock:
        number = len(cluster.added_neighbors) + 1
        site_id, originals = f"added{number}", [s for s in cluster.site_ids if s in cluster.members]
        neighbors = random.sample(originals, 3)
        directory, template_id = cluster.get_site_directory(site_id), neighbors[0]
        host, port = cluster.network.get_api_address(template_id)
        api_address = f"{host.rsplit('.', 2)[0]}.1.{number}:{port}"
        options = ("--outbound-only", "--directory", directory, "--api-listen", api_address)
        await cluster.run_command("site", "init", site_id, *options)
        template = load_node_config(cluster.get_config_path(template_id))
        config = replace(
            load_node_config(directory / "node.toml"),
            notes=replace(
                template.notes, privacy_budget_file=str(cluster.get_budget_path(site_id))
            ),
            worker=template.worker,
            neighbor_addresses={
                site: format_address(cluster.network.get_peer_address(site)) for site in neighbors
            },
        )
        write_node_config(directory / "node.toml", config)
        links = [item for site in neighbors for item in ("--neighbor", site)]
        await cluster.apply_change("add", directory / f"{site_id}.csr", "--region", "r0", *links)
        cluster.install_files(site_id, "site.crt", "ca.crt", "manifest.json")
        cluster.added_api_urls[site_id] = f"http://{api_address}"
        cluster.added_neighbors[site_id] = neighbors
        if any(item.may_have_lost_saved_updates for item in cluster.history.recoveries):
            cluster.undeclared_site_ids.add(site_id)
        await cluster.start_node(site_id)
        cluster.members.append(site_id)
        fault.sites = [site_id]


async def remove_site(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    """Remove an acceptor, and leave its node running."""
    if not cluster.loss_budget or len(cluster.nodes) - len(cluster.members) >= MAX_REMOVED_COUNT:
        fault.kind = "none"
        return
    cluster.loss_budget -= 1
    async with cluster.operator_lock:
        site_id = random.choice([site for site in cluster.acceptors if site in cluster.members])
        fault.sites = [site_id]
        cluster.members.remove(site_id)
        await cluster.apply_change("remove", site_id)


async def renew_certificates(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    async with cluster.operator_lock:
        await cluster.apply_change("renew", "--all")
        # The others take their certificates from the manifest.
        for site_id in random.sample(cluster.members, len(cluster.members) // 2):
            cluster.install_files(site_id, "site.crt")


async def replace_key(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    async with cluster.operator_lock:
        site_id = random.choice(cluster.members)
        fault.sites = [site_id]
        config_path = cluster.get_config_path(site_id)
        key_file = config_path.with_name(f"{random.getrandbits(32)}.key")
        await cluster.sign_change("revoke", site_id)
        request = await cluster.run_command("site", "rekey", config_path, key_file)
        await cluster.sign_change("renew", "--request", request["request_file"])
        await cluster.push_manifest([site for site in cluster.members if site != site_id])

        def install_key() -> None:
            key_file.replace(config_path.with_name("site.key"))
            cluster.install_files(site_id, "site.crt", "manifest.json")

        await cluster.restart_site(site_id, 0, install_key)


async def roll_back(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    async with cluster.operator_lock:
        await cluster.apply_change("pause")
        versions = []

        async def list_paused_versions() -> bool:
            site_id = random.choice(cluster.members)
            status = await cluster.fetch_json(site_id, "/admin/status")
            versions[:] = (await cluster.fetch_json(site_id, "/v1/versions"))["data"]
            is_idle = status["commit_age_s"] > 2 and status["published_step"] == status["step"]
            return is_idle and "has paused" in (status["pause_reason"] or "") and len(versions) > 1

        await cluster.retry_until(list_paused_versions, "the pause")
        target = versions[-2]
        options = ("--weights-hash", target["weights_hash"])
        await cluster.sign_change("rollback", target["step"], *options)
        await cluster.apply_change("resume")
        cluster.history.rollback_hashes.append(bytes.fromhex(target["weights_hash"]))
        await cluster.wait_for_save()


async def damage_training(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    """Raise the rate until a version is held, then follow the steps of docs/versions.md."""

    async def fetch_status() -> dict:
        return await cluster.fetch_json(random.choice(cluster.members), "/admin/status")

    async def has_learned() -> bool:
        # A step offset is a multiple of STEPS_PER_SECOND, and no run has that many updates.
        update_count = (await fetch_status())["published_step"] % STEPS_PER_SECOND
        return update_count >= MIN_LEARNED_UPDATE_COUNT

    async def has_held_version() -> bool:
        return any(item["step"] > first_step for item in (await fetch_status())["held_versions"])

    async def has_verdict() -> bool:
        return await has_held_version() or (await fetch_status())["published_step"] > first_step

    async with cluster.operator_lock:
        await cluster.retry_until(has_learned, "the publication of a trained version")
        rate = cluster.load_manifest().training.learning_rate
        for factor in DAMAGING_RATE_FACTORS:
            await cluster.apply_change("set", f"training.learning_rate={rate * factor}")
            first_step = cluster.saved_step
            await cluster.retry_until(has_verdict, "a verdict on a version after the damage")
            if await has_held_version():
                break
        else:
            raise LivenessError(f"no version is held at a learning rate of {rate * factor}")
        deadline = time.monotonic() + DAMAGE_PAUSE_TIMEOUT_S

        async def order_rollback() -> bool:
            status = await fetch_status()
            site_id = status["site_id"]
            if status["pause_cause"] != "damaged_versions" and time.monotonic() < deadline:
                return False
            cluster.held_steps += [item["step"] for item in status["held_versions"]]
            # The clients pin these steps meanwhile.
            await asyncio.sleep(1)
            advice = re.search(r"rollback (\d+)", status["pause_reason"] or "")
            versions = (await cluster.fetch_json(site_id, "/v1/versions"))["data"]
            best_step = next((item["step"] for item in versions if item["is_best"]), 0)
            step = int(advice[1]) if advice else best_step
            hashes = [item["weights_hash"] for item in versions if item["step"] == step]
            if not hashes:
                return False
            await cluster.sign_change("set", f"training.learning_rate={rate}")
            await cluster.sign_change("rollback", step, "--url", cluster.get_api_url(site_id))
            cluster.history.rollback_hashes.append(bytes.fromhex(hashes[0]))
            return True

        await cluster.retry_until(order_rollback, "the pause for damaged versions")
        await cluster.push_manifest(cluster.members)
        await cluster.wait_for_save()


async def weaken_privacy(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    """No site has agreed to the change, so none may train until it is undone."""
    if not cluster.scenario.private:
        fault.kind = "none"
        return
    fault.sites = list(cluster.members)
    async with cluster.operator_lock:
        training = cluster.load_manifest().training
        privacy = training.privacy
        name, value = random.choice((("enabled", "false"), ("epsilon", 2 * privacy.epsilon)))
        if training.lookahead_depth == "auto":
            # `consortium set` refuses to turn privacy off at this depth.
            name, value = "epsilon", 2 * privacy.epsilon
        await cluster.apply_change("set", f"training.privacy.{name}={value}")
        await asyncio.sleep(random.uniform(2, 6))
        original = str(getattr(privacy, name)).lower()
        await cluster.apply_change("set", f"training.privacy.{name}={original}")


async def set_lookahead(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    async with cluster.operator_lock:
        current = cluster.load_manifest().training.lookahead_depth
        depths = (*LOOKAHEAD_DEPTHS, "auto") if cluster.scenario.private else LOOKAHEAD_DEPTHS
        fault.detail = str(random.choice([item for item in depths if item != current]))
        await cluster.apply_change("set", f"training.lookahead_depth={fault.detail}")


async def spend_budgets(cluster: CheckedCluster) -> None:
    """Shorten the plan until every budget is spent. Wiping sites must not refill one."""
    cluster.history.faults.append(Fault("spend_budgets", time.time(), cluster.members))
    await cluster.apply_change("set", "training.privacy.planned_visit_count=1")

    async def are_all_spent() -> bool:
        statuses = [await cluster.fetch_json(site, "/admin/status") for site in cluster.members]
        return all(
            item["pause_cause"] == "no_trainer"
            and "budget is spent" in (item["trainer_error"] or "")
            for item in statuses
        )

    await cluster.retry_until(are_all_spent, "the pause for spent budgets")
    # With lookahead, updates that were charged before can still be saved after this.
    first_index = len(cluster.events)
    for site_id, method in zip(cluster.members, ("wipe", "file_copy"), strict=False):
        await cluster.restart_site(site_id, 0, partial(discard_state, cluster, site_id, method))
    await cluster.retry_until(are_all_spent, "the pause for spent budgets after a wipe")
    is_unchanged = all(item["event"] != "privacy_charged" for item in cluster.events[first_index:])
    cluster.history.check_condition(is_unchanged, "budget", "a site trained on a spent budget")


async def restart_in_turn(cluster: CheckedCluster, random: Random, fault: Fault) -> None:
    """Restart the holder of the moment with SIGTERM, five times, each after `/readyz`."""
    for _ in range(5):
        holder = cluster.log.holder
        site_id = holder if holder in cluster.members else random.choice(cluster.members)
        fault.sites.append(site_id)
        await cluster.terminate_node(site_id)

        async def is_ready(site_id: str = site_id) -> object:
            await cluster.ensure_running(site_id)
            return site_id not in cluster.members or await cluster.fetch_json(site_id, "/readyz")

        await cluster.retry_until(is_ready, f"readiness of {site_id}")
        await asyncio.sleep(random.uniform(0, 0.5))
