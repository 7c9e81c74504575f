"""`doctor` passes a site only if its node would work, and reports what the links really use."""

import asyncio
import errno
import os
import shutil
import socket
from contextlib import closing
from datetime import UTC, datetime, timedelta
from pathlib import Path

import msgspec
import psutil
import pytest
from msgspec.structs import replace

from parallax_walk.admin import doctor
from parallax_walk.admin.authority import Authority
from parallax_walk.admin.members import get_newest_key
from parallax_walk.config.loading import load_node_config
from parallax_walk.config.model import ModelSpec
from parallax_walk.errors import ConfigurationError, StorageError
from parallax_walk.model import files
from parallax_walk.node.asyncio_host import open_store
from parallax_walk.node.certificate_monitor import CertificateMonitor
from parallax_walk.notes.withdrawals.restores import RESTORE_MESSAGE
from parallax_walk.protocol.forks import Fork
from parallax_walk.protocol.records import LedgerRow
from parallax_walk.storage import layout
from tests.admin.consortia import create_consortium, run_command


@pytest.fixture
def authority(tmp_path):
    return create_consortium(tmp_path, site_count=3)


@pytest.fixture
def config(authority, tmp_path):
    path = tmp_path / "sites/s0/node.toml"
    path.write_text('site_id = "s0"\n[participation]\ntrains = false\n')
    config = load_node_config(path)
    api = replace(config.api, listen_address="127.0.0.1:0")
    return replace(config, listen_address="127.0.0.1:0", api=api)


@pytest.fixture
def run_check(monkeypatch):
    def run_check(config, name):
        monkeypatch.setattr(doctor, "load_node_config", lambda _: config)
        # The checks end before any neighbor is probed.
        checks = doctor.run_checks(None)
        return next(check for check in checks if check.name in (name, "tcp"))

    return run_check


def create_certificate(authority, site, days):
    member = authority.load_manifest().sites[site]
    return authority.create_certificate(member.site_id, get_newest_key(member), timedelta(days))


@pytest.mark.parametrize(("days", "expected"), [(-0.5, "failed"), (5, "warning"), (90, "ok")])
def test_expiry_of_the_api_certificate(authority, config, run_check, days, expected):
    path = create_certificate(authority, 0, days)
    api = replace(config.api, tls_certificate_file=str(path), tls_key_file=config.key_file)
    assert run_check(replace(config, api=api), "api").status == expected


@pytest.mark.parametrize("device", ["meta", "hpu"])
def test_device_that_cannot_compute_fails(config, run_check, device):
    worker = replace(config.worker, device=device)
    assert run_check(replace(config, worker=worker), "device").status == "failed"


@pytest.mark.parametrize("name", ["listen_address", "api"])
def test_address_of_another_machine_fails(config, run_check, monkeypatch, name):
    def refuse_bind(*_):
        raise OSError(errno.EADDRNOTAVAIL, "Cannot assign requested address")

    monkeypatch.setattr(socket.socket, "bind", refuse_bind)
    assert "cannot listen on" in run_check(config, name).detail


def test_port_may_be_in_use_only_by_the_node(config, run_check):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        config = replace(config, listen_address=f"127.0.0.1:{listener.getsockname()[1]}")
        assert "is in use by" in run_check(config, "listen_address").detail
        with open(f"{config.state_directory}/state.db"):
            assert run_check(config, "listen_address").status == "ok"


def test_any_failure_of_a_download_is_a_configuration_error(monkeypatch):
    def refuse_download(*_, **__):
        raise RuntimeError("403 Forbidden")

    monkeypatch.setattr(files, "snapshot_download", refuse_download)
    with pytest.raises(ConfigurationError, match="cannot be downloaded: 403"):
        files.find_model_directory(ModelSpec("owner/model", 1, ()), None)


def test_certificate_of_another_site_does_not_postpone_the_expiry(authority, config):
    shutil.copy(create_certificate(authority, 0, 5), config.certificate_file)
    monitor = CertificateMonitor(config)
    for site, expected_days in ((1, 4), (0, 699)):
        shutil.copy(create_certificate(authority, site, 700), config.certificate_file)
        asyncio.run(monitor.reload_files())
        assert (monitor.get_expiry()[0] - datetime.now(UTC)).days == expected_days


