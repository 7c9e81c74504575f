"""What release 0.3.0 added: encoded updates, lookahead, voter ids and restore markers."""

import json
import sqlite3
import tarfile
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from parallax_walk.adapter.codec import is_encoded_update
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.storage import layout
from parallax_walk.storage.ledger_reader import read_ledger
from parallax_walk.storage.marker_files import MARKER_NAME
from parallax_walk.storage.state_directory import (
    DATABASE_NAME,
    WRITE_COUNT_NAME,
    StateDirectory,
    append_checksum,
)
from tests.releases import test_stored_data as common

test_state_directories = common.test_state_directories_keep_their_store_ids_ledgers_and_versions
test_authority = common.test_authority_verifies_every_manifest_and_signs_a_successor


@pytest.fixture
def expected(tmp_path):
    with tarfile.open(Path(__file__).with_name("release_0_3_0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return json.loads((tmp_path / "expected.json").read_text())


def adopt_extracted_files(state_directory):
    """Store the inodes of the extracted files, as if release 0.3.0 had run on them."""
    count_path = state_directory / WRITE_COUNT_NAME
    count_path.write_bytes(count_path.read_bytes())
    marker = (state_directory / MARKER_NAME).stat()
    fingerprint = [marker.st_ino, marker.st_ctime_ns, count_path.stat().st_ino]
    row = append_checksum("marker", msgspec.msgpack.encode((bytes(16), fingerprint)))
    with closing(sqlite3.connect(state_directory / DATABASE_NAME)) as database, database:
        database.execute("REPLACE INTO state VALUES (?, ?, ?)", row)


def test_encoded_updates_of_private_lookahead_visits_give_the_weights_of_their_records(
    expected, tmp_path
):
    state_directory = tmp_path / "sites" / "s000" / "state"
    records = {row.record.weights_hash: row.record for row in read_ledger(state_directory)}
    visits = []
    with closing(StateDirectory(state_directory)) as store:
        for name in store.list_blobs():
            weights_hash, _ = layout.parse_blob_name(name)
            assert common.load_weights(store, weights_hash).weights_hash == weights_hash
            if is_encoded_update(store.read_blob(name)) and weights_hash in records:
                visits.append(records[weights_hash].visit)
    assert len(visits) == 2
    assert all(visit.loss is None and visit.ancestor is not None for visit in visits)


def test_copy_of_a_state_directory_counts_as_a_restore(expected, tmp_path):
    with closing(StateDirectory(tmp_path / "sites" / "s000" / "state")) as store:
        assert store.continuity is Continuity.RESTORED


def test_cluster_resumes_in_place_without_losing_a_saved_update(expected, tmp_path):
    for site_id in expected["sites"]:
        adopt_extracted_files(tmp_path / "sites" / site_id / "state")
    common.test_cluster_resumes_without_losing_a_saved_update(expected, tmp_path)
