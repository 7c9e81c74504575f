"""The operator commands against clusters of real node processes."""

import asyncio
import shutil
from contextlib import suppress

import pytest
from msgspec.structs import replace

from parallax_walk.admin.authority import Authority
from parallax_walk.admin.recovery import RecoveryError
from parallax_walk.config.loading import load_node_config, write_node_config
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.records import Kind
from parallax_walk.testbed.checks.ledger import merge_ledgers
from parallax_walk.testbed.cluster.local import LocalCluster
from parallax_walk.testbed.cluster.network import format_address
from parallax_walk.testbed.scenario import create_scenario
from tests.admin.consortia import run_command


class OperatedCluster(LocalCluster):
    def __init__(self, directory, site_count=8):
        super().__init__(create_scenario(site_count=site_count, adapter_mb=0.05), directory)
        self.authority_directory = self.directory / "authority"

    async def run_command(self, *arguments, exit_code=0):
        return await asyncio.to_thread(run_command, *arguments, exit_code=exit_code)

    async def sign_change(self, *arguments):
        authority_option = ("--authority", self.authority_directory)
        return await self.run_command("consortium", *arguments, *authority_option)

    async def push_manifest(self, site_id="s000"):
        manifest_file = self.authority_directory / "manifest.json"
        url = self.get_api_url(site_id)
        return await self.run_command("consortium", "push", manifest_file, "--url", url)

    async def apply_change(self, *arguments):
        await self.sign_change(*arguments)
        return await self.push_manifest()

    async def run_recover(self, site_id, *arguments):
        return await self.run_command(
            *("recover", "--yes", "--observe", 1, "--url", self.get_api_url(site_id)),
            *("--authority", self.authority_directory, *arguments),
        )

    def install_files(self, site_id):
        """Copy the authority's reply to the site."""
        for source, name in (
            (f"certificates/{site_id}.crt", "site.crt"),
            ("ca.crt", "ca.crt"),
            ("manifest.json", "manifest.json"),
        ):
            destination = self.get_site_directory(site_id) / name
            destination.unlink(missing_ok=True)
            shutil.copyfile(self.authority_directory / source, destination)

    async def wait_for_update(self, author=None):
        """Wait for a new saved update, from `author` if that is given."""
        return await self.wait_for_event(
            "saved", lambda event: author in (None, event["author"]), start_index=len(self.events)
        )

    async def wait_for_status(self, site_id, predicate):
        async with asyncio.timeout(120):
            while not predicate(status := await self.get_status(site_id)):
                await asyncio.sleep(0.1)
        return status

    async def wait_for_api(self, site_id):
        async with asyncio.timeout(120):
            while True:
                with suppress(OSError):
                    return await self.get_status(site_id)
                await asyncio.sleep(0.1)

    async def wipe_acceptors(self):
        """Restart a quorum of acceptors with empty disks. Return a survivor's id."""
        await self.wait_for_update()
        # With 8 sites, a committee of 7 always includes at least 4 of any 5.
        wiped_ids, survivor_id = self.site_ids[-5:], self.site_ids[0]
        await asyncio.gather(*map(self.kill_node, wiped_ids))
        for site_id in wiped_ids:
            self.wipe_state(site_id)
            await self.start_node(site_id)
        await self.wait_for_status(
            survivor_id,
            lambda s: s.reachable_count == 8 and s.pause_cause == "needs_recovery",
        )
        return survivor_id

    async def check_ledgers(self):
        """Stop the nodes, audit each ledger, check P1 and P2, and return the committed records."""
        await self.stop_nodes()
        assert [e for e in self.events if e["event"] in ("node_crashed", "output")] == []
        for site_id in self.nodes:
            assert run_command("audit", self.get_config_path(site_id))["errors"] == []
        ledger = merge_ledgers([self.get_state_directory(site_id) for site_id in self.nodes])
        assert not ledger.forks
        records = [row.record for row in ledger.rows]
        assert [record.slot for record in records] == list(range(1, len(records) + 1))
        committed = {(record.step, record.weights_hash.hex()) for record in records}
        saved = {(e["step"], e["weights_hash"]) for e in self.events if e["event"] == "saved"}
        assert saved <= committed
        return records


