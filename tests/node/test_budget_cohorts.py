"""New patients get a budget of their own, and nobody gets a second one."""

import contextlib
import itertools
import shutil
from random import Random
from unittest.mock import Mock

import pytest

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import ConfigurationError, PrivacyBudgetError, WorkerError
from parallax_walk.notes.corpus import SPLITS
from parallax_walk.protocol.reservations import Cohort
from parallax_walk.training.contribution import CohortStatus
from parallax_walk.training.privacy import cohorts
from parallax_walk.training.privacy.budget import Mechanism, open_budget
from tests.node import cohort_site
from tests.node.budget_consortium import STEP, BudgetConsortium
from tests.node.cohort_site import SETTINGS, Enrolment, Hospital, copy_directory
from tests.notes.note_files import run_data_command

ONLY_TRAINING = ("--held-out-fraction", 0)


@pytest.fixture
def hospital(tmp_path, monkeypatch):
    monkeypatch.setattr(cohorts, "MIN_COHORT_SIZE", 3)
    (tmp_path / "runtime").mkdir()
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "runtime"))
    return Hospital(tmp_path)


@pytest.fixture
def site(hospital):
    """Has spent the budget of four patients."""
    names = hospital.admit_patients(4, *ONLY_TRAINING)
    site = Enrolment(hospital)
    assert site.spend_budget() == set(names)
    return site


def admit_patients(hospital, count=3):
    return set(hospital.admit_patients(count, *ONLY_TRAINING))


def test_new_patients_get_a_whole_budget_once_they_are_enough(hospital, site):
    names = admit_patients(hospital, 2)
    assert not site.release_result()
    assert site.get_cohort_status() == CohortStatus(0, 4, 2, 0, True)
    names |= admit_patients(hospital, 1)
    assert site.get_cohort_status() == CohortStatus(1, 3, 0, 4, True)
    assert site.spend_budget() == names
    assert min(hospital.true_shares.values()) > 0.99


def test_patients_join_during_the_first_half_and_wait_afterwards(hospital, site):
    names = admit_patients(hospital)
    assert site.release_result() == names
    names |= admit_patients(hospital)
    assert site.release_result() == names
    later_names = admit_patients(hospital)
    assert site.release_result() == names
    assert site.release_result() == later_names


def test_patients_do_not_join_a_cohort_that_has_spent_its_share_of_the_run(hospital, monkeypatch):
    monkeypatch.setattr(cohort_site, "SETTINGS", PrivacySettings(budget_share=0.4))
    names, site = admit_patients(hospital, 4), Enrolment(hospital)
    assert site.spend_budget() == names
    names = admit_patients(hospital)
    assert site.get_cohort_status() == CohortStatus(0, 4, 3, 0, True)
    names |= admit_patients(hospital, 13)
    assert site.spend_budget() == names


def test_patients_join_during_the_first_half_of_a_later_run(hospital, monkeypatch):
    names, site = admit_patients(hospital, 4), Enrolment(hospital)
    assert site.release_result() == names
    monkeypatch.setattr(cohort_site, "SETTINGS", PrivacySettings(run_id=7, budget_share=0.6))
    names |= admit_patients(hospital)
    assert site.release_result() == names


def test_large_import_does_not_wait_for_a_small_cohort(hospital, site):
    admit_patients(hospital)
    assert site.release_result(share=0.6)
    names = admit_patients(hospital, 12)
    assert site.release_result() == names


def remove_and_import(hospital, name):
    run_data_command("remove", hospital.notes, "--patient", hospital.records[name][0])
    hospital.import_patients([name], "--restore-withdrawn")


def renumber_patient(hospital, name):
    number, prefix = hospital.records[name]
    hospital.records[name] = f"{number}x", prefix
    hospital.import_patients([name], "--restore-withdrawn")


def change_all_identifiers(hospital, name):
    hospital.records[name] = tuple(f"{item}x" for item in hospital.records[name])
    hospital.import_patients([name], *ONLY_TRAINING, "--restore-withdrawn")


def link_new_number(hospital, name):
    number = hospital.records[name][0]
    run_data_command("link", hospital.notes, number, f"{number}y")
    rows = [("mrn", "note_id", "text"), (f"{number}y", f"{number}y", f"{name} returns")]
    hospital.import_rows(rows, *ONLY_TRAINING)


RETURNS = [remove_and_import, renumber_patient, change_all_identifiers, link_new_number]


