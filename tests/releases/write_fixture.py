"""Writes a fixture with an earlier release. Run it in that release's checkout, never in this one:

    PYTHONPATH=src:. python /path/to/write_fixture.py OUTPUT.tar.xz

Four sites train without privacy, roll back, lose three disks, recover and train with privacy,
and from 0.3.0 on with lookahead. One site is then killed, so that its write-ahead log is part of
the fixture. `expected.json` holds what the release itself reads from the result. The keys were
created for the fixture alone.
"""

import asyncio
import json
import sys
import tarfile
import tempfile
import tomllib
from contextlib import closing
from datetime import timedelta
from importlib import import_module
from pathlib import Path

from msgspec.structs import replace

from parallax_walk.admin import certificates
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.notes.store import NoteStore
from parallax_walk.storage import layout, ledger_reader
from parallax_walk.storage.state_directory import StateDirectory
from parallax_walk.testbed.scenario import create_scenario
from tests.admin.consortia import run_command
from tests.admin.test_live_operations import OperatedCluster, pause_and_roll_back

NOTE_COUNT = 300
SPLITS = ("training", "held_out")
VERSION = tomllib.loads(Path("pyproject.toml").read_text())["project"]["version"]
IS_BEFORE_0_3_0 = VERSION in ("0.1.0", "0.2.0")


def write_notes(site_directory):
    source = site_directory / "notes.jsonl"
    texts = [
        f"{site_directory.name}, visit {index}: pulse {60 + index % 40}, "
        f"no fever, 咳嗽 {index % 7}."
        for index in range(NOTE_COUNT)
    ]
    site_directory.mkdir(parents=True)
    source.write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
    run_command("data", "prepare", source, "--output", site_directory / "notes")
    source.unlink()


async def run_cluster(directory):
    cluster = OperatedCluster(directory)
    scenario = create_scenario(site_count=4, adapter_mb=0.02, train_ms=200.0)
    options = type(cluster.options)(
        edit_config=lambda config: replace(config, notes=NotesConfig(directory="notes"))
    )
    super(OperatedCluster, cluster).__init__(scenario, directory, options)
    for site_id in cluster.site_ids:
        write_notes(cluster.get_site_directory(site_id))
    async with cluster:
        await pause_and_roll_back(cluster)
        await asyncio.gather(*map(cluster.kill_node, cluster.site_ids[1:]))
        for site_id in cluster.site_ids[1:]:
            cluster.wipe_state(site_id)
            await cluster.start_node(site_id)
        if IS_BEFORE_0_3_0:
            await cluster.wait_for_status("s000", lambda s: "lost their" in (s.pause_reason or ""))
            await cluster.run_recover("s000")
        else:
            await cluster.wait_for_update("s003")
            await cluster.run_recover("s000", "--force")
            await cluster.apply_change("set", "training.lookahead_depth=2")
        await cluster.apply_change("set", "training.privacy.enabled=true")
        for site_id in 2 * cluster.site_ids:
            await cluster.wait_for_event(
                "privacy_charged",
                lambda event, site_id=site_id: event["site"] == site_id,
                start_index=len(cluster.events),
            )
        await cluster.kill_node("s003")
        for site_id in cluster.site_ids[:3]:
            await cluster.terminate_node(site_id)
    return cluster


def get_spent_epsilon(budget_file, split):
    if IS_BEFORE_0_3_0:
        budget = import_module("parallax_walk.training.privacy_budget").PrivacyBudget(budget_file)
        return budget.get_epsilon(split, 1e-7)
    budget = import_module("parallax_walk.training.privacy.budget").PrivacyBudget(budget_file)
    stored_data = import_module("tests.releases.test_stored_data")
    limits = [0.5 * 1.1**power for power in range(40)]
    return min(stored_data.get_spent_epsilon(budget, split, limit) for limit in limits)


def describe_site(site_directory):
    budget_file = site_directory / "privacy-budget.sqlite"
    with closing(StateDirectory(site_directory / "state")) as store:
        store_id, versions = store.store_id, store.read_value(layout.VERSIONS_KEY)
    with closing(NoteStore(site_directory / "notes")) as notes:
        texts = {
            split: [notes.read_note(split, index) for index in range(notes.count_notes(split))]
            for split in SPLITS
        }
    return {
        "store_id": store_id,
        "ledger": [
            [record.slot, record.kind.name, record.step, record.hash.hex()]
            for record in (
                row.record for row in ledger_reader.read_ledger(site_directory / "state")
            )
        ],
        "versions": [[v.step, v.weights_hash.hex()] for v in layout.decode_versions(versions)],
        "manifest_count": len(ledger_reader.read_manifests(site_directory / "state")),
        "notes": texts,
        "epsilon": {split: get_spent_epsilon(budget_file, split) for split in SPLITS},
    }


def write_fixture(output_file):
    # Certificates are valid from 2007 to 2127, so that the tests do not depend on the date.
    validity = timedelta(days=100 * 365)
    create_builder = certificates._create_builder
    certificates._BACKDATING = timedelta(days=20 * 365)
    certificates._create_builder = lambda subject, issuer, key, _, is_ca: create_builder(
        subject, issuer, key, validity, is_ca
    )
    with tempfile.TemporaryDirectory() as name, tarfile.open(output_file, "w:xz") as archive:
        directory = Path(name)
        cluster = asyncio.run(run_cluster(directory))
        for site_id in cluster.site_ids:
            cluster.get_config_path(site_id).unlink()
        # Archived first, because reading a state directory checkpoints its write-ahead log.
        for path in sorted(directory.iterdir()):
            archive.add(path, path.name)
        expected = {
            "manifest_serial": run_command(
                "consortium", "show", "--authority", directory / "authority"
            )["serial"],
            "saved": [
                [e["step"], e["weights_hash"]] for e in cluster.events if e["event"] == "saved"
            ],
            "sites": {s: describe_site(cluster.get_site_directory(s)) for s in cluster.site_ids},
        }
        (directory / "expected.json").write_text(json.dumps(expected))
        archive.add(directory / "expected.json", "expected.json")


if __name__ == "__main__":
    write_fixture(sys.argv[1])
