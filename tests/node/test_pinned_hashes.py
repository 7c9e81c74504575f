"""A running node uses the file hashes that a later manifest adds."""

from unittest.mock import Mock

from msgspec.structs import replace

from parallax_walk.config.loading import load_node_config
from parallax_walk.node.asyncio_host import AsyncioHost
from parallax_walk.node.trainer import WorkerTrainer
from parallax_walk.workers import trainer_client
from tests.admin.consortia import create_consortium


def test_next_worker_gets_the_added_hashes(tmp_path, monkeypatch):
    manifest = create_consortium(tmp_path, site_count=3).load_manifest()
    (tmp_path / "sites/s0/node.toml").write_text(
        'site_id = "s0"\n[participation]\ntrains = false\n'
    )
    config = load_node_config(tmp_path / "sites/s0/node.toml")
    monkeypatch.setattr("parallax_walk.node.asyncio_host.Scheduler", Mock())
    monkeypatch.setattr(trainer_client, "WorkerConnection", connect := Mock())
    host, client = (
        AsyncioHost(config, Mock()),
        trainer_client.TrainerClient(config, manifest.model, Mock()),
    )
    host.trainer = WorkerTrainer(client, Mock(), Mock(), manifest, Mock(), Mock(), Mock())
    model = replace(manifest.model, file_hashes={"shard.bin": "00"})
    host.apply_manifest(replace(manifest, model=model))
    client._start_worker()
    assert connect.call_args.args[1] == model
