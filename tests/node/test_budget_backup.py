"""No restore of whole machines refunds a release, and no restart or restore is charged for one."""

from contextlib import closing
from os import major, minor
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from parallax_walk.admin import changes
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.engine.reservations.client import Reservations
from parallax_walk.engine.reservations.messages import TableReply
from parallax_walk.errors import StorageError, WorkerError
from parallax_walk.node import asyncio_host
from parallax_walk.node.budget_backup import (
    CONFIRMATION_TIMEOUT_S,
    EXCHANGE_TIMEOUT_S,
)
from parallax_walk.node.budget_exchange import BudgetExchange, ExchangeRequest
from parallax_walk.node.evaluator import REPLY_TIMEOUT_S
from parallax_walk.node.trainer import PrivateVisit, WorkerTrainer
from parallax_walk.overlay.framing import MAX_FRAME_SIZE
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.reservation_table import SiteEntry
from parallax_walk.protocol.reservations import Guarantee, Reading
from parallax_walk.storage.layout import PENDING_RESTORE_KEY, RestoreEvidence
from parallax_walk.storage.state_directory import ensure_store_id
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget
from tests.node.budget_consortium import REPORT, SITE_COUNT, STEP, BudgetConsortium

LAST_SITE = SITE_COUNT - 1
RECOVERED = Reading(None, step_offset=2**60)
LARGE_STEP = Mechanism("training", 1.5, 1.0)


@pytest.fixture
def consortium(tmp_path, monkeypatch):
    consortium = BudgetConsortium(tmp_path, monkeypatch)
    assert consortium.release_result(STEP, 1)
    return consortium


def create_trainer(consortium):
    client = Mock(error=None)
    consent = Mock(get_refusal=lambda manifest: None, get_privacy_objection=lambda manifest: None)
    clock = consortium.hosts[0].clock
    return WorkerTrainer(
        client, clock, consent, consortium.manifest, consortium.backup, Mock(), Mock()
    ), client


@pytest.mark.parametrize("method", ["file_copy_and_reboot", "block_and_reboot"])
def test_each_restore_is_charged_its_reports_and_uncommitted_steps(consortium, method):
    backup = consortium.back_up_machine()
    for _ in range(3):
        assert consortium.release_result(REPORT) and consortium.release_result(STEP, 2)
        consortium.restore_machine(backup, method)
        consortium.start_node()
        consortium.check_recorded_spending()
        consortium.budget.verify_history(2)


def spend_budget(consortium):
    assert consortium.backup.get_refusal() is None
    while consortium.release_result(STEP):
        pass
    assert 0.98 < consortium.compute_true_shares()["training"] <= 1


def test_result_does_not_leave_while_only_a_minority_has_its_cost(consortium):
    backup = consortium.back_up_machine()
    consortium.charge_in_partition(LARGE_STEP, LAST_SITE)
    consortium.restore_machine(backup, "block_and_reboot")
    consortium.start_node(12)
    spend_budget(consortium)


def test_result_without_a_quorum_is_dropped_after_the_timeout(consortium):
    errors = []
    consortium.set_isolated([0], True)
    consortium.budget.charge_release(STEP, consortium.settings)
    consortium.backup.announce_spending(consortium.backup.restore_count, errors.append)
    consortium.loop.run_for(CONFIRMATION_TIMEOUT_S + 2)
    assert ["no majority" in str(error) for error in errors] == [True]


def test_disk_image_with_those_of_a_minority_hides_no_release(consortium):
    backup = consortium.back_up_machine()
    assert consortium.release_result(LARGE_STEP)
    consortium.stop_sites(consortium.sites)
    consortium.restore_sites([1], backup[1], "block_and_reboot")
    consortium.restore_machine(backup, "block_and_reboot")
    consortium.start_sites(range(1, LAST_SITE))
    consortium.start_node(12)
    expected = consortium.compute_true_shares()["training"]
    assert consortium.backup.get_status().spent_share == pytest.approx(expected)


