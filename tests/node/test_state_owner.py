"""A restore of another site's state directory, which has a copy of that site's privacy budget."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from parallax_walk.admin.training_check import open_site_budget
from parallax_walk.config.loading import load_node_config
from parallax_walk.errors import ConfigurationError
from parallax_walk.node.asyncio_host import open_store
from parallax_walk.storage.state_owner import OWNER_FILE_NAME
from tests.admin.consortia import create_consortium
from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.training.test_copy_owners import charge_step


@pytest.fixture
def manifest(tmp_path, monkeypatch):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path))
    return create_consortium(tmp_path, site_count=3).load_manifest()


@pytest.fixture
def configs(manifest, tmp_path):
    for site_id in ("s0", "s1"):
        text = f'site_id = "{site_id}"\n[participation]\ntrains = false\n'
        (tmp_path / f"sites/{site_id}/node.toml").write_text(text)
    return [load_node_config(tmp_path / f"sites/{site_id}/node.toml") for site_id in ("s0", "s1")]


def open_and_close_store(config):
    open_store(config, Path(config.manifest_file).read_bytes()).close()


def restore_state(source, destination):
    shutil.rmtree(destination.state_directory)
    shutil.copytree(source.state_directory, destination.state_directory)


def test_node_and_commands_refuse_the_state_directory_of_another_site(configs, manifest):
    for config in configs:
        open_and_close_store(config)
        assert charge_step(open_site_budget(config, manifest)) == 1
    first, second = configs
    restore_state(first, second)
    for call in (open_and_close_store, lambda config: open_site_budget(config, manifest)):
        with pytest.raises(ConfigurationError, match="belongs to site 's0', not 's1'"):
            call(second)
    shutil.rmtree(second.state_directory)
    open_and_close_store(second)
    assert charge_step(open_site_budget(second, manifest)) == 2


def test_start_with_a_wrong_site_id_does_not_claim_the_directory(configs):
    open_and_close_store(replace(configs[0], site_id="s1"))
    open_and_close_store(configs[0])
    assert Path(configs[0].state_directory, OWNER_FILE_NAME).read_text() == "s0\n"


@expect_failure("release 0.6.0 names the site neither in the directory nor in the budget's copy")
def test_backup_of_another_site_from_an_earlier_release_adds_no_charge(configs, manifest):
    first, second = configs
    charge_step(open_site_budget(first, manifest))
    restore_state(first, second)
    try:
        open_and_close_store(second)
    except ConfigurationError:
        return
    check_known_bug(not open_site_budget(second, manifest).files.read_history().charges)
