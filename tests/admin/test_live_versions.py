"""Damage, rollback and import on a cluster of real node processes."""

import asyncio
import json
import re
import struct
import urllib.request

import pytest
from tensorboardX.proto.event_pb2 import Event

from parallax_walk.errors import ConfigurationError
from tests.admin.test_live_operations import OperatedCluster


def read_scalars(run_directory):
    """Parse TFRecord frames: a length, its checksum, an event, and its checksum."""
    [path] = run_directory.iterdir()
    data, scalars = path.read_bytes(), {}
    while data:
        [length] = struct.unpack_from("<Q", data)
        event, data = Event.FromString(data[12 : 12 + length]), data[16 + length :]
        scalars |= {(value.tag, event.step): value.simple_value for value in event.summary.value}
    return scalars


async def damage_until_paused(cluster):
    """Return the versions that are listed during the pause, and the step that `status` names."""
    rate = json.loads(cluster.authority_directory.joinpath("manifest.json").read_text())
    rate = rate["manifest"]["training"]["learning_rate"]
    await cluster.apply_change("pause")
    status = await cluster.wait_for_status("s000", lambda s: s.commit_age_s > 2)
    # One visit at a huge rate, and then a rate at which the model neither heals nor diverges.
    schedule = {
        "learning_rate": 0.3,
        "steps_per_visit": 1,
        "warmup_steps": status.step,
        "decay_steps": 1,
        "final_learning_rate_ratio": 0.001,
    }
    assignments = [f"training.{name}={value}" for name, value in schedule.items()]
    await cluster.apply_change("set", *assignments, "walk.paused=false")
    await cluster.wait_for_status("s000", lambda s: s.step > status.step)
    await cluster.apply_change("set", "training.learning_rate=0.003")
    # The pause follows the certified record, and the held versions the witnessed one.
    status = await cluster.wait_for_status(
        "s000", lambda s: s.pause_cause == "damaged_versions" and s.consecutive_held_count >= 3
    )
    versions = await cluster.run_command("versions", "--url", cluster.get_api_url("s000"))
    assert {item["step"] for item in versions}.isdisjoint(
        item.step for item in status.held_versions
    )
    await cluster.sign_change("set", f"training.learning_rate={rate}", "training.decay_steps=0")
    return versions, int(re.search(r"rollback (\d+)", status.pause_reason)[1])


def test_bad_rate_pauses_the_walk_and_an_export_brings_it_back(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))

    async def run_test():
        async with OperatedCluster(tmp_path / "cluster", site_count=4) as cluster:
            url = cluster.get_api_url("s000")
            # The same bad step damages a less trained adapter only mildly, which pauses nothing.
            await cluster.wait_for_status("s000", lambda status: status.published_step > 50)
            versions, step = await damage_until_paused(cluster)
            [best] = [item for item in versions if item["is_best"]]
            assert best["step"] == step and best["held_out_loss"] < versions[0]["held_out_loss"]
            with urllib.request.urlopen(f"{url}/metrics") as response:
                metrics = response.read().decode()
            assert f"parallax_best_loss {best['held_out_loss']}\n" in metrics
            assert "parallax_consecutive_held_versions 3" in metrics
            assert "parallax_batch_size " in metrics

            export = await cluster.run_command("export", "--best", "-o", tmp_path, "--url", url)
            with pytest.raises(ConfigurationError, match="does not order this adapter"):
                await cluster.run_command("import", export["directory"], "--url", url)
            await cluster.sign_change("pause")
            await cluster.apply_change("rollback", "--adapter", export["directory"])
            status = await cluster.wait_for_status(
                "s000", lambda s: s.pause_cause == "awaits_import"
            )
            await cluster.run_command(
                "import", export["directory"], "--url", cluster.get_api_url("s002")
            )
            await cluster.wait_for_status("s000", lambda s: s.published_step > status.step)
            restored = await cluster.run_command("export", "-o", tmp_path, "--url", url)
            assert restored["step"] == status.step + 1
            first, second = (tmp_path / item["directory"] for item in (export, restored))
            name = "adapter_model.safetensors"
            assert (first / name).read_bytes() == (second / name).read_bytes()

            for _ in range(2):
                await cluster.run_command("curve", "-o", tmp_path / "run", "--url", url)
            scalars = read_scalars(tmp_path / "run")
            assert scalars["version/loss", step] == pytest.approx(best["held_out_loss"])
            assert scalars["visit/training_loss", 1] > 0
            await cluster.apply_change("resume")
            await cluster.wait_for_update()

    asyncio.run(run_test())
