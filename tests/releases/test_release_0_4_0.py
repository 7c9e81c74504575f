"""What release 0.4.0 stored must open whole. Never regenerate the fixture."""

import json
import sqlite3
import tarfile
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.storage.marker_files import COUNT_MARKER_PREFIX, MARKER_NAME, get_birth_time_ns
from parallax_walk.storage.state_directory import (
    DATABASE_NAME,
    WRITE_COUNT_NAME,
    StateDirectory,
    append_checksum,
)
from tests.releases import test_stored_data as common

test_state_directories = common.test_state_directories_keep_their_store_ids_ledgers_and_versions
test_notes_and_budgets = common.test_notes_keep_their_splits_and_budgets_their_charges
test_authority = common.test_authority_verifies_every_manifest_and_signs_a_successor


@pytest.fixture
def expected(tmp_path):
    with tarfile.open(Path(__file__).with_name("release_0_4_0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return json.loads((tmp_path / "expected.json").read_text())


def adopt_extracted_files(state_directory):
    """Store the fingerprint of the extracted files, as if release 0.4.0 had run on them."""
    (count_marker_path,) = state_directory.glob(f"{COUNT_MARKER_PREFIX}*")
    fingerprint = []
    for path in (state_directory / MARKER_NAME, count_marker_path):
        fingerprint += [path.stat().st_ino, get_birth_time_ns(path)]
    fingerprint[1] = fingerprint[1] or (state_directory / MARKER_NAME).stat().st_ctime_ns
    fingerprint.append((state_directory / WRITE_COUNT_NAME).stat().st_ino)
    run = (bytes(16), fingerprint, bytes(state_directory.parent / "run"))
    row = append_checksum("marker", msgspec.msgpack.encode(run))
    with closing(sqlite3.connect(state_directory / DATABASE_NAME)) as database, database:
        database.execute("REPLACE INTO state VALUES (?, ?, ?)", row)


def test_copy_of_a_state_directory_counts_as_a_restore(expected, tmp_path):
    with closing(StateDirectory(tmp_path / "sites" / "s000" / "state")) as store:
        assert store.continuity is Continuity.RESTORED


def test_cluster_resumes_in_place_without_losing_a_saved_update(expected, tmp_path):
    for site_id in expected["sites"]:
        adopt_extracted_files(tmp_path / "sites" / site_id / "state")
    common.test_cluster_resumes_without_losing_a_saved_update(expected, tmp_path)
