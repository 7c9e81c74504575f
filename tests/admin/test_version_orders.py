"""The commands that retain, release and withdraw versions."""

import asyncio
import urllib.error
import urllib.request

import pytest

from parallax_walk.admin.reconciliation import merge_manifests
from parallax_walk.admin.versions import release_version, retain_version, withdraw_version
from parallax_walk.config.governance import MAX_RETAINED_COUNT, VersionOrder
from parallax_walk.errors import ConfigurationError, ParallaxError
from tests.admin.consortia import create_consortium, run_command
from tests.admin.test_live_operations import OperatedCluster


def create_order(step):
    return VersionOrder(step, bytes([step]) * 32)


def sign_order(command, step, *options):
    weights_hash = create_order(step).weights_hash.hex()
    run_command("consortium", command, step, "--weights-hash", weights_hash, *options)


def test_orders_are_bounded_and_withdrawn_weights_cannot_return(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    authority = create_consortium(tmp_path)
    for step in range(1, MAX_RETAINED_COUNT + 1):
        sign_order("retain", step, "--reason", "Étude")
    sign_order("retain", 3)
    with pytest.raises(ConfigurationError, match="at most 16 versions"):
        sign_order("retain", 99)
    run_command("consortium", "release", 1)
    sign_order("withdraw", 2)
    for arguments, message in [
        (("retain", 2), "withdrawn as step 2"),
        (("rollback", 2), "withdrawn as step 2"),
        (("withdraw", 0), "base model"),
        (("retain", 1, "--reason", "two\nlines"), "one line"),
    ]:
        with pytest.raises(ConfigurationError, match=message):
            sign_order(*arguments)
    with pytest.raises(ConfigurationError, match="step 1 is not retained"):
        run_command("consortium", "release", 1)
    manifest = authority.load_manifest()
    assert manifest.retained_versions[0] == VersionOrder(3, b"\3" * 32, "Étude")
    assert manifest.withdrawn_versions == (create_order(2),)


def test_reconciliation_keeps_the_orders_of_both_copies(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    base = create_consortium(tmp_path).load_manifest()
    for step in (1, 2, 3):
        base = retain_version(base, create_order(step))
    first = retain_version(release_version(base, 1), create_order(4))
    second = withdraw_version(base, create_order(2))
    for merged in (merge_manifests(first, second, base), merge_manifests(second, first, base)):
        assert merged.retained_versions == (create_order(3), create_order(4))
        assert merged.withdrawn_versions == (create_order(2),)


def has_final_verdict(status):
    """A paused walk still stages and judges its last step."""
    judged_steps = {status.published_step, *(item.step for item in status.held_versions)}
    is_idle = status.pause_reason and status.commit_age_s > 2 and status.evaluating_step is None
    return is_idle and status.step in judged_steps


def test_real_nodes_serve_a_retained_version_and_refuse_a_withdrawn_one(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))

    async def run_test():
        async with OperatedCluster(tmp_path / "cluster", site_count=3) as cluster:
            url = cluster.get_api_url("s001")
            export = ("export", "-o", tmp_path, "--url", url)
            status = await cluster.wait_for_status("s001", lambda s: s.published_step > 0)
            retained = (await cluster.run_command(*export, "--step", status.published_step))["step"]
            await cluster.apply_change("retain", retained, "--reason", "study", "--url", url)
            await cluster.wait_for_status("s001", lambda s: s.published_step > retained)
            await cluster.apply_change("pause")
            await cluster.wait_for_status("s001", has_final_verdict)
            step = (await cluster.run_command(*export))["step"]
            await cluster.apply_change("withdraw", step, "--reason", "unsafe", "--url", url)

            with pytest.raises(urllib.error.HTTPError) as error:
                urllib.request.urlopen(f"{url}/v1/versions/{step}/adapter.zip")
            with error.value as response:
                assert response.code == 410
            with pytest.raises(ParallaxError, match=f"withdrawn .* {step}: unsafe"):
                await cluster.run_command("query", "The", "--step", step, "--url", url)
            assert (await cluster.run_command(*export, "--best"))["step"] < step
            versions = await cluster.run_command("versions", "--url", url)
            reasons = {item["step"]: item["retention_reason"] for item in versions}
            assert reasons[retained] == "study" and step not in reasons

            await cluster.apply_change("rollback", retained, "--url", url)
            assert (await cluster.run_command(*export))["step"] > step

    asyncio.run(run_test())