@pytest.mark.parametrize("import_again", RETURNS)
@pytest.mark.parametrize("absence", ["none", "snapshot", "new_directory"])
def test_returning_patient_stays_retired(hospital, site, import_again, absence):
    name, *others = hospital.records
    if absence != "none" and import_again is remove_and_import:
        run_data_command("remove", hospital.notes, "--patient", hospital.records[name][0])
    if absence == "snapshot":
        hospital.import_patients(others, "--snapshot")
    elif absence == "new_directory":
        hospital.replace_directory(others, has_predecessor=True)
    import_again(hospital, name)
    names = admit_patients(hospital)
    assert site.spend_budget() == names


def test_merge_with_a_retired_patient_retires_and_undoing_it_gives_nothing_back(hospital, site):
    name, *others = sorted(admit_patients(hospital))
    assert name in site.release_result()
    numbers = hospital.records[name][0], hospital.records["person-0"][0]
    for arguments in ([], ["--different"]):
        run_data_command("link", hospital.notes, *numbers, *arguments)
        assert site.release_result() == set(others)


@pytest.mark.parametrize("is_erased", [False, True])
@pytest.mark.parametrize("text", ["anonymous visit", "anonymous amendment"])
def test_note_without_a_patient_has_no_budget_of_its_own(hospital, site, is_erased, text):
    header, options = (
        ("mrn", "note_id", "text"),
        (*ONLY_TRAINING, "--trust-note-ids", "--allow-erasing", 1),
    )
    rows, source = [header[1:], ("n1", "anonymous visit")], ("--source", "letters")
    hospital.import_rows(rows, *options, *source)
    assert site.get_cohort_status() == CohortStatus(0, 5, 0, 0, True)
    if is_erased:
        hospital.import_rows([header[1:], ("n2", "other visit")], *options, *source, "--snapshot")
    hospital.import_rows(
        [header, ("7", "n1", text)], *options, "--deleted-notes", "keep", "--conflicts", "use-new"
    )
    names = admit_patients(hospital)
    assert site.spend_budget() == names


def test_template_text_makes_nobody_old(hospital, site):
    def import_templates(numbers):
        rows = [(number, f"t{number}", "template normal exam") for number in numbers]
        hospital.import_rows([("mrn", "note_id", "text"), *rows], *ONLY_TRAINING)

    import_templates(number for number, _ in hospital.records.values())
    import_templates("123")
    assert site.get_cohort_status() == CohortStatus(1, 3, 0, 4, True)


@pytest.mark.parametrize("restores_state", [False, True])
@pytest.mark.parametrize("lost_cohort_count", [1, 2])
def test_restored_notes_admit_nobody_until_confirmed(
    hospital, site, tmp_path, restores_state, lost_cohort_count
):
    directories = [hospital.notes, *[site.directory] * restores_state]
    backups = {path: copy_directory(path, tmp_path / f"{path.name}.old") for path in directories}
    for _ in range(lost_cohort_count):
        admit_patients(hospital)
        assert site.spend_budget()
    for path, backup in backups.items():
        copy_directory(backup, path)
    for path in (tmp_path / "runtime").iterdir():
        path.unlink()
    site.start_process()
    hospital.import_patients(list(hospital.records), *ONLY_TRAINING)
    assert not site.release_result()
    assert "confirm-patients" in site.exchange_spending().status.describe_spending()
    open_budget(site.config).confirm_patients(SETTINGS)
    assert not site.release_result()
    names = admit_patients(hospital)
    assert site.spend_budget() == names


def test_putting_the_newer_notes_back_does_not_end_the_doubt(hospital, site, tmp_path):
    older = copy_directory(hospital.notes, tmp_path / "older")
    admit_patients(hospital)
    assert site.release_result()
    newer = copy_directory(hospital.notes, tmp_path / "newer")
    copy_directory(older, hospital.notes)
    names = admit_patients(hospital)
    assert site.spend_budget() == names
    copy_directory(newer, hospital.notes)
    hospital.import_patients(names, *ONLY_TRAINING)
    assert not site.release_result()


def test_lost_budget_files_need_no_confirmation(hospital, site):
    names = admit_patients(hospital)
    assert site.release_result() == names
    shutil.rmtree(site.directory)
    site.directory.mkdir()
    (hospital.notes / "privacy-spending.json").unlink()
    site.start_process()
    assert [site.release_result() for _ in range(3)] == [names, names, set()]
    assert site.get_cohort_status() == CohortStatus(1, 3, 0, 4, True)