@pytest.mark.parametrize("is_recovered", [False, True])
def test_disk_images_that_hide_a_large_cost_from_every_present_member(consortium, is_recovered):
    backup = consortium.back_up_machine()
    assert consortium.release_result(LARGE_STEP)
    consortium.stop_sites(consortium.sites)
    consortium.restore_sites(range(1, LAST_SITE), backup[1], "block_and_reboot")
    consortium.restore_machine(backup, "block_and_reboot")
    consortium.start_sites(range(1, LAST_SITE))
    consortium.start_node(15)
    if is_recovered:
        assert consortium.run_recover().may_have_lost_saved_updates
        consortium.wait_for_saves(3)
        consortium.stop_sites([0])
        consortium.start_node()
        assert "too few members" in consortium.backup.get_status().error
        assert "after a reboot" in consortium.budget.read_status(consortium.settings).error
    errors = []
    consortium.backup.announce_spending(consortium.backup.restore_count, errors.append)
    consortium.loop.run_for(5)
    assert None not in errors
    consortium.start_site(LAST_SITE)
    consortium.loop.run_for(15)
    if not is_recovered:
        assert consortium.run_recover().may_have_lost_saved_updates
        consortium.wait_for_saves(3)
    if refusal := consortium.backup.get_refusal():
        assert "declare-budget" in refusal
        consortium.budget.declare_spending({"training": 0.0}, consortium.settings)
        consortium.loop.run_for(2)
    spend_budget(consortium)
    consortium.check_recorded_spending()


def test_removal_of_the_absent_member_ends_the_wait_after_a_blackout_and_recovery(consortium):
    consortium.cut_power(consortium.sites)
    consortium.reboot_machine()
    consortium.start_sites(range(1, LAST_SITE))
    consortium.start_node(15)
    assert consortium.run_recover().may_have_lost_saved_updates
    consortium.wait_for_saves(3)
    manifest = changes.remove_site(consortium.manifest, f"s00{LAST_SITE}")
    consortium.sign_manifest(replace(manifest, serial=manifest.serial + 1))
    consortium.install_newest_manifest(0)
    consortium.loop.run_for(4)
    spend_budget(consortium)


@pytest.mark.parametrize("is_declared_before_start", [False, True])
def test_restored_site_needs_a_declaration_after_a_recovery(consortium, is_declared_before_start):
    backup = consortium.back_up_machine()
    assert consortium.release_result(STEP)
    consortium.restore_sites(consortium.sites, backup[1], "file_copy_and_reboot")
    consortium.restore_machine(backup)
    if is_declared_before_start:
        consortium.budget.declare_spending({"training": 0.3}, consortium.settings)
    consortium.start_sites(consortium.sites[1:])
    consortium.start_node()
    consortium.expect_recovery()
    consortium.loop.run_for(3)
    if not is_declared_before_start:
        assert not consortium.release_result(STEP)
        assert "was recovered" in consortium.backup.get_status().error
        consortium.budget.declare_spending({"training": 0.3}, consortium.settings)
        consortium.loop.run_for(2)
    assert consortium.release_result(STEP)
    assert consortium.backup.get_status().spent_share > 0.3


def restore_all_sites(consortium, backup):
    consortium.restore_sites(consortium.sites, backup[1], "file_copy_and_reboot")
    consortium.restore_machine(backup)


def recover_without_site(consortium):
    consortium.expect_pause()
    assert consortium.run_recover().may_have_lost_saved_updates
    consortium.wait_for_saves(3)


def start_and_recover(consortium):
    consortium.start_sites(consortium.sites[1:])
    consortium.start_node()
    consortium.expect_recovery()
    consortium.loop.run_for(3)


@pytest.mark.parametrize("is_declared_before_start", [False, True])
def test_disk_image_that_a_certificate_reveals_needs_a_declaration_after_a_recovery(
    consortium, is_declared_before_start
):
    disk_image = consortium.back_up_machine()
    consortium.wait_for_saves(3)
    replicas = [consortium.hosts[site].engine.replica for site in consortium.sites[1:]]

    def has_vote_in_newest_certificate():
        replica = max(replicas, key=lambda replica: replica.anchor.slot)
        return any(vote.site == 0 for vote in replica.committed.certificate.votes)

    assert consortium.loop.run_until(has_vote_in_newest_certificate, 60)
    later_backups = consortium.create_backups()
    assert consortium.release_result(LARGE_STEP)
    consortium.restore_sites(consortium.sites[1:], later_backups, "file_copy_and_reboot")
    consortium.restore_machine(disk_image, "block_and_reboot")
    if is_declared_before_start:
        consortium.budget.declare_spending({"training": 0.3}, consortium.settings)
    start_and_recover(consortium)
    assert consortium.release_result(STEP) == is_declared_before_start
    assert is_declared_before_start or "was recovered" in consortium.backup.get_status().error


