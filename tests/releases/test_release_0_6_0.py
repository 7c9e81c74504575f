"""What release 0.6.0 stored must open whole. Never regenerate the fixture."""

import json
import tarfile
from pathlib import Path

import pytest

from tests.admin.consortia import run_command
from tests.releases import test_release_0_5_0 as previous

test_state_directories = previous.test_state_directories
test_notes_and_budgets = previous.test_notes_and_budgets
test_authority = previous.test_authority
test_copy_counts_as_a_restore = previous.test_copy_counts_as_a_restore


@pytest.fixture
def expected(tmp_path):
    with tarfile.open(Path(__file__).with_name("release_0_6_0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return json.loads((tmp_path / "expected.json").read_text())


def test_private_cluster_resumes_without_a_declaration(expected, tmp_path):
    # Extracted notes are a copy, which release 0.6.0 also refuses until it is confirmed.
    for site_id in expected["sites"]:
        site_directory = tmp_path / "sites" / site_id
        config_path = site_directory / "node.toml"
        config_path.write_text(f'site_id = "{site_id}"\n[notes]\ndirectory = "notes"\n')
        options = ("--config", config_path, "--confirm-restore")
        run_command("data", "erase", site_directory / "notes", *options)
        config_path.unlink()
    previous.test_private_cluster_resumes_in_place_without_a_declaration(expected, tmp_path)
