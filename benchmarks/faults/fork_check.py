"""Fork real nodes with a restore that cannot be recognized, then follow docs/recovery.md.

    python -m benchmarks.faults.fork_check --keep intact --longer restored --output fork-run

All sites but two are restored from disk images, far more than the limit, and begin a second
history. When the two return, every site must raise the alarm, and `parallax recover` must keep the
chosen history. Otherwise it exits with 1.
"""

import argparse
import asyncio
import os
import shutil
import sys
from pathlib import Path

import aiohttp

from benchmarks.faults.promises.backups import discard_state, get_backup_directory, reboot_site
from benchmarks.faults.promises.cluster import (
    CheckedCluster,
    CommandError,
    LivenessError,
    create_checked_scenario,
)
from benchmarks.faults.promises.history import History
from parallax_walk.storage.ledger_reader import read_ledger_hashes

SITE_COUNT, INTACT_SITE_COUNT = 12, 2
SIDES = ("intact", "restored")
SHORT_SAVE_COUNT, LONG_SAVE_COUNT = 20, 60
READ_ROUTES = ("/readyz", "/v1/versions/0/adapter.zip")


async def wait_for_saves(cluster: CheckedCluster, count: int) -> None:
    expected_count = cluster.saved_count + count
    await cluster.wait_until(lambda: cluster.saved_count >= expected_count, f"{count} saves")


async def create_fork(cluster: CheckedCluster, longer_side: str) -> dict[str, list[str]]:
    """Return the sites of each side."""
    await cluster.wait_for_recovery()
    intact = [site for site in cluster.members if site not in cluster.acceptors][:INTACT_SITE_COUNT]
    restored = [site for site in cluster.members if site not in intact]
    save_counts = dict.fromkeys(SIDES, SHORT_SAVE_COUNT) | {longer_side: LONG_SAVE_COUNT}
    # Images from different moments would expose each other's lost votes.
    await asyncio.gather(*map(cluster.kill_node, cluster.members))
    for site_id in restored:
        image_directory = get_backup_directory(cluster, site_id) / "state"
        shutil.copytree(cluster.get_state_directory(site_id), image_directory)
    await asyncio.gather(*map(cluster.ensure_running, cluster.members))
    await wait_for_saves(cluster, save_counts["intact"])
    await asyncio.gather(*map(cluster.kill_node, cluster.members))
    for site_id in intact:
        reboot_site(cluster, site_id)
    for site_id in restored:
        discard_state(cluster, site_id, "disk_image")
    await asyncio.gather(*map(cluster.ensure_running, restored))
    await wait_for_saves(cluster, save_counts["restored"])
    return {"intact": intact, "restored": restored}


async def check_alarms(cluster: CheckedCluster) -> None:
    async def have_all_alarms() -> bool:
        statuses = [await cluster.fetch_json(site, "/admin/status") for site in cluster.members]
        return all(item["has_fork"] and item["pause_cause"] == "fork" for item in statuses)

    await cluster.retry_until(have_all_alarms, "the alarm at every site")
    await cluster.restart_site(cluster.members[0], 0)
    await cluster.retry_until(have_all_alarms, "the alarm after a restart")
    saved_count, history = cluster.saved_count, cluster.history
    for site_id in cluster.members:
        for route in READ_ROUTES:
            async with aiohttp.request("GET", cluster.get_api_url(site_id) + route) as response:
                message = f"{site_id} answers {route} with status {response.status}"
                history.check_condition(response.status == 503, "alarm", message)
        try:
            await cluster.run_command("audit", cluster.get_config_path(site_id))
        except CommandError:
            continue
        history.add_violation("alarm", f"the audit of {site_id} passes")
    history.check_condition(cluster.saved_count == saved_count, "alarm", "an update was saved")


async def check_fork(arguments: argparse.Namespace, history: History) -> None:
    scenario = create_checked_scenario(1, SITE_COUNT, False)
    cluster = CheckedCluster(scenario, arguments.output, history)
    with cluster.log.append_to_file(arguments.output / "log.jsonl"):
        async with cluster:
            sides = await create_fork(cluster, arguments.longer)
            site_id = sides[arguments.keep][0]
            expected = read_ledger_hashes(cluster.get_state_directory(site_id))
            await asyncio.gather(*map(cluster.ensure_running, cluster.members))
            await check_alarms(cluster)
            report = await cluster.run_recover_command(site_id)
            history.check_condition(report["may_have_lost_saved_updates"], "recover", str(report))
            await cluster.wait_for_recovery()
            await cluster.pause_and_converge()
            await cluster.audit_sites()
            for member in cluster.members:
                actual = read_ledger_hashes(cluster.get_state_directory(member))
                message = f"{member} lacks records that {site_id} had"
                history.check_condition(expected.items() <= actual.items(), "recover", message)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--keep", choices=SIDES, default="intact", help="the history to keep")
    parser.add_argument("--longer", choices=SIDES, default="restored", help="has more records")
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True)
    # The node launcher imports `benchmarks.faults.promises.scanning_node`.
    os.environ["PYTHONPATH"] = os.pathsep.join(sys.path)
    history = History()
    try:
        asyncio.run(check_fork(arguments, history))
    except LivenessError as error:
        history.add_violation("liveness", str(error))
    print(f"violations: {history.violations}")
    return int(bool(history.violations))


if __name__ == "__main__":
    sys.exit(main())