def repeat_declaration(consortium):
    assert not consortium.release_result(STEP)
    assert consortium.backup.get_status().error.endswith("declare-budget` again")
    consortium.budget.declare_spending({"training": 0.5}, consortium.settings)
    consortium.loop.run_for(2)
    assert consortium.backup.get_status().spent_share == pytest.approx(0.5)
    assert consortium.release_result(STEP)
    assert consortium.get_reservation().run_id == consortium.budget.files.read_history().run_id


@pytest.mark.parametrize("epsilon", [6.0, 12.0])
def test_declaration_under_the_outdated_epsilon_of_a_backup_is_rejected(consortium, epsilon):
    backup, old_settings = consortium.back_up_machine(), consortium.settings
    consortium.set_privacy(epsilon=epsilon)
    consortium.restore_machine(backup)
    consortium.budget.declare_spending({"training": 0.5}, old_settings)
    consortium.start_node()
    repeat_declaration(consortium)


def test_declaration_from_a_backup_is_rejected(consortium):
    consortium.stop_sites([0])
    consortium.budget.declare_spending({"training": 0.2}, consortium.settings)
    backup = consortium.back_up_machine()
    consortium.start_node()
    assert consortium.release_result(LARGE_STEP)
    restore_all_sites(consortium, backup)
    start_and_recover(consortium)
    repeat_declaration(consortium)


def test_declaration_that_a_node_saw_before_a_restore_is_rejected(consortium):
    """A disk image keeps the marker file's ctime."""
    backup = consortium.back_up_machine()
    restore_all_sites(consortium, backup)
    consortium.budget.declare_spending({"training": 0.2}, consortium.settings)
    consortium.start_node()
    consortium.restore_sites([0], backup[1], "file_copy_and_reboot")
    start_and_recover(consortium)
    repeat_declaration(consortium)


def test_recovery_of_an_earlier_consortium_exempts_no_later_one(consortium):
    exchange = BudgetExchange(consortium.budget, Continuity.CONTINUOUS, None, 1.0)
    request = ExchangeRequest(RECOVERED, consortium.settings, b"earlier")
    assert exchange.exchange_spending(request, False).forecast
    consortium.loop.run_for(8)
    restore_all_sites(consortium, consortium.back_up_machine())
    start_and_recover(consortium)
    assert "was recovered" in consortium.backup.get_status().error


def test_outdated_copy_in_memory_does_not_replace_the_declaration(consortium, tmp_path):
    backup, copy = consortium.back_up_machine(), (tmp_path / "runtime" / "copy").read_bytes()
    assert consortium.release_result(LARGE_STEP)
    consortium.restore_sites(consortium.sites, backup[1], "file_copy_and_reboot")
    consortium.restore_machine(backup)
    (tmp_path / "runtime" / "copy").write_bytes(copy)
    consortium.start_sites(consortium.sites[1:])
    consortium.start_node()
    consortium.expect_recovery()
    consortium.loop.run_for(3)
    assert not consortium.release_result(STEP)
    assert "was recovered" in consortium.backup.get_status().error


@pytest.mark.parametrize("fault", [None, "unmounted", "hung"])
@pytest.mark.parametrize("method", ["file_copy_and_reboot", "empty_state"])
def test_restore_needs_a_declaration_whatever_its_first_process_stored(
    tmp_path, monkeypatch, method, fault
):
    consortium = BudgetConsortium(tmp_path, monkeypatch, has_share=True)
    backup = consortium.back_up_machine()
    assert consortium.release_result(STEP)
    consortium.restore_sites(consortium.sites, backup[1], "file_copy_and_reboot")
    consortium.restore_machine(backup, method)
    (tmp_path / "share" / "copy").unlink()
    consortium.start_sites(consortium.sites[1:])
    if fault:
        consortium.run_node_without_budget_files(fault)
    consortium.start_node()
    consortium.expect_recovery()
    consortium.loop.run_for(3)
    assert not consortium.release_result(STEP)
    assert "was recovered" in consortium.backup.get_status().error
    consortium.budget.declare_spending({"training": 0.3}, consortium.settings)
    consortium.loop.run_for(2)
    consortium.stop_sites([LAST_SITE])
    consortium.reboot_machine()
    consortium.start_node()
    assert consortium.release_result(STEP)