async def revoke_and_rekey_site(cluster):
    config_path = cluster.get_config_path("s003")
    await cluster.apply_change("revoke", "s003")
    await cluster.wait_for_status("s000", lambda status: status.reachable_count == 7)
    await cluster.wait_for_update("s000")
    checks = (await cluster.run_command("doctor", config_path, exit_code=1))["checks"]
    assert any("revoked" in check["detail"] for check in checks)

    key_file = config_path.with_name("next.key")
    request = await cluster.run_command("site", "rekey", config_path, key_file)
    await cluster.apply_change("renew", "--request", request["request_file"])
    assert await cluster.terminate_node("s003") == 0
    key_file.replace(config_path.with_name("site.key"))
    cluster.install_files("s003")
    await cluster.start_node("s003")
    await cluster.wait_for_update("s003")


async def change_links_and_members(cluster):
    for site_id in cluster.site_ids:
        address = format_address(cluster.network.get_peer_address(site_id))
        await cluster.sign_change("update", site_id, "--address", address)
    await cluster.sign_change("link", "s000", "s002")
    await cluster.apply_change("unlink", "s000", "s001")
    await cluster.wait_for_status(
        "s000", lambda s: "s002" in s.live_neighbors and "s001" not in s.live_neighbors
    )

    directory = cluster.get_site_directory("new")
    init_options = ("--directory", directory, "--api-listen", "127.0.0.1:0")
    await cluster.run_command("site", "init", "new", "--outbound-only", *init_options)
    template = load_node_config(cluster.get_config_path("s000"))
    config = load_node_config(directory / "node.toml")
    config = replace(config, notes=template.notes, worker=template.worker)
    write_node_config(directory / "node.toml", config)
    coverage = await cluster.apply_change("add", directory / "new.csr", "--region", "r0")
    assert (coverage["updated_count"], coverage["member_count"]) == (8, 9)
    cluster.install_files("new")
    await cluster.start_node("new")
    await cluster.wait_for_update("new")
    assert (await cluster.run_command("doctor", directory / "node.toml"))["is_healthy"]

    acceptors = (await cluster.get_status("s000")).acceptors
    removed_id = next(item for item in acceptors if item not in ("s000", "new"))
    await cluster.apply_change("remove", removed_id)
    status = await cluster.wait_for_status("s000", lambda s: removed_id not in s.acceptors)
    assert status.member_count == 8
    await cluster.wait_for_update("new")


async def restart_holders_with_renewed_certificates(cluster):
    await cluster.sign_change("renew", "--all")
    for site_id in cluster.site_ids[:3]:
        await cluster.wait_for_event(
            "visit_started",
            lambda event, site_id=site_id: event["site"] == site_id,
            start_index=len(cluster.events),
        )
        assert await cluster.terminate_node(site_id) == 0
        cluster.install_files(site_id)
        await cluster.start_node(site_id)
        await cluster.wait_for_update(site_id)


async def pause_and_roll_back(cluster):
    """Return the status during the pause and the version that was restored."""
    url_option = ("--url", cluster.get_api_url("s000"))
    await cluster.wait_for_status("s000", lambda status: status.published_step > 0)
    await cluster.apply_change("pause")
    paused = await cluster.wait_for_status("s000", lambda status: status.commit_age_s > 2)
    assert paused.pause_reason is not None

    await cluster.sign_change("rollback", 1, "--weights-hash", "ab" * 32)
    with pytest.raises(ConfigurationError, match="does not store"):
        await cluster.push_manifest()
    versions = await cluster.run_command("versions", *url_option)
    target = next(item for item in versions if item["step"] < paused.step)
    await cluster.sign_change("rollback", target["step"], *url_option)
    await cluster.sign_change("set", "training.steps_per_visit=3")
    assert (await cluster.get_status("s000")).step == paused.step
    await cluster.apply_change("resume")
    await cluster.wait_for_status("s000", lambda s: s.published_step > paused.step + 24)
    return paused, target


def test_keys_links_and_members_change_while_the_walk_runs(tmp_path):
    async def run_test():
        async with OperatedCluster(tmp_path) as cluster:
            await revoke_and_rekey_site(cluster)
            await change_links_and_members(cluster)
            await cluster.check_ledgers()

    asyncio.run(run_test())


