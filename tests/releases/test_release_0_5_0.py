"""What release 0.5.0 stored must open whole. Never regenerate the fixture."""

import asyncio
import json
import shutil
import tarfile
from pathlib import Path

import pytest

from parallax_walk.storage.last_run import LAST_RUN_PREFIX
from tests.releases import test_release_0_4_0 as previous
from tests.releases import test_stored_data as common

test_state_directories = common.test_state_directories_keep_their_store_ids_ledgers_and_versions
test_notes_and_budgets = common.test_notes_keep_their_splits_and_budgets_their_charges
test_authority = common.test_authority_verifies_every_manifest_and_signs_a_successor
test_copy_counts_as_a_restore = previous.test_copy_of_a_state_directory_counts_as_a_restore


@pytest.fixture
def expected(tmp_path):
    with tarfile.open(Path(__file__).with_name("release_0_5_0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return json.loads((tmp_path / "expected.json").read_text())


def adopt_extracted_files(site_directory):
    """Make the extracted site one that has stopped in place and was rebooted."""
    previous.adopt_extracted_files(site_directory / "state")
    shutil.rmtree(site_directory / "run")
    for path in site_directory.glob(f"{LAST_RUN_PREFIX}*"):
        path.unlink()


def test_private_cluster_resumes_in_place_without_a_declaration(expected, tmp_path):
    for site_id in expected["sites"]:
        adopt_extracted_files(tmp_path / "sites" / site_id)

    async def resume_cluster():
        cluster = common.StoredCluster(tmp_path)
        try:
            await cluster.start_nodes()
            for site_id in cluster.site_ids:
                await cluster.wait_for_update(site_id)
            return await cluster.check_ledgers()
        finally:
            await cluster.stop_nodes()

    records = asyncio.run(resume_cluster())
    for site in expected["sites"].values():
        assert all(common.describe_record(records[row[0] - 1]) == row for row in site["ledger"])
    committed = [[record.step, record.weights_hash.hex()] for record in records]
    assert all(save in committed for save in expected["saved"])