@pytest.mark.parametrize("is_enrolment_state_kept", [False, True])
def test_missing_database_is_recorded_as_a_restore(tmp_path, monkeypatch, is_enrolment_state_kept):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "runtime"))
    monkeypatch.setattr(asyncio_host, "verify_manifest", lambda *_: Mock(genesis=Mock(hash=b"a")))
    config = Mock(site_id="a", ca_file=__file__, state_directory=tmp_path / "state")
    config.certificate_file = tmp_path / "site.crt"
    config.notes = Mock(privacy_budget_file=tmp_path / "budget", privacy_budget_copies=())
    if is_enrolment_state_kept:
        ensure_store_id(config.state_directory)
    for _ in range(2):
        with closing(asyncio_host.open_store(config, b"")) as store:
            assert bool(store.read_value(PENDING_RESTORE_KEY)) != is_enrolment_state_kept
            assert store.continuity is not Continuity.RESTORED


@pytest.mark.parametrize("is_started_late", [False, True])
def test_site_that_is_initialized_again_after_every_member_lost_all_its_releases(
    tmp_path, monkeypatch, is_started_late
):
    consortium = BudgetConsortium(tmp_path, monkeypatch)
    backup = consortium.back_up_machine()
    assert consortium.release_result(STEP)
    consortium.restore_sites(consortium.sites, backup[1], "file_copy_and_reboot")
    consortium.restore_machine(backup, "empty_state")
    for path in (tmp_path / "site").iterdir():
        path.unlink()
    consortium.start_sites(consortium.sites[1:])
    if not is_started_late:
        consortium.start_node()
        consortium.expect_recovery()
    else:
        recover_without_site(consortium)
        consortium.start_node(12)
    consortium.loop.run_for(3)
    assert not consortium.release_result(STEP)
    assert "declare-budget" in consortium.backup.get_status().error
    consortium.budget.declare_spending({"training": 0.1}, consortium.settings)
    consortium.loop.run_for(2)
    assert consortium.release_result(STEP)


def add_site_again(consortium):
    manifest = consortium.manifest
    site, *other_sites = manifest.sites
    added = changes.add_site(manifest, replace(site, site_id="new"), ["s001"]).sites[-1]
    sites = (replace(added, site_id=site.site_id), *other_sites)
    consortium.sign_manifest(replace(manifest, serial=manifest.serial + 1, sites=sites))
    consortium.install_newest_manifest(1)
    consortium.start_node(12)


def test_site_that_was_added_after_a_recovery_trains_after_declaring_zero(tmp_path, monkeypatch):
    consortium = BudgetConsortium(tmp_path, monkeypatch)
    backup = consortium.back_up_machine()
    consortium.restore_sites(consortium.sites, backup[1], "file_copy_and_reboot")
    consortium.restore_machine(backup, "empty_state")
    for path in (tmp_path / "site").iterdir():
        path.unlink()
    consortium.start_sites(consortium.sites[1:])
    recover_without_site(consortium)
    add_site_again(consortium)
    assert not consortium.release_result(STEP)
    assert "with 0 if it has never trained" in consortium.backup.get_status().error
    consortium.budget.declare_spending({"training": 0.0, "held_out": 0.0}, consortium.settings)
    consortium.loop.run_for(2)
    assert consortium.release_result(STEP)


@pytest.mark.parametrize("evidence", [RestoreEvidence.LOST_STATE, RestoreEvidence.UNUSED_STATE])
def test_former_member_without_budget_files_needs_a_declaration(tmp_path, evidence):
    request = ExchangeRequest(RECOVERED, PrivacySettings(), b"a", has_lost_state=True)
    for process_evidence in (evidence, None):
        budget = PrivacyBudget(tmp_path / "budget")
        exchange = BudgetExchange(budget, Continuity.REBOOTED, process_evidence, 1.0)
        assert exchange.exchange_spending(request, False).needs_declaration
    budget.declare_spending({"training": 0.0}, request.settings)
    assert exchange.exchange_spending(request, False).status.error is None


def test_restored_site_that_is_added_again_after_a_recovery_needs_a_declaration(consortium):
    backup = consortium.back_up_machine()
    assert consortium.release_result(LARGE_STEP)
    consortium.restore_sites(consortium.sites, backup[1], "file_copy_and_reboot")
    consortium.restore_machine(backup, "empty_state")
    consortium.start_sites(consortium.sites[1:])
    recover_without_site(consortium)
    add_site_again(consortium)
    assert not consortium.release_result(STEP)
    assert "was recovered" in consortium.backup.get_status().error