def test_node_that_a_push_disconnects_reports_the_cause(tmp_path):
    async def replace_key(cluster, site_id):
        config_path = cluster.get_config_path(site_id)
        key_file = config_path.with_name("next.key")
        request = await cluster.run_command("site", "rekey", config_path, key_file)
        await cluster.sign_change("renew", "--request", request["request_file"])
        return key_file

    async def push_at_disconnected_site(cluster, site_id, cause):
        serial = Authority(cluster.authority_directory).load_manifest().serial
        await cluster.wait_for_status(site_id, lambda status: status.reachable_count == 8)
        with pytest.raises(ConfigurationError, match=f"cannot tell which members.*{cause}"):
            await cluster.push_manifest(site_id)
        await cluster.wait_for_status("s000", lambda status: status.manifest_serial == serial)

    async def run_test():
        async with OperatedCluster(tmp_path) as cluster:
            await cluster.wait_for_update()
            key_file = await replace_key(cluster, "s003")
            await push_at_disconnected_site(cluster, "s003", "key was replaced")
            assert await cluster.terminate_node("s003") == 0
            key_file.replace(key_file.with_name("site.key"))
            cluster.install_files("s003")
            await cluster.start_node("s003")
            await cluster.wait_for_update("s003")
            assert (await cluster.get_status("s003")).certificate_error is None

            await cluster.sign_change("remove", "s003")
            await push_at_disconnected_site(cluster, "s003", "removed")

            # A site that is down during the push learns the cause only from refusals.
            assert await cluster.terminate_node("s005") == 0
            await replace_key(cluster, "s005")
            await cluster.push_manifest()
            await cluster.start_node("s005")
            await cluster.wait_for_api("s005")
            status = await cluster.wait_for_status("s005", lambda s: s.pause_cause == "revoked")
            assert "key was replaced" in status.certificate_error
            assert status.required_sites == []

    asyncio.run(run_test())


def test_rolling_restart_pause_and_rollback_cause_no_regeneration(tmp_path):
    async def run_test():
        async with OperatedCluster(tmp_path) as cluster:
            epoch = (await cluster.wait_for_update())["epoch"]
            await restart_holders_with_renewed_certificates(cluster)
            paused, target = await pause_and_roll_back(cluster)
            records = await cluster.check_ledgers()
            assert records[-1].epoch == epoch
            [rollback] = [record for record in records if record.kind is Kind.ROLLBACK]
            assert rollback.weights_hash.hex() == target["weights_hash"]
            assert rollback.step > paused.step
            assert rollback.published.held_out_loss == target["held_out_loss"]
            visits = [record.visit for record in records if record.kind is Kind.UPDATE]
            assert visits[-1].planned_step_count == 3

    asyncio.run(run_test())


def test_recover_refuses_a_running_walk_and_resumes_a_lost_one(tmp_path):
    async def recover_with_offline_ca(cluster, site_id):
        request_file = tmp_path / "request.json"
        for phase in (1, 2):
            request = await cluster.run_recover(site_id, "--write-request", request_file)
            assert request["phase"] == phase
            signed = await cluster.sign_change("sign-recovery", request_file, "--yes")
            assert await cluster.sign_change("sign-recovery", request_file, "--yes") == signed
            if phase == 1:
                await cluster.push_manifest(site_id)
        # The second manifest is signed but not pushed, as after an interruption.
        assert (await cluster.run_recover(site_id))["serial"] == signed["serial"]

    async def run_test():
        async with OperatedCluster(tmp_path) as cluster:
            await cluster.wait_for_update()
            with pytest.raises(RecoveryError, match="needs no recovery"):
                await cluster.run_recover("s000")
            assert Authority(cluster.authority_directory).load_manifest().serial == 1

            result = await cluster.run_recover(await cluster.wipe_acceptors())
            assert (result["generation"], result["may_have_lost_saved_updates"]) == (1, True)
            await recover_with_offline_ca(cluster, await cluster.wipe_acceptors())
            for site_id in cluster.site_ids:
                await cluster.wait_for_update(site_id)
            records = await cluster.check_ledgers()
            assert [record.generation for record in records if record.kind is Kind.RECOVER] == [
                1,
                2,
            ]

    asyncio.run(run_test())
