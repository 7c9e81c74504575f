"""All enrolments that use the same notes spend one privacy budget."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import PrivacyBudgetError, StorageError
from parallax_walk.node.budget_exchange import BudgetExchange, ExchangeRequest
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.reservations import Reading
from parallax_walk.storage import spending_file
from parallax_walk.storage.layout import RestoreEvidence
from parallax_walk.storage.spending_file import SPENDING_FILE_NAME, create_spending_file
from parallax_walk.training.privacy import shared_spending
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import (
    Mechanism,
    PrivacyBudget,
    add_budget_copies,
    open_budget,
)
from parallax_walk.training.privacy.history import History
from tests.node.budget_consortium import BudgetConsortium
from tests.notes.note_files import encode_json_lines, run_prepare

SETTINGS, STEP = PrivacySettings(), Mechanism("training", 2.0, 0.5)
ACCOUNTANT = create_filter(SETTINGS.epsilon, SETTINGS.delta)
STEP_SHARE = ACCOUNTANT.compute_cost(STEP.sample_rate, STEP.noise_multiplier) / ACCOUNTANT.limit
MAX_STEP_COUNT = int(1 / STEP_SHARE)


@pytest.fixture
def notes_directory(tmp_path, monkeypatch):
    """The runtime directory does not exist, as if every copy were on another machine."""
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "run"))
    (directory := tmp_path / "hospital" / "notes").mkdir(parents=True)
    create_spending_file(directory, None)
    return directory


def enrol_site(site_directory, notes_directory, consortium=None):
    site_directory.mkdir(exist_ok=True)
    notes = NotesConfig(str(notes_directory), privacy_budget_file=str(site_directory / "budget"))
    config = NodeConfig("site", notes, state_directory=str(site_directory / "state"))
    return open_budget(
        add_budget_copies(config, (consortium or site_directory.name).encode()).notes
    )


def charge_steps(budget, max_count=100, settings=SETTINGS, mechanism=STEP):
    """Return the number of steps that the budget has granted."""
    count = 0
    with contextlib.suppress(PrivacyBudgetError):
        while count < max_count:
            budget.charge_release(mechanism, settings)
            count += 1
    return count


def share_spending(budget, settings=SETTINGS):
    """Do what a running node does."""
    with budget.files.edit_history() as history:
        budget.share_spending(history, settings, history.other_enrolment_ids)


def witness_enrolments(*budgets):
    """Do what running nodes do until every consortium has recorded the other enrolments."""
    for budget in budgets * 3:
        share_spending(budget)


def restore_directory(backup, directory):
    shutil.rmtree(directory)
    shutil.copytree(backup, directory)


@pytest.mark.parametrize("split", ["training", "held_out"])
@pytest.mark.parametrize("operation", [None, shutil.move, shutil.copytree])
def test_second_consortium_gets_the_rest(tmp_path, notes_directory, operation, split):
    mechanism = STEP._replace(split=split)
    first = enrol_site(tmp_path / "first", notes_directory)
    charge_steps(first, 5, mechanism=mechanism)
    witness_enrolments(enrol_site(tmp_path / "second", notes_directory), first)
    if operation:
        notes_directory = operation(notes_directory, tmp_path / "other")
    second = enrol_site(tmp_path / "second", notes_directory)
    assert charge_steps(second, mechanism=mechanism) == MAX_STEP_COUNT - 5


def test_visits_of_all_enrolments_count_towards_the_plan(tmp_path, notes_directory):
    first, second = (enrol_site(tmp_path / name, notes_directory) for name in ("first", "second"))
    witness_enrolments(first, second)
    for budget, position in ((first, 1), (first, 2), (second, 1)):
        budget.charge_release(STEP, SETTINGS, position)
        budget.verify_history(position)
        share_spending(budget)
    assert second.shared.count_visits(second.files.read_history(), SETTINGS) == 3


def test_status_names_the_other_use_and_writes_nothing(tmp_path, notes_directory):
    first = enrol_site(tmp_path / "first", notes_directory)
    charge_steps(first, 5)
    second = enrol_site(tmp_path / "second", notes_directory)
    assert str(first.path) in second.read_status(SETTINGS).error
    assert not list((tmp_path / "second").iterdir())
    witness_enrolments(second, first)
    status = second.read_status(SETTINGS)
    assert status.spent_share == pytest.approx(5 * STEP_SHARE)
    assert status.epsilon == pytest.approx(first.read_status(SETTINGS).epsilon)
    assert str(first.path) in status.describe_spending()


@pytest.mark.parametrize("is_copy", [False, True])
def test_concurrent_consortia_spend_one_budget(tmp_path, notes_directory, is_copy):
    budgets = [
        enrol_site(
            tmp_path / name,
            shutil.copytree(notes_directory, tmp_path / f"{name}-notes")
            if is_copy
            else notes_directory,
        )
        for name in "abcd"
    ]
    witness_enrolments(*budgets)
    with ThreadPoolExecutor(len(budgets)) as executor:
        assert sum(executor.map(charge_steps, budgets)) == MAX_STEP_COUNT


def test_replacement_directory_shares_the_budget_of_its_predecessor(tmp_path):
    export = encode_json_lines([{"text": "cough"}])
    run_prepare(tmp_path, "a.jsonl", export)
    previous_directory = (tmp_path / "out").rename(tmp_path / "previous")
    first = enrol_site(tmp_path / "first", previous_directory)
    charge_steps(first, 3)
    run_prepare(tmp_path, "a.jsonl", export)
    charge_steps(first, 2)
    witness_enrolments(second := enrol_site(tmp_path / "second", tmp_path / "out"), first)
    assert charge_steps(second) == MAX_STEP_COUNT - 5
    assert charge_steps(first) == 0


def test_copy_without_its_original_is_refused_until_the_first_node_runs(tmp_path, notes_directory):
    charge_steps(enrol_site(tmp_path / "first", notes_directory), 2)
    copy = shutil.copytree(notes_directory, tmp_path / "copy")
    charge_steps(enrol_site(tmp_path / "first", notes_directory), 3)
    shutil.rmtree(notes_directory)
    second = enrol_site(tmp_path / "second", copy)
    assert charge_steps(second) == 0
    assert "declare-budget" in second.read_status(SETTINGS).error
    witness_enrolments(second, enrol_site(tmp_path / "first", copy))
    assert charge_steps(second) == MAX_STEP_COUNT - 5


@pytest.mark.parametrize("method", ["whole_directory", "in_place", "disk_image"])
def test_restored_site_that_enrols_anew_must_declare(
    tmp_path, notes_directory, monkeypatch, method
):
    site_directory = notes_directory.parent
    charge_steps(enrol_site(site_directory, notes_directory, "first"), 2)
    backup = shutil.copytree(site_directory, tmp_path / "backup")
    if method == "whole_directory":
        restore_directory(backup, site_directory)
    elif method == "in_place":
        (backup / "notes" / SPENDING_FILE_NAME).replace(notes_directory / SPENDING_FILE_NAME)
    else:
        monkeypatch.setattr(shared_spending, "_read_boot_id", lambda: "another boot")
    second = enrol_site(site_directory, notes_directory, "second")
    share_spending(second)
    assert charge_steps(second) == 0
    second.declare_spending({"training": 5 * STEP_SHARE, "held_out": 0}, SETTINGS)
    assert charge_steps(second) == MAX_STEP_COUNT - 5


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("is_declared", [False, True])
def test_entry_of_a_stopped_enrolment_is_unknown_after_a_possible_disk_image(
    tmp_path, notes_directory, monkeypatch, is_rebooted, is_declared
):
    running, stopped = (enrol_site(tmp_path / name, notes_directory) for name in ("a", "b"))
    witness_enrolments(running, stopped)
    assert [charge_steps(budget, 2) for budget in (running, stopped)] == [2, 2]
    if is_rebooted:
        monkeypatch.setattr(shared_spending, "_read_boot_id", lambda: "another boot")
    else:
        monkeypatch.setattr(spending_file, "get_mount_identity", lambda _: [0])
    share_spending(running)
    assert charge_steps(running) == 0
    if is_declared:
        running.declare_spending({"training": 4 * STEP_SHARE, "held_out": 0}, SETTINGS)
        monkeypatch.setattr(shared_spending, "_read_boot_id", lambda: "a later boot")
    else:
        monkeypatch.setattr(History, "is_verified", True)
        share_spending(stopped)
    assert charge_steps(running) == MAX_STEP_COUNT - 4


def test_backup_from_before_the_first_use_is_refused_in_the_same_boot(tmp_path, notes_directory):
    (tmp_path / "run").mkdir()
    site_directory = notes_directory.parent
    backup = shutil.copytree(site_directory, tmp_path / "backup")
    charge_steps(enrol_site(site_directory, notes_directory, "first"), 2)
    restore_directory(backup, site_directory)
    assert charge_steps(enrol_site(site_directory, notes_directory, "second")) == 0


@pytest.mark.parametrize("is_file_deleted", [False, True])
def test_new_enrolment_with_the_same_budget_file_counts_it_once(
    tmp_path, notes_directory, is_file_deleted
):
    site_directory = notes_directory.parent
    charge_steps(enrol_site(site_directory, notes_directory, "first"), 5)
    if is_file_deleted:
        (site_directory / "budget").unlink()
    second = enrol_site(site_directory, notes_directory, "second")
    share_spending(second)
    restore_directory(shutil.copytree(notes_directory, tmp_path / "backup"), notes_directory)
    assert charge_steps(second) == MAX_STEP_COUNT - 5


def test_new_import_at_the_same_path_forgets_no_enrolment(tmp_path, notes_directory, monkeypatch):
    first, second = (enrol_site(tmp_path / name, notes_directory) for name in ("first", "second"))
    witness_enrolments(first, second)
    monkeypatch.setattr(History, "is_verified", True)
    assert charge_steps(first, 4) + charge_steps(second, 1) == 5
    shutil.rmtree(notes_directory)
    notes_directory.mkdir()
    create_spending_file(notes_directory, None)
    assert charge_steps(second) == 0
    share_spending(first)
    assert charge_steps(second) == MAX_STEP_COUNT - 5


def test_stricter_consortium_counts_the_other_at_its_own_order(tmp_path, notes_directory):
    first, stricter = enrol_site(tmp_path / "first", notes_directory), PrivacySettings(epsilon=5)
    witness_enrolments(first, second := enrol_site(tmp_path / "second", notes_directory))
    charge_steps(first, 3)
    assert charge_steps(second, settings=stricter) == 0
    share_spending(first)
    expected = first.read_status(stricter).spent_share
    assert second.read_status(stricter).spent_share == pytest.approx(expected)


def test_declaration_of_100_percent_holds_for_a_weaker_consortium(tmp_path, notes_directory):
    first = enrol_site(tmp_path / "first", notes_directory)
    first.declare_spending({"training": 1, "held_out": 0}, SETTINGS)
    share_spending(first)
    witness_enrolments(second := enrol_site(tmp_path / "second", notes_directory), first)
    assert charge_steps(second, settings=PrivacySettings(epsilon=20)) == 0


def start_first_consortium(tmp_path, monkeypatch):
    """Its site has released five steps without a spending file, as under an earlier release."""
    consortium = BudgetConsortium(tmp_path, monkeypatch)
    assert all(consortium.release_result(STEP) for _ in range(5))
    consortium.stop_sites([0])
    (notes_directory := tmp_path / "site" / "notes").mkdir()
    path, copy_paths = consortium.budget.path, consortium.budget.copy_paths
    shared = shared_spending.SharedSpending(path, str(notes_directory), "first")
    consortium.budget = PrivacyBudget(path, copy_paths, shared)
    consortium.start_node()
    return consortium, notes_directory


def restore_disk_image(consortium, image, monkeypatch):
    consortium.restore_machine(image, "block_and_reboot")
    for path in (consortium.directory / "runtime").iterdir():
        path.unlink()
    monkeypatch.setattr(shared_spending, "_read_boot_id", lambda: "another boot")
    consortium.start_node()


def test_node_records_a_budget_file_of_an_earlier_release_without_a_charge(tmp_path, monkeypatch):
    consortium, notes_directory = start_first_consortium(tmp_path, monkeypatch)
    share_spending(second := enrol_site(tmp_path / "second", notes_directory))
    consortium.loop.run_for(4)
    assert charge_steps(second) == MAX_STEP_COUNT - 5
    consortium.loop.run_for(2)
    assert consortium.backup.get_status().spent_share == pytest.approx(MAX_STEP_COUNT * STEP_SHARE)


def test_second_enrolment_waits_until_the_first_consortium_has_witnessed_it(tmp_path, monkeypatch):
    consortium, notes_directory = start_first_consortium(tmp_path, monkeypatch)
    consortium.set_isolated([0], True)
    share_spending(second := enrol_site(tmp_path / "second", notes_directory))
    consortium.loop.run_for(5)
    assert charge_steps(second) == 0
    assert "has not recorded this enrolment" in second.read_status(SETTINGS).error
    consortium.set_isolated([0], False)
    consortium.loop.run_for(15)
    assert charge_steps(second) == MAX_STEP_COUNT - 5


def test_paused_consortium_records_a_second_enrolment(tmp_path, monkeypatch):
    consortium, notes_directory = start_first_consortium(tmp_path, monkeypatch)
    manifest = consortium.manifest
    walk = replace(manifest.walk, paused=True)
    consortium.sign_manifest(replace(manifest, serial=manifest.serial + 1, walk=walk))
    consortium.install_newest_manifest(0)
    consortium.loop.run_for(150)
    share_spending(second := enrol_site(tmp_path / "second", notes_directory))
    consortium.loop.run_for(15)
    assert charge_steps(second) == MAX_STEP_COUNT - 5


def test_enrolment_that_has_not_reached_its_members_stops_no_other(tmp_path, notes_directory):
    first, second = (enrol_site(tmp_path / name, notes_directory) for name in ("first", "second"))
    assert charge_steps(first, 2) == 2
    exchange = BudgetExchange(second, Continuity.REBOOTED, RestoreEvidence.LOST_STATE, 1.0)
    assert exchange.exchange_spending(ExchangeRequest(None, SETTINGS, b""), True).status.error
    assert charge_steps(first, 2) == 2
    exchange.exchange_spending(ExchangeRequest(Reading(None), SETTINGS, b""), True)
    assert charge_steps(second) == 0
    witness_enrolments(first, second)
    assert charge_steps(second) == MAX_STEP_COUNT - 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the two uses share no file")
def test_unrelated_imports_of_one_export_share_the_budget(tmp_path, monkeypatch):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "run"))
    export, counts = encode_json_lines([{"mrn": "1", "text": "cough"}]), []
    for name in ("first", "second"):
        (tmp_path / name).mkdir()
        run_prepare(tmp_path / name, "export.jsonl", export)
        counts.append(charge_steps(enrol_site(tmp_path / name, tmp_path / name / "out")))
    assert sum(counts) <= MAX_STEP_COUNT


@pytest.mark.parametrize("is_declared", [False, True])
def test_image_from_before_the_second_enrolment_refunds_nothing(tmp_path, monkeypatch, is_declared):
    consortium, notes_directory = start_first_consortium(tmp_path, monkeypatch)
    image = consortium.back_up_machine()
    share_spending(second := enrol_site(tmp_path / "second", notes_directory))
    consortium.loop.run_for(4)
    assert charge_steps(second, 10) == 10
    for _ in range(2):
        restore_disk_image(consortium, image, monkeypatch)
        assert "lost in a restore" in consortium.backup.get_refusal()
        assert charge_steps(consortium.budget) == 0
    if is_declared:
        consortium.budget.declare_spending({"training": 15 * STEP_SHARE, "held_out": 0}, SETTINGS)
    else:
        share_spending(second)
    consortium.loop.run_for(4)
    assert sum(consortium.release_result(STEP) for _ in range(10)) == MAX_STEP_COUNT - 15


def test_false_handover_exceeds_the_budget_by_at_most_the_second_use(tmp_path, monkeypatch):
    """The operator declares that the first node never runs again, and then restores it."""
    consortium, notes_directory = start_first_consortium(tmp_path, monkeypatch)
    image = consortium.back_up_machine()
    consortium.stop_sites([0])
    second = enrol_site(tmp_path / "second", notes_directory)
    assert charge_steps(second) == 0
    second.declare_spending({"training": 0, "held_out": 0}, SETTINGS)
    assert charge_steps(second) == MAX_STEP_COUNT - 5
    restore_disk_image(consortium, image, monkeypatch)
    assert charge_steps(consortium.budget) <= MAX_STEP_COUNT - 5


def test_corrupt_spending_file_stops_releases(tmp_path, notes_directory):
    charge_steps(enrol_site(tmp_path / "first", notes_directory), 10)
    path = notes_directory / SPENDING_FILE_NAME
    path.write_text(path.read_text().replace('": 1.', '": 0.'))
    with pytest.raises(StorageError, match="is corrupt"):
        charge_steps(enrol_site(tmp_path / "second", notes_directory))


def test_spending_file_stays_valid_when_a_release_appends_a_field(
    tmp_path, notes_directory, monkeypatch
):
    charge_steps(budget := enrol_site(tmp_path / "first", notes_directory), 3)

    class LaterSpending(spending_file.NotesSpending):
        later_field: int = 0

    class LaterContents(spending_file._Contents):
        spending: LaterSpending

    monkeypatch.setattr(spending_file, "_Contents", LaterContents)
    assert charge_steps(budget) == MAX_STEP_COUNT - 3


def test_crash_during_a_write_is_no_restore(tmp_path, notes_directory, monkeypatch):
    write_file = spending_file.write_file

    def write_and_crash(*arguments, **options):
        write_file(*arguments, **options)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(spending_file, "write_file", write_and_crash)
        charge_steps(enrol_site(tmp_path / "first", notes_directory))
    second = enrol_site(tmp_path / "second", notes_directory)
    assert "has not recorded this enrolment" in second.read_status(SETTINGS).error
    second.declare_spending({"training": 0, "held_out": 0}, SETTINGS)
    assert charge_steps(second) == MAX_STEP_COUNT - 1
