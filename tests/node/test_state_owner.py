"""A wrong `site_id`, or another site's state directory with its copy of the privacy budget."""

import shutil
import tarfile
from contextlib import closing
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from parallax_walk.admin.doctor import run_checks
from parallax_walk.admin.training_check import open_site_budget
from parallax_walk.config.loading import load_node_config
from parallax_walk.errors import ConfigurationError
from parallax_walk.node.asyncio_host import open_store
from parallax_walk.node.site_identity import check_site_identity
from parallax_walk.notes.corpus import SPLITS
from parallax_walk.protocol.reservation_table import SiteEntry
from parallax_walk.protocol.reservations import Reservation
from parallax_walk.storage.layout import get_reservation_key
from parallax_walk.storage.state_directory import StateDirectory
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
        write_config(tmp_path / "sites" / site_id, site_id)
    return [load_node_config(tmp_path / f"sites/{site_id}/node.toml") for site_id in ("s0", "s1")]


def write_config(directory, site_id):
    text = f'site_id = "{site_id}"\n[participation]\ntrains = false\n'
    (directory / "node.toml").write_text(text)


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


@pytest.mark.parametrize("has_run", [False, True])
@pytest.mark.parametrize("site_id", ["s1", "so"])
def test_mistyped_site_id_is_named_as_the_cause_and_changes_nothing(configs, site_id, has_run):
    config, directory = configs[0], Path(configs[0].state_directory)
    if has_run:
        open_and_close_store(config)
    with pytest.raises(ConfigurationError, match='set site_id = "s0"') as error:
        open_and_close_store(replace(config, site_id=site_id))
    assert "state" not in error.value.fix
    write_config(directory.parent, site_id)
    [check] = run_checks(directory.parent / "node.toml")
    assert (check.status, check.fix) == ("failed", error.value.fix)
    open_and_close_store(config)
    assert (directory / OWNER_FILE_NAME).read_text() == "s0\n"


@pytest.mark.parametrize("has_certificate", [False, True])
def test_doctor_names_the_setting_for_another_sites_directory(configs, has_certificate):
    first, second = configs
    open_and_close_store(first)
    restore_state(first, second)
    if not has_certificate:
        Path(second.certificate_file).unlink()
    [check] = run_checks(Path(second.state_directory).with_name("node.toml"))
    assert "belongs to site 's0'" in check.detail and "set state_directory" in check.fix
    assert ("site_id" in check.fix) != has_certificate


def store_reservations(config, run_ids):
    """Leave the directory as release 0.6.0 would, after it has merged these sites' reservations."""
    costs = {split: {2: 1.0} for split in SPLITS}
    values = {
        get_reservation_key(index): msgspec.msgpack.encode(
            (site_id, SiteEntry(Reservation(costs, run_id)))
        )
        for index, (site_id, run_id) in enumerate(run_ids.items())
    }
    with closing(StateDirectory(Path(config.state_directory))) as store:
        store.write_batch(values, ())


def start_charged_run(config, manifest):
    charge_step(budget := open_site_budget(config, manifest))
    return budget.files.read_history().run_id


def test_backup_of_another_site_from_an_earlier_release_adds_no_charge(configs, manifest):
    first, second = configs
    run_id = start_charged_run(first, manifest)
    store_reservations(first, {"s0": run_id, "s1": run_id + 1})
    restore_state(first, second)
    for call in (open_and_close_store, lambda config: open_site_budget(config, manifest)):
        with pytest.raises(ConfigurationError, match="belongs to site 's0', not 's1'"):
            call(second)
    shutil.rmtree(second.state_directory)
    assert not open_site_budget(second, manifest).files.read_history().charges
    open_and_close_store(first)


@expect_failure("without a reservation or a proposal, the directory equals the site's own")
def test_backup_from_an_earlier_release_without_evidence_adds_no_charge(configs, manifest):
    first, second = configs
    start_charged_run(first, manifest)
    restore_state(first, second)
    try:
        open_and_close_store(second)
    except ConfigurationError:
        return
    check_known_bug(not open_site_budget(second, manifest).files.read_history().charges)


def test_directory_that_a_site_took_over_under_an_earlier_release_still_opens(configs, manifest):
    first, second = configs
    first_run_id = start_charged_run(first, manifest)
    restore_state(first, second)
    store_reservations(second, {"s0": first_run_id, "s1": start_charged_run(second, manifest)})
    open_and_close_store(second)


@pytest.mark.parametrize("release", ["0_4_0", "0_5_0"])
def test_own_proposal_shows_the_owner_of_a_directory_without_reservations(tmp_path, release):
    with tarfile.open(Path(__file__).parents[1] / f"releases/release_{release}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    directory = tmp_path / "sites/s001"
    write_config(directory, "s001")
    config = load_node_config(directory / "node.toml")
    check_site_identity(config)
    with pytest.raises(ConfigurationError, match="belongs to site 's002', not 's001'"):
        check_site_identity(replace(config, state_directory=str(tmp_path / "sites/s002/state")))