def test_manifest_file_that_conflicts_with_the_stored_one_fails(
    authority, config, run_check, tmp_path, monkeypatch
):
    copy = Authority(shutil.copytree(authority.directory, tmp_path / "copy"))
    for item in (authority, copy):
        item.sign_successor(replace(item.load_manifest(), name=item.directory.name))
    monkeypatch.setattr(doctor, "read_value", lambda *_: authority.read_signed_manifest())
    check = run_check(replace(config, manifest_file=str(copy.manifest_file)), "manifest")
    assert check.status == "failed" and "conflict" in check.detail


@pytest.mark.parametrize(("host", "expected"), [("localhost", "failed"), ("127.0.0.2", "ok")])
def test_links_and_api_cannot_share_a_socket(config, run_check, host, expected):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    api = replace(config.api, listen_address=f"{host}:{port}")
    config = replace(config, listen_address=f"127.0.0.1:{port}", api=api)
    assert run_check(config, "listen_address").status == expected


def open_site_store(config):
    return closing(open_store(config, Path(config.manifest_file).read_bytes()))


def test_listener_of_another_user_is_the_node_only_while_its_state_is_locked(
    config, run_check, monkeypatch
):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        connections = [item._replace(pid=None) for item in psutil.net_connections("tcp")]
        monkeypatch.setattr(psutil, "net_connections", lambda _: connections)
        config = replace(config, listen_address=f"127.0.0.1:{listener.getsockname()[1]}")
        with open_site_store(config):
            assert run_check(config, "listen_address").status == "ok"
        assert run_check(config, "listen_address").status == "failed"


def test_directory_that_the_node_never_opens_may_belong_to_another_user(
    config, run_check, monkeypatch
):
    Path(config.state_directory, "lost+found").mkdir()
    monkeypatch.setattr(os, "access", lambda path, _: Path(path).name != "lost+found")
    assert run_check(config, "disk").status == "ok"


def test_unwritable_budget_directory_of_a_relay_fails(config, run_check, monkeypatch):
    assert run_check(config, "budget").status != "failed"
    directory = Path(config.notes.privacy_budget_file).parent
    monkeypatch.setattr(os, "access", lambda path, _: path != directory)
    check = run_check(config, "budget")
    assert (check.status, check.detail) == ("failed", f"{directory} is not a writable directory")


@pytest.mark.parametrize("pattern", ["state/weights", "last-run.*"])
def test_file_of_another_user_fails(config, run_check, monkeypatch, pattern):
    with open_site_store(config) as store:
        store.mark_continuous()
    assert run_check(config, "disk").status == "ok"
    (denied_path,) = Path(config.state_directory).parent.glob(pattern)
    monkeypatch.setattr(os, "access", lambda path, _: path != denied_path)
    check = run_check(config, "disk")
    assert (check.status, str(denied_path) in check.detail) == ("failed", True)


@pytest.mark.parametrize(
    ("key", "command"),
    [(layout.CONFLICTING_MANIFESTS_KEY, "reconcile"), (layout.FORK_KEY, "recover")],
)
def test_site_that_has_stopped_for_two_histories_fails(authority, config, run_check, key, command):
    run_command("consortium", "pause", "--authority", authority.directory)
    row = LedgerRow(authority.load_manifest().genesis, None)
    value = Fork(row, row) if key == layout.FORK_KEY else [authority.manifest_file.read_bytes()]
    assert run_check(config, "manifest").status == "ok"
    with open_site_store(config) as store:
        store.write_batch({key: msgspec.msgpack.encode(value)}, ())
    check = run_check(config, "manifest")
    assert check.status == "failed" and command in check.fix


def test_damaged_enrolment_file_of_a_relay_fails(config, run_check):
    path = Path(config.notes.privacy_budget_file).with_suffix(".enrolment.toml")
    path.write_text("")
    check = run_check(config, "consent")
    assert (check.status, str(path) in check.detail) == ("failed", True)


def test_relay_needs_no_recorded_enrolment(authority, config, run_check):
    run_command("consortium", "pause", "--authority", authority.directory)
    config = replace(config, manifest_file=str(authority.manifest_file))
    with open_site_store(config) as store:
        store.write_batch({layout.ACCEPTOR_KEY: b"state"}, ())
    check = run_check(config, "consent")
    assert (check.name, check.status) == ("consent", "ok")


