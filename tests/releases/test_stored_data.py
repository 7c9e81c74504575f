"""What releases 0.1.0 and 0.2.0 stored must open whole. Never regenerate the fixtures."""

import asyncio
import json
import os
import shutil
import sqlite3
import tarfile
import time
from contextlib import closing
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from parallax_walk.adapter.codec import decode_weights
from parallax_walk.adapter.linear_hash import is_linear_hash
from parallax_walk.admin.authority import Authority
from parallax_walk.admin.training_check import check_budget_files, open_site_budget
from parallax_walk.config.keys import load_private_key
from parallax_walk.config.loading import load_node_config
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.config.signed_manifest import decode_unverified_manifest, sign_manifest
from parallax_walk.notes.corpus import SPLITS
from parallax_walk.notes.store import NoteStore
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.reservations import UnknownCause
from parallax_walk.storage import layout
from parallax_walk.storage.ledger_reader import read_ledger, read_manifests
from parallax_walk.storage.marker_files import MARKER_NAME
from parallax_walk.storage.state_directory import StateDirectory, ensure_store_id
from parallax_walk.testbed.cluster.consortium import SCENARIO_FILE_NAME
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.scenario import Scenario
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.history import History
from tests.admin.consortia import run_command
from tests.admin.test_live_operations import OperatedCluster


class StoredCluster(OperatedCluster):
    def __init__(self, directory):
        super().__init__(directory)
        scenario = msgspec.json.decode((directory / SCENARIO_FILE_NAME).read_bytes(), type=Scenario)
        options = ClusterOptions(
            is_enrolled=True,
            edit_config=lambda config: replace(config, notes=NotesConfig(directory="notes")),
        )
        LocalCluster.__init__(self, scenario, directory, options)


