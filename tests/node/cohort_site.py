"""A hospital with real notes and budget files, whose members' reservations are a variable."""

import contextlib
import shutil
import time
from collections import Counter
from random import Random

from msgspec.structs import replace

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import PrivacyBudgetError
from parallax_walk.node.budget_exchange import BudgetExchange, ExchangeRequest
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.store import NoteStore
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.reservations import Reading, ReleasePermit
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import Mechanism, open_budget
from tests.notes.note_files import encode_rows, run_data_command

SETTINGS = PrivacySettings()
FILTER = create_filter(SETTINGS.epsilon, SETTINGS.delta)
# Three such releases leave too little for another step.
RELEASE_SHARE = 0.33333


def copy_directory(source, target):
    shutil.rmtree(target, ignore_errors=True)
    return shutil.copytree(source, target)


class Hospital:
    """Each text starts with the name of the person whom it describes, which is the oracle's key."""

    def __init__(self, directory):
        self.directory, self.notes = directory, directory / "hospital" / "notes"
        self.notes.parent.mkdir()
        # The record number and the prefix of the note identifiers, by name.
        self.records = {}
        self.true_shares = Counter()

    def admit_patients(self, count, *arguments):
        names = [f"person-{len(self.records) + index}" for index in range(count)]
        self.records |= {name: (f"mrn-{name}", f"id-{name}") for name in names}
        self.import_patients(names, *arguments)
        return names

    def import_patients(self, names, *arguments):
        rows = [
            (self.records[name][0], f"{self.records[name][1]}-{index}", f"{name} visit {index}")
            for name in names
            for index in range(2)
        ]
        answers = ("--moved-notes", "same-patient", "--deleted-notes", "keep")
        answers += ("--allow-erasing", 10_000)
        self.import_rows([("mrn", "note_id", "text"), *rows], *answers, *arguments)

    def import_rows(self, rows, *arguments):
        (path := self.directory / "export.csv").write_bytes(encode_rows(*rows))
        source = () if "--source" in arguments else ("--source", "table")
        report = run_data_command("prepare", path, "--output", self.notes, *source, *arguments)
        assert not report["error"], report["error"]

    def replace_directory(self, names, has_predecessor):
        previous = copy_directory(self.notes, self.directory / "previous")
        shutil.rmtree(self.notes)
        arguments = ("--previous", previous) if has_predecessor else ("--no-previous",)
        self.import_patients(names, *arguments)


class Enrolment:
    """Follows the node's rule: read the reservation, and release only under a witnessed one."""

    def __init__(self, hospital, name="a"):
        self.hospital, self.directory = hospital, hospital.directory / name
        self.directory.mkdir(exist_ok=True)
        self.config = NotesConfig(
            str(hospital.notes),
            privacy_budget_file=str(self.directory / "budget"),
            enrolment_id=name,
        )
        self.stored, self.slot, self.settings = None, 0, SETTINGS
        self.start_process()

    def start_process(self):
        self.budget, self.permit = open_budget(self.config), ReleasePermit()
        self.exchange = BudgetExchange(self.budget, Continuity.REBOOTED, None, time.time())
        self.reading = Reading(self.stored)

    def exchange_spending(self, refused_settings=None):
        ids = self.permit.witnessed_enrolment_ids
        request = ExchangeRequest(self.reading, self.settings, b"", witnessed_enrolment_ids=ids)
        if refused_settings:
            request = request._replace(settings=refused_settings, is_accepted=False)
        return self.exchange.exchange_spending(request, False)

    def renew_reservation(self):
        self.slot += 1
        spent = self.exchange_spending().forecast.spent
        self.stored = replace(spent, position=(0, self.slot), serial=self.slot)
        self.permit.record_request(self.stored)
        self.permit.record_witnessed(self.stored)
        self.reading = Reading(None)
        return self.exchange_spending().status

    def sample_names(self, budget, split):
        """Return everyone whom a release on `split` may sample."""
        with contextlib.closing(NoteStore(self.hospital.notes)) as store:
            notes = NoteDataset(store)
            with notes.hold_snapshot():
                budget.select_cohort(notes, self.settings)
                count = getattr(notes, f"{split}_unit_count")
                units = [notes.read_unit_notes(split, i, 99, Random(0)) for i in range(count)]
        return {text.split()[0] for unit in units for text in unit}

    def release_result(self, split="training", share=RELEASE_SHARE, is_witnessed=True):
        """Return the sampled names, or none if nothing has left the site."""
        if self.exchange_spending().status.error:
            return set()
        budget = open_budget(self.config)
        # The Renyi divergence of a Gaussian mechanism without sampling is order / (2 * noise^2).
        noise = (FILTER.order / (2 * share * FILTER.limit)) ** 0.5
        try:
            if names := self.sample_names(budget, split):
                budget.charge_release(Mechanism(split, noise, 1.0), self.settings)
        except PrivacyBudgetError:
            return set()
        if is_witnessed:
            self.renew_reservation()
        spent = self.exchange_spending().forecast.spent
        if not self.permit.allows_release(spent.costs, spent.cohort):
            return set()
        self.hospital.true_shares.update({(name, split): share for name in names})
        assert max(self.hospital.true_shares.values(), default=0) <= 1
        return names

    def spend_budget(self):
        """Return the names in the last release before the budget is spent."""
        names = set()
        while result := self.release_result():
            names = result
        return names

    def get_cohort_status(self):
        return self.exchange_spending().status.cohort