@pytest.mark.parametrize("is_enrolment_private", [False, True])
def test_recovery_while_privacy_is_off_needs_a_declaration_after_any_enrolment(
    tmp_path, monkeypatch, is_enrolment_private
):
    consortium = BudgetConsortium(tmp_path, monkeypatch)
    guarantee = Guarantee(is_enrolment_private, 8.0, 1e-7)
    consortium.hosts[0].engine.reservations.announce_guarantee(guarantee)
    consortium.set_privacy(enabled=False)
    restore_all_sites(consortium, consortium.back_up_machine())
    start_and_recover(consortium)
    consortium.set_privacy(enabled=True)
    assert not consortium.release_result(STEP)
    consortium.budget.declare_spending({"training": 0.0}, consortium.settings)
    consortium.loop.run_for(2)
    assert consortium.release_result(STEP)


def test_site_that_is_added_while_privacy_is_off_needs_a_declaration_once_it_is_on(tmp_path):
    budget = PrivacyBudget(tmp_path / "budget")
    exchange = BudgetExchange(budget, Continuity.REBOOTED, RestoreEvidence.UNUSED_STATE, 1.0)
    request = ExchangeRequest(RECOVERED, PrivacySettings(enabled=False), b"a")
    assert not exchange.exchange_spending(request, False).forecast
    result = exchange.exchange_spending(request._replace(settings=PrivacySettings()), False)
    assert result.needs_declaration and "is new or restored" in result.status.error


def test_charge_before_the_first_exchange_after_catching_up_replaces_no_declaration(tmp_path):
    budget = PrivacyBudget(tmp_path / "budget")
    exchange = BudgetExchange(budget, Continuity.REBOOTED, RestoreEvidence.UNUSED_STATE, 1.0)
    request = ExchangeRequest(RECOVERED, PrivacySettings(), b"a")
    assert not exchange.exchange_spending(request._replace(reading=None), False).status.error
    budget.charge_release(STEP, request.settings)
    assert exchange.exchange_spending(request, False).needs_declaration


@pytest.mark.parametrize(
    ("evidence", "has_restore_marker"),
    [
        *((evidence, True) for evidence in (None, "reboot", "deleted_marker")),
        *((evidence, False) for evidence in (None, "remount", "zfs")),
    ],
)
def test_new_declaration_in_a_disk_image_is_rejected(
    tmp_path, monkeypatch, evidence, has_restore_marker
):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "runtime"))
    monkeypatch.setattr(asyncio_host, "verify_manifest", lambda *_: Mock(genesis=Mock(hash=b"a")))
    config = Mock(site_id="a", ca_file=__file__, state_directory=tmp_path / "state")
    config.certificate_file = tmp_path / "site.crt"
    config.notes = Mock(privacy_budget_file=tmp_path / "budget", privacy_budget_copies=())
    asyncio_host.open_store(config, b"").close()
    budget, settings = PrivacyBudget(tmp_path / "budget"), PrivacySettings()
    if evidence == "zfs":
        device = tmp_path.stat().st_dev
        (path := tmp_path / "mounts").write_text(f"1 1 {major(device)}:{minor(device)} - zfs pool")
        monkeypatch.setattr("parallax_walk.storage.mounts.MOUNT_TABLE_PATH", path)
    budget.declare_spending({"training": 0.1}, settings, has_restore_marker)
    if evidence == "reboot":
        (path := tmp_path / "boot_id").write_text("another boot")
        monkeypatch.setattr("parallax_walk.training.privacy.budget.KERNEL_BOOT_ID_PATH", path)
    elif evidence == "remount":
        monkeypatch.setattr("os.statvfs", lambda _: Mock(f_fsid=1))
    elif evidence == "deleted_marker":
        (tmp_path / "state" / "restore-marker").unlink()
    asyncio_host.open_store(config, b"").close()
    history = budget.files.read_history()
    budget.check_declaration(history, settings, is_restored=True)
    assert history.has_pending_declaration != bool(evidence)


def test_restart_leaves_the_spending_as_it_is(consortium):
    for delay_s in (0, 0.01, 3):
        consortium.budget.charge_release(REPORT, consortium.settings)
        consortium.backup.request_exchange()
        expected = consortium.budget.files.read_history()
        consortium.loop.run_for(delay_s)
        consortium.stop_sites([0])
        consortium.start_node()
        history = consortium.budget.files.read_history()
        assert (history.charges, history.bounds) == (expected.charges, {})


