"""Promise P6: no note text reaches a link, log, metric, error or state file."""

import asyncio
import base64
import json
import re
from contextlib import suppress
from pathlib import Path

import aiohttp
import zstandard

from parallax_walk.config.loading import load_node_config
from parallax_walk.notes.dataset import open_notes
from parallax_walk.testbed.checks.ledger import merge_ledgers
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.scenario import create_scenario

MARKER = "MRN7Q4ZK93XWPATIENT"
API_PATHS = ("/metrics", "/admin/status", "/admin/sites", "/healthz", "/readyz", "/v1/versions")


def create_patterns(text):
    """Return `text` as bytes, hex, base64 at each alignment, and token ids of the tiny model."""
    data = text.encode()
    patterns = [data, data.hex().encode()]
    patterns += [base64.b64encode(data[offset:])[:-4] for offset in range(3)]
    patterns += [b"".join(byte.to_bytes(size, "little") for byte in data) for size in (2, 4, 8)]
    return patterns


def decompress_frames(data):
    """Return the contents of every zstd frame embedded in `data`."""
    contents = []
    for match in re.finditer(re.escape(zstandard.FRAME_HEADER), data):
        with suppress(zstandard.ZstdError):
            decompressor = zstandard.ZstdDecompressor().decompressobj()
            contents.append(decompressor.decompress(data[match.start() : match.start() + 2**17]))
    return contents


def find_leaks(data, texts):
    searched = b"".join([data, *decompress_frames(data)])
    return [text for text in texts if any(p in searched for p in create_patterns(text))]


async def run_faulted_cluster(directory):
    """Return the cluster and the bodies of its operator endpoints."""
    options = ClusterOptions(marker=MARKER, node_entry_point="capturing_node:run_capturing_node")
    bodies = []
    async with LocalCluster(create_scenario(site_count=8), directory, options) as cluster:
        await cluster.wait_for_event("version_published")
        await cluster.wait_for_event("saved", lambda event: event["step"] >= 10)
        holder, receiver = cluster.log.holder, cluster.log.receiver
        cluster.set_disk_full(receiver, True)
        await cluster.kill_node(holder)
        step = max(event["step"] for event in cluster.events if event["event"] == "saved")
        await cluster.wait_for_event("saved", lambda event: event["step"] >= step + 20)
        cluster.wipe_state(holder)
        index = len(cluster.events)
        await cluster.start_node(holder)
        await cluster.wait_for_event("saved", lambda e: e["author"] == holder, start_index=index)
        for site_id in cluster.site_ids:
            for path in API_PATHS:
                async with aiohttp.request("GET", cluster.get_api_url(site_id) + path) as response:
                    bodies.append(await response.read())
    return cluster, bodies


def test_search_finds_encoded_and_compressed_markers():
    leak = f"history {MARKER} plan ".encode()
    for encoded in (leak, base64.b64encode(leak), b"\1" + zstandard.compress(leak * 9) + b"\2"):
        assert find_leaks(encoded, [MARKER]) == [MARKER]


def test_markers_appear_in_no_traffic_log_metric_or_state(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=":")
    cluster, bodies = asyncio.run(run_faulted_cluster(tmp_path))
    notes = [
        open_notes(load_node_config(cluster.get_config_path(site_id)).notes).get_training_note(0)
        for site_id in cluster.site_ids
    ]
    assert all(MARKER in note for note in notes)
    texts = [MARKER, *(note[:24] for note in notes)]

    traffic = b"".join(path.read_bytes() for path in tmp_path.glob("sites/*/frames.bin"))
    ledger = merge_ledgers(map(cluster.get_state_directory, cluster.site_ids))
    assert ledger.rows[-1].record.weights_hash in traffic
    assert any(decompress_frames(traffic))
    assert any(b"parallax_step" in body for body in bodies)
    state_files = [path for path in tmp_path.glob("sites/*/state/**/*") if path.is_file()]
    sources = {
        "traffic": traffic,
        "logs": json.dumps(cluster.events).encode(),
        "endpoints": b"".join(bodies),
        "state": b"".join(path.read_bytes() for path in state_files),
    }
    for name, data in sources.items():
        assert find_leaks(data, texts) == [], name
