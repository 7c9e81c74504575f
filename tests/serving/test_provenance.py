"""The model card of an export, its counts and its privacy bound."""

import json
from collections import Counter
from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace
from typer.testing import CliRunner

from parallax_walk.admin.certificates import create_ca_certificate
from parallax_walk.admin.versions import order_import, withdraw_version
from parallax_walk.cli.app import app
from parallax_walk.config.governance import VersionOrder
from parallax_walk.config.keys import encode_certificate
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import ConfigurationError, CorruptDataError
from parallax_walk.node.provenance import STORE_KEY, Provenance, describe_privacy
from parallax_walk.protocol.records import Entry, Kind, Visit
from parallax_walk.serving.client import Client
from parallax_walk.serving.model_card import verify_export
from parallax_walk.walk.state import WalkState, add_steps, encode_walk_state
from tests.serving.fakes import CA_CERTIFICATE, FakeBackend


@pytest.fixture
def directory(start_server, tmp_path):
    (tmp_path / "ca.crt").write_bytes(encode_certificate(CA_CERTIFICATE))
    server = start_server()
    exported = Client(server.url).export_version(tmp_path)
    server.close()
    return exported


def run_verify(directory, *options):
    command = ["verify", str(directory), "--ca", str(directory.parent / "ca.crt"), *options]
    return CliRunner().invoke(app, command, catch_exceptions=False)


def test_export_verifies_offline_and_after_another_sites_export(start_server, directory):
    Client(start_server().url).export_version(directory.parent)
    (directory / "adapter.gguf").touch()
    result = run_verify(directory, "--json")
    card = json.loads(result.stdout)
    assert (card["step"], card["privacy"]["epsilon"], len(card["files"])) == (10, 8, 4)
    assert "does not cover adapter.gguf" in result.stderr
    assert "| s001 | 40 |" in (directory / "README.md").read_text()
    assert card["weights_hash"] in run_verify(directory).stdout


def test_export_of_a_withdrawn_version_cannot_be_imported(directory):
    backend = FakeBackend()
    version = backend.get_version()
    manifest = withdraw_version(backend.get_manifest(), VersionOrder(10, version.weights_hash))
    with pytest.raises(ConfigurationError, match="withdrawn as step 10"):
        order_import(manifest, directory, 2)
    manifest = withdraw_version(backend.get_manifest(), VersionOrder(11, bytes(32)))
    assert order_import(manifest, directory, 2).rollback.is_import


def test_every_change_fails_the_verification(directory):
    for path in list(directory.iterdir()):
        original = path.read_bytes()
        for changed in (original[:-2], original.replace(b"e", b"a", 1), b""):
            path.write_bytes(changed)
            with pytest.raises(CorruptDataError, match=path.name):
                run_verify(directory)
        path.write_bytes(original)
    other_ca = create_ca_certificate(Ed25519PrivateKey.generate())
    (directory.parent / "ca.crt").write_bytes(encode_certificate(other_ca))
    with pytest.raises(CorruptDataError, match="not from a site"):
        run_verify(directory)


@pytest.mark.parametrize(("batch_size", "counted_step"), [(5, 3), (1, 4)])
def test_counts_belong_to_the_version_and_survive_a_restart(batch_size, counted_step):
    """Step 3 is staged at step 5. The site sees the last `batch_size` of every five records."""
    manifest, values, listeners = FakeBackend().manifest, {}, []
    replica = SimpleNamespace(
        add_witness_listener=listeners.append, writer=SimpleNamespace(set_value=values.__setitem__)
    )
    record, walk, records, versions = manifest.genesis, WalkState(), [], []
    Provenance(replica, None, lambda: manifest, lambda: versions)
    for step in range(1, 21):
        record = record.replace_fields(
            kind=Kind.UPDATE,
            step=step,
            parent_hash=record.hash,
            author=step % 2,
            visit=Visit(0, step, step, 0.1, None, None),
            staged=records[-2].create_version(0) if step % 5 == 0 else record.staged,
        )
        walk = add_steps(walk, record.author, step)
        records.append(record)
        if step % 5 == 0:
            replica.witnessed = SimpleNamespace(entries=[Entry(record, encode_walk_state(walk))])
            listeners[0](records[-batch_size:])
            versions = versions or [record.staged]

    restarted = Provenance(replica, values[STORE_KEY], lambda: manifest, lambda: versions)
    for version, last_step in ((versions[0], counted_step), (records[7].create_version(0), 20)):
        card, expected = restarted.create_model_card(version, "s000"), Counter()
        for step in range(1, last_step + 1):
            expected[f"s00{step % 2}"] += step
        assert (card.counted_through_step, card.training_steps_by_site) == (last_step, expected)
    for weights_hash in (manifest.genesis.weights_hash, b"trained"):
        card = restarted.create_model_card(replace(versions[0], weights_hash=weights_hash), "s000")
        assert card.is_base_model == (weights_hash != b"trained")


@pytest.mark.parametrize(
    ("first", "current", "unweakened_ids", "expected"),
    [
        ({"epsilon": 8}, {"epsilon": 2}, ("s000",), 8),
        ({"epsilon": 8}, {"epsilon": 8}, ("s007",), None),
        ({"enabled": False}, {}, ("s000",), None),
        ({}, {"enabled": False}, (), None),
        (None, {}, ("s000",), None),
    ],
)
def test_privacy_bound_covers_every_earlier_manifest(first, current, unweakened_ids, expected):
    manifest = replace(
        FakeBackend().manifest,
        serial=3,
        initial_training=None
        if first is None
        else TrainingSettings(privacy=PrivacySettings(**first)),
        training=TrainingSettings(privacy=PrivacySettings(**current)),
        unweakened_site_ids=unweakened_ids,
    )
    assert describe_privacy(manifest).epsilon == expected


def test_repeated_export_never_mixes_two_sites_cards(start_server, tmp_path):
    (tmp_path / "ca.crt").write_bytes(encode_certificate(CA_CERTIFICATE))
    first, second = FakeBackend(), FakeBackend()
    create_card = second.create_model_card
    second.create_model_card = lambda version: replace(create_card(version), manifest_serial=2)
    directory = Client(start_server(first).url).export_version(tmp_path)
    other_client = Client(start_server(second).url)
    (directory / "README.md").unlink()
    other_client.export_version(tmp_path)
    assert verify_export(directory, tmp_path / "ca.crt").manifest_serial == 1
    (directory / "provenance.json").unlink()
    with pytest.raises(ConfigurationError, match=r"differs in README\.md"):
        other_client.export_version(tmp_path)