def test_restored_costs_are_exact_under_other_limits(consortium):
    backup = consortium.back_up_machine()
    for epsilon in (8.0, 7.5, 16.0):
        consortium.set_privacy(epsilon=epsilon)
        assert consortium.release_result(STEP)
    consortium.restore_machine(backup)
    consortium.start_node()
    for epsilon in (7.5, 2.0, 4.0, 8.0):
        consortium.set_privacy(epsilon=epsilon)
        consortium.check_recorded_spending()
    consortium.set_privacy(epsilon=1.0)
    assert (
        consortium.backup.get_status().spent_share >= consortium.compute_true_shares()["training"]
    )


def test_copy_that_appears_late_is_not_counted_twice(tmp_path, monkeypatch):
    consortium = BudgetConsortium(tmp_path, monkeypatch)
    backup = consortium.back_up_machine()
    assert consortium.release_result(STEP) and consortium.release_result(STEP)
    newest = consortium.budget.path.read_bytes()
    consortium.restore_machine(backup)
    consortium.start_node()
    assert consortium.release_result(STEP)
    consortium.budget.path.write_bytes(newest)
    consortium.loop.run_for(2)
    consortium.check_recorded_spending()


def test_visit_count_is_reserved_while_the_held_out_budget_is_exceeded(consortium):
    backup = consortium.back_up_machine()
    consortium.set_privacy(epsilon=12.0)
    assert consortium.release_result(Mechanism("held_out", 0.7, 1.0))
    consortium.set_privacy(epsilon=8.0)
    assert consortium.backup.get_status().held_out_spent_share > 1
    consortium.budget.verify_history(1)
    assert consortium.release_result(STEP, 2)
    consortium.restore_machine(backup)
    consortium.start_node()
    assert consortium.budget.files.read_history().visit_count == 2


def test_steps_without_privacy_are_not_missing_after_a_restore(consortium):
    backup = consortium.back_up_machine()
    consortium.set_privacy(enabled=False)
    trainer, client = create_trainer(consortium)
    trainer._scheduler = Mock(invoke_callback=lambda callback, result: callback(result))
    trainer.start_visit(consortium.manifest, None, 0, 1, Mock())
    client.start_visit.call_args.args[5](Mock(visit=Mock(step_count=4)))
    consortium.loop.run_for(1)
    consortium.restore_machine(backup)
    consortium.start_node()
    consortium.set_privacy(enabled=True)
    consortium.budget.verify_history(5)
    consortium.check_recorded_spending()


@pytest.mark.parametrize("error_type", [WorkerError, StorageError])
def test_update_is_dropped_if_its_charge_was_lost(consortium, error_type):
    outputs = []
    visit = PrivateVisit(consortium.backup, outputs.append, lambda *deltas: outputs.append(deltas))
    for path in (consortium.budget.path, *consortium.budget.copy_paths):
        path.unlink()
    if error_type is StorageError:
        consortium.budget.path.write_bytes(b"corrupt" * 100)
    visit.report_deltas("update", 1)
    visit.finish_visit("update")
    consortium.loop.run_for(1)
    assert [type(output) for output in outputs] == [error_type]


def test_no_visit_is_prepared_before_the_site_has_caught_up(consortium):
    consortium.stop_sites([0])
    consortium.start_node(duration_s=0)
    trainer, client = create_trainer(consortium)
    for is_caught_up in (False, True):
        trainer.prepare_visit(consortium.manifest, 1)
        assert client.prepare.called == is_caught_up
        consortium.loop.run_for(4)


@pytest.mark.parametrize("fault", ["unmounted", "hung"])
def test_unusable_copy_is_named_and_stops_only_the_releases(tmp_path, monkeypatch, fault):
    consortium, results = BudgetConsortium(tmp_path, monkeypatch, has_share=True), []
    assert consortium.release_result(STEP)
    trainer, client = create_trainer(consortium)
    consortium.set_share_mounted(fault != "unmounted")
    consortium.hung_jobs = [] if fault == "hung" else None
    consortium.loop.run_for(2)
    trainer.start_visit(consortium.manifest, None, 0, 0, results.append)
    consortium.loop.run_for(EXCHANGE_TIMEOUT_S + 3)
    assert [type(result) for result in results] == [StorageError]
    assert not client.start_visit.called and not trainer.is_ready()
    assert str(tmp_path / "share") in trainer.get_error() == trainer.get_budget_status().error
    assert trainer.get_budget_status().spent_share > 0
    jobs, consortium.hung_jobs = consortium.hung_jobs or [], None
    for job in jobs:
        consortium.run_job(*job)
    consortium.set_share_mounted(True)
    consortium.loop.run_for(2)
    assert trainer.is_ready() and consortium.release_result(STEP)


