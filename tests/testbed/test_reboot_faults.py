"""The fault kinds that erase a machine's memory, and the target `@quorum`."""

import asyncio
import time

import pytest

from parallax_walk.testbed.checks.history import FiredFault, History, Read
from parallax_walk.testbed.cluster.launcher import RUNTIME_DIRECTORY_NAME
from parallax_walk.testbed.cluster.local import LocalCluster
from parallax_walk.testbed.faults.injector import FaultInjector
from parallax_walk.testbed.report import measure_read_stalls
from parallax_walk.testbed.scenario import Fault, create_scenario


@pytest.mark.parametrize(("kind", "expected_stop_count"), [("reboot", 4), ("power_loss", 0)])
def test_quorum_restarts_without_its_runtime_directories(tmp_path, kind, expected_stop_count):
    scenario = create_scenario(9, faults=(Fault(0, kind, ("@quorum",), 0),))
    cluster = LocalCluster(scenario, tmp_path)
    paths = {
        site_id: cluster.get_site_directory(site_id) / RUNTIME_DIRECTORY_NAME / "probe"
        for site_id in cluster.site_ids
    }

    async def run_cluster():
        async with cluster:
            for path in paths.values():
                path.touch()
            injector = FaultInjector(cluster, time.time())
            await injector.run_schedule()
            (fault,) = injector.fired_faults
            await cluster.wait_for_event(
                "saved", lambda event: event["site"] in fault.sites, start_index=len(cluster.events)
            )
            return fault.sites

    site_ids = asyncio.run(run_cluster())
    assert len(site_ids) == 4
    assert {site_id for site_id, path in paths.items() if not path.exists()} == set(site_ids)
    assert sum(event["event"] == "node_stopped" for event in cluster.events) == expected_stop_count


def test_read_stall_counts_only_answers_without_min_step():
    reads = [
        Read(t - 0.1, t, 0, "s000", step, None, min_step)
        for t, step, min_step in [(6, 1, None), (9, None, None), (12, 1, 1), (16, 1, None)]
    ]
    faults = [FiredFault(5, "reboot", ["s000"], 1), FiredFault(20, "kill", ["s000"])]
    assert measure_read_stalls(History([], [], reads, faults), 50) == [10, 30]
