"""Random sequences of plain use neither exceed nor destroy any patient's budget."""

import contextlib
from random import Random

import pytest
from msgspec.structs import replace

from parallax_walk.notes.store import NoteStore
from parallax_walk.storage.spending_file import SPENDING_FILE_NAME
from tests.node.cohort_site import RELEASE_SHARE, SETTINGS, Enrolment, Hospital, copy_directory
from tests.node.test_synthetic_trial import run_trial, select_notes

WHOLE_RELEASE_COUNT, IMPORT_SIZE = 3, 140
# With more, the waiting patients could end a cohort early, which gives up its rest.
MAX_IMPORT_COUNT = 3


class Sequence:
    """`Enrolment.release_result` asserts that no patient exceeds the limit."""

    def __init__(self, directory, random):
        self.hospital, self.random = Hospital(directory), random
        self.sites, self.backups, self.spending_files = [], {}, []
        # The releases that each patient is owed, and those of the cohort that was last sampled.
        self.owed_counts, self.cohort_release_count = {}, 0
        self.import_patients()
        self.add_consortium()

    def confirm_enrolments(self):
        for site in self.sites * 2:
            site.renew_reservation()

    def import_patients(self, site=None):
        if len(self.owed_counts) < MAX_IMPORT_COUNT * IMPORT_SIZE:
            self.admit_patients()

    def admit_patients(self):
        # Patients join a cohort until half of its budget is spent, and get what is left.
        count = WHOLE_RELEASE_COUNT - (self.cohort_release_count == 1)
        self.owed_counts |= dict.fromkeys(self.hospital.admit_patients(IMPORT_SIZE), count)

    def add_consortium(self, site=None):
        if len(self.sites) < 3:
            site = Enrolment(self.hospital, f"site-{len(self.sites)}")
            if self.random.random() < 0.5:
                run_trial(site)
                self.back_up_files(site)
                select_notes(site, is_synthetic=False)
            site.settings = replace(SETTINGS, budget_share=self.random.choice([0.6, 1.0]))
            self.sites.append(site)
            self.confirm_enrolments()

    def release_result(self, site):
        if names := site.release_result():
            share = max(self.hospital.true_shares[name, "training"] for name in names)
            self.cohort_release_count = round(share / RELEASE_SHARE)
        return names

    def start_run(self, site):
        run_id, share = self.random.randrange(1, 2**32), self.random.choice([0.2, 0.6, 1.0])
        site.settings = replace(SETTINGS, run_id=run_id, budget_share=share)

    def refuse_settings(self, site):
        refused = replace(site.settings, epsilon=self.random.choice([16.0, 100.0]))
        site.exchange_spending(refused)
        self.import_patients()
        site.exchange_spending(refused)

    def back_up_files(self, site):
        self.backups[site] = copy_directory(site.directory, site.directory.with_suffix(".backup"))
        self.spending_files.append((self.hospital.notes / SPENDING_FILE_NAME).read_bytes())

    def restore_files(self, site):
        if site in self.backups:
            copy_directory(self.backups[site], site.directory)
        else:
            site.budget.path.unlink()
        if self.spending_files and self.random.random() < 0.5:
            data = self.random.choice(self.spending_files)
            (self.hospital.notes / SPENDING_FILE_NAME).write_bytes(data)
        site.start_process()
        self.release_result(self.random.choice(self.sites))
        self.confirm_enrolments()


@pytest.mark.parametrize("seed", range(12))
def test_every_patient_gets_their_budget_and_no_more(tmp_path, monkeypatch, seed):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "run"))
    sequence = Sequence(tmp_path, random := Random(seed))
    operations = [
        *[sequence.release_result] * 6,
        sequence.import_patients,
        sequence.add_consortium,
        sequence.start_run,
        *[sequence.refuse_settings] * 2,
        sequence.back_up_files,
        sequence.restore_files,
    ]
    for operation in random.choices(operations, k=20):
        operation(random.choice(sequence.sites))
    (site := sequence.sites[0]).settings = SETTINGS
    while sequence.release_result(site):
        pass
    shares = sequence.hospital.true_shares
    held_out_count = 0
    for name, owed_count in sequence.owed_counts.items():
        held_out_count += (name, "training") not in shares
        assert round(shares.get((name, "training"), 1) / RELEASE_SHARE) >= owed_count
    with contextlib.closing(NoteStore(sequence.hospital.notes)) as store:
        assert held_out_count == store.count_units("held_out")