@pytest.mark.parametrize("method", ["file_copy_and_reboot", "block_and_reboot", "empty_state"])
def test_restored_site_continues_while_members_are_absent(consortium, method):
    backup = consortium.back_up_machine()
    assert consortium.release_result(LARGE_STEP) and consortium.release_result(REPORT)
    consortium.stop_sites([LAST_SITE - 1, LAST_SITE])
    consortium.restore_machine(backup, method)
    consortium.start_node(8)
    assert consortium.release_result(STEP)
    consortium.check_recorded_spending()


def test_restored_site_refuses_only_until_it_has_read_its_reservation(consortium):
    consortium.restore_machine(consortium.back_up_machine())
    consortium.start_node(0.002)
    backup = consortium.backup
    assert "once it has read its reservation" in backup.get_refusal() and backup.is_awaiting_replies
    assert consortium.loop.run_until(lambda: not backup.is_awaiting_replies, REPLY_TIMEOUT_S)
    assert backup.get_refusal() is None


def test_majority_has_the_cost_on_disk_before_the_first_part_of_an_update(consortium):
    site_counts = []

    def count_sites(*_):
        spent = consortium.budget.files.read_history().compute_totals(4)
        assert consortium.get_reservation().costs == spent
        expected = msgspec.msgpack.encode(consortium.get_reservation())
        disks = [machine.disk.synced_values.values() for machine in consortium.machines]
        site_counts.append(sum(any(expected in value for value in disk) for disk in disks))

    visit = PrivateVisit(consortium.backup, count_sites, count_sites)
    consortium.budget.charge_release(STEP, consortium.settings, 2)
    visit.report_deltas("update", 1)
    consortium.loop.run_for(3)
    assert [count > SITE_COUNT // 2 for count in site_counts] == [True]


def test_stopping_site_releases_nothing_after_closing_its_run(consortium):
    errors = []
    consortium.hosts[0].engine.drain()
    consortium.loop.run_for(0.1)
    assert consortium.budget.files.read_history().reservation_use.is_closed
    consortium.budget.charge_release(STEP, consortium.settings)
    consortium.backup.announce_spending(consortium.backup.restore_count, errors.append)
    consortium.loop.run_for(4)
    assert not errors


@pytest.mark.parametrize("has_backup", [False, True])
@pytest.mark.parametrize("was_moved_by_0_5_0", [False, True])
def test_moved_site_that_lost_its_files_gets_no_refund(
    consortium, monkeypatch, has_backup, was_moved_by_0_5_0
):
    backup, manifest = consortium.back_up_machine(), consortium.manifest
    assert consortium.release_result(LARGE_STEP)
    consortium.restore_machine(backup, "empty_state")
    if not has_backup:
        for path in consortium.budget.path.parent.iterdir():
            path.unlink()
    if was_moved_by_0_5_0:
        monkeypatch.setattr("parallax_walk.migrations.spending._count_genesis_fields", lambda _: 16)
        monkeypatch.setattr(Reservations, "own_entry", SiteEntry())
    sites = (replace(manifest.sites[0], move_count=1), *manifest.sites[1:])
    moved = replace(manifest, serial=manifest.serial + 1, sites=sites)
    consortium.machines[0].signed_manifest = consortium.sign_manifest(moved)
    consortium.install_newest_manifest(1)
    consortium.start_node(8)
    if was_moved_by_0_5_0:
        assert not consortium.release_result(STEP)
        assert "new index" in consortium.backup.get_refusal()
    else:
        consortium.check_recorded_spending()


def test_table_of_2000_sites_fits_in_a_frame(consortium):
    assert consortium.release_result(REPORT)
    table = consortium.hosts[1].engine.reservations.stored.table
    reply = TableReply(
        1, table.state, {f"{site:064}": table.entries["s000"] for site in range(2000)}
    )
    assert len(msgspec.msgpack.encode(reply)) < MAX_FRAME_SIZE / 10
