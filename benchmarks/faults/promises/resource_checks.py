"""Checks the nodes' processes and final disks."""

from collections.abc import Iterable

from benchmarks.faults.promises.cluster import CheckedCluster
from benchmarks.faults.promises.history import QUORUM_SIZE, History
from benchmarks.faults.promises.weight_files import list_intact_hashes
from parallax_walk.protocol.records import Record

# The retained versions, and a snapshot with 24 diffs.
MAX_WEIGHT_FILE_COUNT = 16 + 25
MAX_DESCRIPTOR_COUNT = 100
FULL_DISK_KINDS = ("fill_disks", "fill_all_disks")
# From a failed write to the error message of the process.
MAX_EXIT_DELAY_S = 1.0


def check_processes(history: History, events: Iterable[dict]) -> None:
    """No node crashes or prints a traceback, except to refuse a start on a full disk."""
    previous: dict[str, dict] = {}
    starting_sites: set[str] = set()
    for event in events:
        site_id = event["site"]
        if event["event"] == "node_spawned":
            starting_sites.add(site_id)
        elif event["event"] == "node_started":
            starting_sites.discard(site_id)
        elif event["event"] == "node_crashed":
            history.check_condition(
                site_id in starting_sites and _is_full_disk_error(history, previous[site_id]),
                "no crash",
                f"{event} after {previous.get(site_id)}",
            )
        history.check_condition(event["event"] != "fork_detected", "P4", str(event))
        history.check_condition("Traceback" not in str(event), "no crash", str(event)[-1500:])
        previous[site_id] = event
    count = max(history.descriptor_counts, default=0)
    history.check_condition(count <= MAX_DESCRIPTOR_COUNT, "resources", f"{count} file descriptors")


def _is_full_disk_error(history: History, event: dict) -> bool:
    return event.get("text", "").startswith("error: state directory") and any(
        fault.kind in FULL_DISK_KINDS
        and event["site"] in fault.sites
        and fault.started_at <= event["time"] <= fault.ended_at + MAX_EXIT_DELAY_S
        for fault in history.faults
    )


def check_disks(cluster: CheckedCluster, record: Record) -> None:
    """The final weights are on a quorum of disks, and the retention rule holds."""
    history, site_ids = cluster.history, [site.site_id for site in cluster.load_manifest().sites]
    if history.final_slot is None:
        return
    copy_count = 0
    for site_id in cluster.members:
        directory = cluster.get_state_directory(site_id)
        count = len(list((directory / "weights").iterdir()))
        history.check_condition(
            count <= MAX_WEIGHT_FILE_COUNT, "resources", f"{site_id}: {count} files"
        )
        history.check_condition(not directory.stat().st_mode & 0o077, "private state", site_id)
        if site_ids.index(site_id) in dict(record.acceptors):
            copy_count += record.weights_hash.hex() in list_intact_hashes(directory)
    history.check_condition(
        copy_count >= min(QUORUM_SIZE, len(record.acceptors)),
        "P2",
        f"{copy_count} acceptors store the weights",
    )