@pytest.mark.parametrize(("share", "is_complete"), [(0.0, True), (0.2, False)])
def test_declared_spending_needs_a_confirmation(site, share, is_complete):
    site.budget.declare_spending(dict.fromkeys(SPLITS, share), SETTINGS)
    assert site.get_cohort_status().is_complete == is_complete


def test_unrequested_confirmation_changes_nothing(hospital, site):
    admit_patients(hospital, 2)
    history = site.budget.files.read_history()
    with pytest.raises(ConfigurationError, match="has not asked"):
        site.budget.confirm_patients(SETTINGS)
    assert site.budget.files.read_history() == history


def test_sample_of_a_retired_cohort_is_not_charged_to_the_next(hospital, site):
    budget = open_budget(site.config)
    assert site.sample_names(budget, "training")
    admit_patients(hospital)
    site.exchange_spending()
    with pytest.raises(WorkerError, match="has changed since it was sampled"):
        budget.charge_release(Mechanism("training", 9.0, 1.0), SETTINGS)


def test_two_enrolments_share_each_cohort(hospital, site):
    other = Enrolment(hospital, "b")
    for enrolment in (other, site, other):
        enrolment.renew_reservation()
    for _ in range(2):
        names = admit_patients(hospital)
        results = [enrolment.release_result() for enrolment in (other, site, other, site, other)]
        assert results == [names] * 3 + [set()] * 2


def test_cohort_that_changed_after_its_successor_began_retires_everyone():
    joined, successor = Cohort(0, 30, 0, 12), Cohort(1, 20, 11, 12)
    assert joined.merge_copy(successor) == successor.merge_copy(joined) == Cohort(1, 31, 0, 0)


def test_budget_files_do_not_grow_with_the_cohorts(hospital, site):
    sizes = []
    for index in range(8):
        admit_patients(hospital)
        while site.release_result(share=0.33333 - 1e-7 * index):
            pass
        history = site.budget.files.read_history()
        sizes.append((len(history.charges), len(history.bounds)))
    assert (history.cohort.number, set(sizes)) == (8, {(1, 0)})


def test_node_starts_the_next_cohort_and_the_members_restore_it(hospital, tmp_path, monkeypatch):
    admit_patients(hospital)
    (tmp_path / "consortium").mkdir()
    consortium = BudgetConsortium(tmp_path / "consortium", monkeypatch)
    consortium.budget.cohorts = cohorts.CohortReader(hospital.notes)
    consortium.loop.run_for(5)
    backup, consortium.backup.on_restore = consortium.back_up_machine(), Mock()
    assert consortium.release_result(Mechanism("training", 1.0, 1.0), 1)
    admit_patients(hospital, 12)
    consortium.loop.run_for(2)
    consortium.backup.on_restore.assert_called_once()
    assert consortium.release_result(STEP, 2)
    expected = consortium.backup.get_status()
    assert expected.cohort == CohortStatus(1, 12, 0, 3, True) and 0 < expected.spent_share < 0.1
    consortium.restore_machine(backup)
    consortium.start_node(20)
    assert consortium.backup.get_status() == expected


class RandomHistory:
    def __init__(self, hospital, seed):
        self.hospital, self.random = hospital, Random(seed)
        self.admit_patients()
        self.sites = [Enrolment(hospital, name) for name in "ab"[: 1 + seed % 2]]
        self.backups = []
        self.create_backup()

    def select_names(self):
        return [name for name in self.hospital.records if self.random.random() < 0.8]

    def admit_patients(self):
        self.hospital.admit_patients(self.random.randint(3, 7), "--held-out-fraction", 0.25)

    def import_known_patient(self):
        name = self.random.choice(list(self.hospital.records))
        self.hospital.import_patients([name], "--restore-withdrawn")
        self.random.choice(RETURNS[:3])(self.hospital, name)

    def merge_patients(self):
        names = self.random.sample(list(self.hospital.records), 2)
        self.hospital.import_patients(names, "--restore-withdrawn")
        run_data_command("link", self.hospital.notes, *(self.hospital.records[n][0] for n in names))

    def import_snapshot(self):
        self.hospital.import_patients(self.select_names(), "--snapshot")

    def replace_directory(self):
        self.hospital.replace_directory(self.select_names(), self.random.random() < 0.6)

    def confirm_patients(self):
        self.hospital.import_patients(list(self.hospital.records), "--restore-withdrawn")
        with contextlib.suppress(ConfigurationError, PrivacyBudgetError):
            self.random.choice(self.sites).budget.confirm_patients(SETTINGS)

    def create_backup(self):
        root = self.hospital.directory / f"backup-{len(self.backups)}"
        paths = [self.hospital.notes.parent, *(site.directory for site in self.sites)]
        self.backups.append({path: copy_directory(path, root / path.name) for path in paths})

    def restore_backup(self):
        for path, backup in self.random.choice(self.backups).items():
            if self.random.random() < 0.6:
                copy_directory(backup, path)
        for path in (self.hospital.directory / "runtime").iterdir():
            path.unlink()
        for site in self.sites:
            site.start_process()

    def release_results(self):
        for site in self.random.sample(self.sites, len(self.sites)):
            if self.random.random() < 0.7:
                site.renew_reservation()
        for _ in range(self.random.randint(1, 4)):
            split = self.random.choice(["training", *SPLITS])
            is_witnessed = self.random.random() < 0.85
            self.random.choice(self.sites).release_result(split, is_witnessed=is_witnessed)


