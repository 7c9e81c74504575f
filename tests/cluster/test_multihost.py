"""One scenario over three hosts, each of which is a loopback address of this machine."""

import asyncio
import json
import shutil
import time

import pytest

from parallax_walk.testbed.cluster.consortium import create_walk_settings, enrol_sites
from parallax_walk.testbed.cluster.local import ClusterOptions
from parallax_walk.testbed.cluster.network import HostGroup, reserve_subnet
from parallax_walk.testbed.multihost import merge_hosts, run_host
from parallax_walk.testbed.scenario import Readers, create_scenario


def test_hosts_run_one_walk_and_merge_their_results(tmp_path):
    scenario = create_scenario(site_count=4, readers=Readers(2, 10))
    enrol_sites(scenario, tmp_path / "prepared", create_walk_settings(scenario, {}))
    subnet, subnet_lock = reserve_subnet()
    addresses = tuple(f"127.{subnet}.0.{index + 1}" for index in range(3))
    outputs = [tmp_path / f"output-{index}" for index in range(3)]

    async def wait_for_stop():
        logs = [output / "events.jsonl" for output in outputs]
        while not any(log.exists() and b'"version_published"' in log.read_bytes() for log in logs):
            await asyncio.sleep(0.1)
        await asyncio.sleep(2)
        return time.time()

    async def run_hosts():
        stop_time = asyncio.ensure_future(wait_for_stop())
        async with asyncio.TaskGroup() as tasks:
            for index, output in enumerate(outputs):
                directory = shutil.copytree(tmp_path / "prepared", tmp_path / f"host-{index}")
                options = ClusterOptions(hosts=HostGroup(addresses, index))
                tasks.create_task(run_host(directory, options, stop_time, output))

    with subnet_lock:
        asyncio.run(run_hosts())
    report = merge_hosts(tmp_path / "prepared", outputs, None, tmp_path / "merged")
    assert report["violations"] == []
    assert report["host_count"] == 2
    assert report["bytes_per_update"] > 0
    assert report["read_success_share"] > 0
    assert report["bytes_per_update_by_message"]["Propose"] > 0
    events = map(json.loads, (tmp_path / "merged/events.jsonl").read_text().splitlines())
    samples = [event for event in events if event["event"] == "host_sampled"]
    assert {sample["host"] for sample in samples} == {1, 2}
    byte_count = report["bytes_per_update"] * report["saved_updates"]
    assert sum(sample["byte_count"] for sample in samples) == pytest.approx(byte_count, rel=0.2)