def test_fix_for_a_missing_enrolment_starts_with_the_limits(authority, config, run_check):
    run_command("consortium", "pause", "--authority", authority.directory)
    participation = replace(config.participation, trains=True)
    config = replace(
        config, manifest_file=str(authority.manifest_file), participation=participation
    )
    with open_site_store(config) as store:
        store.write_batch({layout.ACCEPTOR_KEY: b"state"}, ())
    assert run_check(config, "consent").fix.startswith("set max_epsilon and max_delta")


def truncate_database(config):
    os.truncate(Path(config.state_directory, "state.db"), 8192)


@pytest.mark.parametrize("name", ["manifest", "consent"])
def test_fix_for_a_damaged_database_is_a_restart(config, run_check, name):
    truncate_database(config)
    check = run_check(config, name)
    assert check.status == "failed" and check.fix.startswith("restart the node")
    with open_site_store(config):
        assert run_check(config, name).status == "ok"


@pytest.mark.parametrize(("has_values_copy", "expected_epsilon"), [(True, 6), (False, 8)])
def test_declaration_with_a_damaged_database_uses_the_manifest_that_the_node_salvages(
    authority, config, tmp_path, has_values_copy, expected_epsilon
):
    setting = "training.privacy.epsilon=6"
    run_command("consortium", "set", setting, "--authority", authority.directory)
    values = {layout.MANIFEST_KEY: authority.read_signed_manifest()}
    with open_site_store(config) as store:
        store.write_batch(values | ({layout.VERSIONS_KEY: b""} if has_values_copy else {}), ())
    truncate_database(config)
    options = "--training-percent", 20, "--held-out-percent", 20
    status = run_command("site", "declare-budget", tmp_path / "sites/s0/node.toml", *options)
    assert status["epsilon_limit"] == expected_epsilon
    assert status["spent_share"] == pytest.approx(0.2)


@pytest.mark.parametrize("has_legacy_charges", [False, True])
def test_declaration_is_due_before_the_first_start_after_an_upgrade(
    authority, config, tmp_path, has_legacy_charges
):
    def check_privacy():
        return next(doctor._run_training_checks(config, authority.load_manifest(), False))

    assert check_privacy().status == "ok"
    if has_legacy_charges:
        fixture_path = Path(__file__).parents[1] / "releases" / "budget_0_3_0.sqlite"
        Path(config.notes.privacy_budget_file).write_bytes(fixture_path.read_bytes())
    else:
        with open_site_store(config) as store:
            store.write_batch({layout.MANIFEST_KEY: authority.read_signed_manifest()}, ())
    check = check_privacy()
    assert check.status == "failed" and "declare-budget` once" in check.detail
    options = "--training-percent", 0, "--held-out-percent", 0
    run_command("site", "declare-budget", tmp_path / "sites/s0/node.toml", *options)
    assert check_privacy().status == "ok"


def test_intact_database_that_cannot_be_read_is_not_skipped(config, monkeypatch):
    def fail_read(*_):
        raise StorageError("disk I/O error")

    monkeypatch.setattr(doctor, "read_value", fail_read)
    with pytest.raises(StorageError, match="disk I/O error"):
        doctor.load_site_manifest(config)


def test_unmounted_share_fails_if_the_node_would_not_start(
    config, run_check, tmp_path, monkeypatch
):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "run"))
    share, signed_manifest = tmp_path / "share", Path(config.manifest_file).read_bytes()
    share.mkdir()
    notes = replace(config.notes, privacy_budget_copies=(str(share / "budget"),))
    for started in (config, config := replace(config, notes=notes)):
        assert run_check(replace(config, notes=notes), "disk").status == "ok"
        with closing(open_store(started, signed_manifest)) as store:
            store.mark_continuous()
    assert run_check(config, "disk").status == "ok"
    share.rename(tmp_path / "unmounted")
    share.mkdir()
    shutil.rmtree(tmp_path / "run")
    check = run_check(config, "disk")
    assert check.status == "failed" and "mount the disk" in check.fix
    with pytest.raises(StorageError, match="mount the disk"):
        open_store(config, signed_manifest)


def test_restored_notes_get_no_advice_to_import(config, run_check, monkeypatch):
    def open_notes(_):
        raise ConfigurationError(RESTORE_MESSAGE)

    monkeypatch.setattr(doctor, "open_notes", open_notes)
    participation = replace(config.participation, trains=True)
    check = run_check(replace(config, participation=participation), "notes")
    assert check.status == "failed" and "--confirm-restore" in check.fix