@pytest.mark.parametrize("seed", range(6))
def test_true_spending_of_every_person_stays_within_one_budget(hospital, seed):
    history = RandomHistory(hospital, seed)
    weights = {
        history.admit_patients: 8,
        history.import_known_patient: 2,
        history.merge_patients: 1,
        history.import_snapshot: 1,
        history.replace_directory: 1,
        history.confirm_patients: 4,
        history.create_backup: 2,
        history.restore_backup: 2,
    }
    for run_operation in history.random.choices(list(weights), list(weights.values()), k=30):
        run_operation()
        history.release_results()
    assert max(site.get_cohort_status().number for site in history.sites) >= 2


SHARED_TEXT_ROWS = [
    ("mrn-person-0", "b", "person-0 letter"),
    ("returned", "c", "person-0 visit 0"),
    ("returned", "d", "person-0 letter"),
]


@pytest.mark.parametrize("rows", list(itertools.permutations(SHARED_TEXT_ROWS)))
def test_two_shared_texts_retire_a_number_in_any_order_of_imports(hospital, site, rows):
    own_rows = [("returned", f"own-{index}", f"person-0 stay {index}") for index in range(3)]
    extra_row = ("mrn-person-0", "e", "person-0 consultation")
    for batch in ([extra_row, *own_rows], *([row] for row in rows)):
        hospital.import_rows([("mrn", "note_id", "text"), *batch], *ONLY_TRAINING)
    names = admit_patients(hospital)
    assert site.spend_budget() == names


def test_linked_numbers_count_their_shared_texts_together(hospital, site):
    header = ("mrn", "note_id", "text")
    numbers = ("mrn-person-0", "x", "y")
    rows = [(item, f"{item}{i}", f"person-0 stay {item}{i}") for item in numbers for i in range(2)]
    hospital.import_rows([header, *rows], *ONLY_TRAINING)
    run_data_command("link", hospital.notes, "x", "y")
    rows = [("x", "x9", "person-0 visit 0"), ("y", "y9", "person-0 visit 1")]
    hospital.import_rows([header, *rows], *ONLY_TRAINING)
    names = admit_patients(hospital)
    assert site.spend_budget() == names


def test_number_with_shared_texts_follows_a_later_link_of_the_other(hospital, site):
    rows = [(number, f"{number}{i}", f"person-0 stay {i}") for number in "xy" for i in range(3)]
    hospital.import_rows([("mrn", "note_id", "text"), *rows], *ONLY_TRAINING)
    run_data_command("link", hospital.notes, "mrn-person-0", "x")
    names = admit_patients(hospital)
    assert site.spend_budget() == names


@pytest.mark.parametrize("is_patient_first", [False, True])
def test_text_without_a_patient_retires_an_existing_number(hospital, site, is_patient_first):
    header = ("mrn", "note_id", "text")
    hospital.import_rows([header, ("7", "n1", "anonymous stay")], *ONLY_TRAINING)
    imports = [
        ([header[1:], ("n2", "anonymous visit")], "--source", "letters"),
        ([header, ("7", "n3", "anonymous visit")],),
    ]
    for rows, *arguments in reversed(imports) if is_patient_first else imports:
        hospital.import_rows(rows, *ONLY_TRAINING, "--trust-note-ids", *arguments)
    names = admit_patients(hospital)
    assert site.spend_budget() == names
