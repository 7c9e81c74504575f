"""The first start of real nodes whose machines have rebooted since their enrolment."""

import asyncio

import pytest

from parallax_walk.admin.recovery import RecoveryError
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.scenario import create_scenario
from tests.admin.test_live_operations import OperatedCluster


class RebootedCluster(OperatedCluster):
    """Of five private sites, the last never starts."""

    def __init__(self, directory):
        super().__init__(directory)
        scenario = create_scenario(5, adapter_mb=0.05, private=True)
        LocalCluster.__init__(self, scenario, directory, ClusterOptions({"start_site_count": 4}))

    async def start_node(self, site_id):
        for counter in (self.directory.parent / "enrolment").glob("*"):
            counter.unlink()
        if site_id != self.site_ids[-1]:
            await super().start_node(site_id)

    async def wait_for_walk(self):
        await self.wait_for_api("s000")


def test_operator_starts_a_new_consortium_without_an_absent_member(tmp_path, monkeypatch):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "enrolment"))

    async def run_test():
        async with RebootedCluster(tmp_path / "cluster") as cluster:
            status = await cluster.wait_for_status(
                "s000", lambda item: (item.reachable_count, item.required_sites) == (4, ["s004"])
            )
            assert "`parallax recover --first-start`" in status.pause_reason
            result = await cluster.run_recover("s000", "--first-start")
            assert (result["step"], result["may_have_lost_saved_updates"]) == (0, False)
            for site_id in cluster.site_ids[:-1]:
                assert (await cluster.wait_for_update(site_id))["step"] < 10_000
            with pytest.raises(RecoveryError, match="--first-start does not apply"):
                await cluster.run_recover("s000", "--first-start", "--force")
            assert (await cluster.get_status("s000")).manifest_serial == result["serial"]

    asyncio.run(run_test())