@pytest.fixture(params=["0_1_0", "0_2_0"])
def expected(request, tmp_path):
    """Extract a release's consortium into `tmp_path`, and return what that release read from it."""
    with tarfile.open(Path(__file__).with_name(f"release_{request.param}.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return json.loads((tmp_path / "expected.json").read_text())


def describe_record(record):
    return [record.slot, record.kind.name, record.step, record.hash.hex()]


def load_weights(store, weights_hash):
    names = [n for n in store.list_blobs() if layout.parse_blob_name(n)[0] == weights_hash]
    # A segment can still hold the diff of a snapshot after that diff's base is deleted.
    name = min(names, key=lambda name: layout.parse_blob_name(name)[1] is not None)
    base_hash, blob = layout.parse_blob_name(name)[1], store.read_blob(name)
    return decode_weights(blob, base_hash and load_weights(store, base_hash))


def test_state_directories_keep_their_store_ids_ledgers_and_versions(expected, tmp_path):
    kinds = set()
    for site_id, site in expected["sites"].items():
        state_directory = tmp_path / "sites" / site_id / "state"
        # Once before the node has opened the directory, and once after any migration.
        for _ in range(2):
            assert run_command("audit", state_directory)["errors"] == []
            records = [row.record for row in read_ledger(state_directory)]
            assert list(map(describe_record, records)) == site["ledger"]
            assert len(read_manifests(state_directory)) == site["manifest_count"]
            with closing(StateDirectory(state_directory)) as store:
                assert store.store_id == site["store_id"]
                versions = layout.decode_versions(store.read_value(layout.VERSIONS_KEY))
                assert [[v.step, v.weights_hash.hex()] for v in versions] == site["versions"]
                for version in versions:
                    weights = load_weights(store, version.weights_hash)
                    if is_linear_hash(version.weights_hash):
                        weights = weights.name_linearly()
                    assert weights.weights_hash == version.weights_hash
        kinds.update(record.kind.name for record in records)
    assert {"UPDATE", "ROLLBACK", "RECOVER"} <= kinds


def get_spent_epsilon(budget, split, limit):
    spent = budget.get_spent_cost(split, PrivacySettings(epsilon=limit, delta=1e-7))
    return create_filter(limit, 1e-7).convert_to_epsilon(spent)


def test_notes_keep_their_splits_and_budgets_their_charges(expected, tmp_path):
    limits = [0.5 * 1.1**power for power in range(40)]
    for site_id, site in expected["sites"].items():
        site_directory = tmp_path / "sites" / site_id
        budget = PrivacyBudget(site_directory / "privacy-budget.sqlite")
        assert site["epsilon"]["training"] > 0
        with closing(NoteStore(site_directory / "notes")) as notes:
            for split, texts in site["notes"].items():
                indexes = range(notes.count_notes(split))
                assert sorted(notes.read_note(split, index) for index in indexes) == sorted(texts)
                assert {notes.read_note_start(split, i, 1 << 16) for i in indexes} == set(texts)
                # The releases reported the epsilon of the best order, and the filter fixes one.
                epsilons = [get_spent_epsilon(budget, split, limit) for limit in limits]
                assert min(epsilons) == pytest.approx(site["epsilon"][split], rel=0.01)


def test_authority_verifies_every_manifest_and_signs_a_successor(expected, tmp_path):
    authority = Authority(tmp_path / "authority")
    paths = sorted((authority.directory / "manifests").iterdir())
    serials = [authority.verify_manifest(path.read_bytes()).serial for path in paths]
    assert serials == list(range(1, expected["manifest_serial"] + 1))
    run_command("consortium", "pause", "--authority", authority.directory)
    assert authority.load_manifest().serial == expected["manifest_serial"] + 1


def test_extracted_backup_counts_as_a_restore(expected, tmp_path):
    with closing(StateDirectory(tmp_path / "sites" / "s000" / "state")) as store:
        assert store.continuity is Continuity.RESTORED


def check_upgraded_history(history, stored):
    """The charges of `stored` count exactly once, and the declaration has concealed no error."""
    assert {key: count for key, count in history.charges.items() if not key[0]} == stored.charges
    assert history.data_position > stored.data_position
    assert not history.incomplete_run_id and not history.restored_run_id
    accountant = create_filter(history.declaration.epsilon, history.declaration.delta)
    for split in SPLITS:
        charged_cost = History(history.charges).compute_cost(split, accountant)
        assert history.compute_cost(split, accountant) == pytest.approx(charged_cost)


def test_cluster_resumes_without_losing_a_saved_update(expected, tmp_path):
    # Give the extracted files the times of files that a node created and then wrote.
    modified_at = time.time() + 1
    for path in (*tmp_path.glob("sites/*/state/weights"), *tmp_path.glob("sites/*/state/*/*")):
        os.utime(path, (modified_at, modified_at))
    for path in tmp_path.glob("sites/*/state/state.db*"):
        if not path.with_name(MARKER_NAME).exists():
            os.utime(path, (modified_at, modified_at))

    paths = [tmp_path / "sites" / name / "privacy-budget.sqlite" for name in expected["sites"]]
    stored_histories = {path: PrivacyBudget(path).files.read_history() for path in paths}

    async def resume_cluster():
        cluster = StoredCluster(tmp_path)
        try:
            await cluster.start_nodes()
            # The upgrade steps require a declaration.
            for site_id in cluster.site_ids:
                options = ("--training-percent", 0, "--held-out-percent", 0)
                run_command("site", "declare-budget", cluster.get_config_path(site_id), *options)
            for site_id in cluster.site_ids:
                await cluster.wait_for_update(site_id)
            await cluster.apply_change("set", "walk.publish_interval_s=2")
            await cluster.wait_for_event("version_published", start_index=len(cluster.events))
            return await cluster.check_ledgers()
        finally:
            await cluster.stop_nodes()

    records = asyncio.run(resume_cluster())
    for site in expected["sites"].values():
        assert all(describe_record(records[row[0] - 1]) == row for row in site["ledger"])
    committed = [[record.step, record.weights_hash.hex()] for record in records]
    assert all(save in committed for save in expected["saved"])
    assert records[-1].generation == 1
    for path, stored in stored_histories.items():
        check_upgraded_history(PrivacyBudget(path).files.read_history(), stored)


@pytest.mark.parametrize("expected", ["0_4_0"], indirect=True)
@pytest.mark.parametrize(
    ("has_new_manifest", "has_state_directory"),
    [(False, False), (True, True), (True, False)],
)
def test_site_restored_to_its_legacy_enrolment_needs_a_declaration(
    expected, tmp_path, has_new_manifest, has_state_directory
):
    private_manifest = Authority(tmp_path / "authority").load_manifest()
    signed = (tmp_path / "authority/manifests/00000001.json").read_bytes()
    if has_new_manifest:
        ca_key = load_private_key(tmp_path / "authority/ca.key")
        signed = sign_manifest(decode_unverified_manifest(signed), ca_key)
    for directory in (tmp_path / "sites").iterdir():
        for name in ("state", "run"):
            shutil.rmtree(directory / name)
        for path in (*directory.glob("privacy-budget.*"), directory / "manifest.json"):
            path.unlink()
        (directory / "manifest.json").write_bytes(signed)
        if has_state_directory:
            ensure_store_id(directory / "state")
            with closing(sqlite3.connect(directory / "state/state.db")) as database:
                database.execute("PRAGMA user_version = 2")
    if has_state_directory:
        shutil.copytree(tmp_path / "sites/s000/state", tmp_path / "unused")
    cluster = StoredCluster(tmp_path)

    def read_history():
        config = load_node_config(cluster.get_config_path("s000"))
        return open_site_budget(config, private_manifest).files.read_history()

    async def run_first_exchange():
        try:
            await cluster.start_nodes()
            await cluster.wait_until(lambda: read_history().run_id, "a budget run")
        finally:
            await cluster.stop_nodes()

    asyncio.run(run_first_exchange())
    history = read_history()
    assert history.unknown_cause is UnknownCause.UNRECORDED_PERIOD
    config = load_node_config(cluster.get_config_path("s000"))
    notes = replace(config.notes, privacy_budget_file=str(tmp_path / "unused.sqlite"))
    config = replace(config, notes=notes, state_directory=str(tmp_path / "unused"))
    assert "declare-budget` once" in str(check_budget_files(config, private_manifest).error)
