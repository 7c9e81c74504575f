"""The commands that retain, release and withdraw versions."""

import asyncio
import json
import shutil
import urllib.error
import urllib.request

import numpy as np
import pytest

from parallax_walk.adapter.export import write_peft_adapter
from parallax_walk.adapter.weights import Weights
from parallax_walk.admin.reconciliation import merge_manifests
from parallax_walk.admin.versions import (
    order_import,
    release_version,
    retain_version,
    withdraw_version,
)
from parallax_walk.config.governance import MAX_RETAINED_COUNT, VersionOrder
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.serving.wire import format_adapter_name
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


def test_withdrawal_cancels_a_rollback_to_its_weights_only(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    authority = create_consortium(tmp_path)
    sign_order("rollback", 2)
    sign_order("withdraw", 3)
    assert authority.load_manifest().rollback.version.step == 2
    sign_order("withdraw", 2)
    assert authority.load_manifest().rollback is None


def test_withdrawal_replaces_a_mistyped_one_and_no_other(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    authority = create_consortium(tmp_path)
    sign_order("withdraw", 2)
    for step in (3, 70):
        run_command("consortium", "withdraw", step, "--weights-hash", "02" * 32)
    sign_order("withdraw", 3)
    with pytest.raises(ConfigurationError, match="no withdrawal with these weights"):
        sign_order("withdraw", 2, "--replace", 3)
    sign_order("withdraw", 2, "--replace", 70)
    assert authority.load_manifest().withdrawn_versions == (create_order(2), create_order(3))


def test_export_of_withdrawn_weights_is_refused_without_its_card(tmp_path):
    manifest = create_consortium(tmp_path).load_manifest()
    values = np.random.default_rng(0).integers(-60, 60, manifest.model.parameter_count)
    weights = Weights(values, 0.003).name_linearly()
    write_peft_adapter(tmp_path / "export", weights, manifest.model)
    assert order_import(manifest, tmp_path / "export", 2).rollback.is_import
    manifest = withdraw_version(manifest, VersionOrder(5, weights.weights_hash))
    with pytest.raises(ConfigurationError, match="withdrawn as step 5"):
        order_import(manifest, tmp_path / "export", 2)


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
            directory, ca_path = tmp_path / format_adapter_name(step), tmp_path / "ca.crt"
            shutil.copy(next((tmp_path / "cluster").rglob("ca.crt")), ca_path)
            verify = ("verify", directory, "--ca", ca_path, "--url", url)
            values_hash = (await cluster.run_command(*verify))["values_hash"]
            with pytest.raises(ConfigurationError, match="that step has the weights"):
                await cluster.apply_change("withdraw", step, "--weights-hash", "ab" * 32)
            await cluster.apply_change("withdraw", step, "--reason", "unsafe", "--url", url)
            with pytest.raises(ConfigurationError, match="has withdrawn the weights"):
                await cluster.run_command(*verify)
            (directory / "provenance.json").unlink()
            with pytest.raises(ConfigurationError, match="withdrawn"):
                await cluster.apply_change("rollback", "--adapter", directory)
            with urllib.request.urlopen(f"{url}/v1/versions") as response:
                assert values_hash in json.load(response)["withdrawn_hashes"]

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
