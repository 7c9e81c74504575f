"""Checks the nodes' processes and final disks."""

from pathlib import Path

from benchmarks.faults.promises.cluster import CheckedCluster
from benchmarks.faults.promises.history import QUORUM_SIZE
from parallax_walk.adapter.codec import decode_weights
from parallax_walk.adapter.weights import Weights
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.records import Record

# The retained versions, and a snapshot with 24 diffs.
MAX_WEIGHT_FILE_COUNT = 16 + 25
MAX_DESCRIPTOR_COUNT = 100


def check_processes(cluster: CheckedCluster) -> None:
    """No node crashes or prints a traceback, except to refuse a start on a full disk."""
    history = cluster.history
    previous: dict[str, dict] = {}
    for event in cluster.events:
        site_id = event["site"]
        if event["event"] == "node_crashed":
            is_refusal = previous[site_id].get("text", "").startswith("error: state directory")
            history.check_condition(
                is_refusal, "no crash", f"{event} after {previous.get(site_id)}"
            )
        history.check_condition(event["event"] != "fork_detected", "P4", str(event))
        history.check_condition("Traceback" not in str(event), "no crash", str(event)[-1500:])
        previous[site_id] = event
    count = max(history.descriptor_counts, default=0)
    history.check_condition(count <= MAX_DESCRIPTOR_COUNT, "resources", f"{count} file descriptors")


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
        weights = load_weights(directory / "weights", record.weights_hash.hex())
        if site_ids.index(site_id) in dict(record.acceptors):
            copy_count += weights is not None
    history.check_condition(
        copy_count >= min(QUORUM_SIZE, len(record.acceptors)),
        "P2",
        f"{copy_count} acceptors store the weights",
    )


def load_weights(directory: Path, weights_hash: str) -> Weights | None:
    for path in directory.glob(f"{weights_hash}.*"):
        base = None if path.suffix == ".full" else load_weights(directory, path.suffix[1:])
        try:
            weights = decode_weights(path.read_bytes(), base)
        except ParallaxError:
            continue
        if named := weights.match_hash(bytes.fromhex(weights_hash)):
            return named
    return None
