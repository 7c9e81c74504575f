"""A hospital with three source systems, and the notes and patients that its store must have."""

import random
from dataclasses import dataclass
from datetime import date, timedelta
from decimal import Decimal
from typing import NamedTuple

from tests.notes.note_files import build_document, encode_json_lines, encode_rows
from tests.notes.test_ambiguous_sources import encode_table

# The two tables have the same columns, and opposite statuses.
COLUMNS = ("--status-column=flag", "--version-column=changed")
ANSWERS = {
    "ward": (*COLUMNS, "--current-status=Y", "--retracted-status=N", "--version-format=%m%d%Y"),
    "lab": (*COLUMNS, "--current-status=N", "--retracted-status=Y", "--version-format=dotted"),
    "fhir": (),
}
NUMBER_FORMS = {
    "csv": (str, "00{}".format, "{}.00".format),
    "jsonl": (int, float, str),
    "parquet": (int, lambda number: b"%d" % number, lambda number: Decimal(f"{number}.000")),
}


@dataclass
class ModelNote:
    system: str
    note_id: int
    patient_id: int
    text: str
    day: int
    is_retracted: bool = False
    is_removed: bool = False


class Export(NamedTuple):
    name: str
    # A directory has the content of each file, by its relative path.
    content: bytes | dict[str, bytes]
    options: tuple[str, ...]
    # The options that answer the questions that the run may ask.
    answers: tuple[str, ...] = ()


class HospitalModel:
    """Each method that changes notes returns the exports that report the change."""

    def __init__(self, seed):
        self.generator = random.Random(seed)
        self.notes, self.day = [], 0
        # The present record number of each one that was ever used.
        self.survivors = {}
        self.removed_patient_ids, self.templates = set(), set()

    def list_expected_units(self):
        units = {}
        for note in self.list_stored_notes():
            units.setdefault(note.patient_id, []).append(note.text)
        return sorted(map(sorted, units.values()))

    def list_stored_notes(self):
        return [
            note
            for note in self._list_current_notes()
            if note.patient_id not in self.removed_patient_ids
        ]

    def create_history(self):
        patient_ids = [self._add_patient() for _ in range(8)]
        notes = [
            self._add_note(system, self.generator.choice(patient_ids)) for system in [*ANSWERS] * 8
        ]
        return self._export_notes(notes, is_first=True)

    def add_notes(self):
        patient_ids = [self._draw_note().patient_id, self._add_patient()]
        systems = self.generator.choices(list(ANSWERS), k=4)
        return self._export_notes(
            [self._add_note(system, self.generator.choice(patient_ids)) for system in systems]
        )

    def amend_note(self):
        """A later version also brings a retracted note back."""
        note = self.generator.choice(self.notes)
        note.text, note.is_retracted = f"<{note.system} {note.note_id} {self.day + 1}>", False
        return self._export_notes([note])

    def retract_note(self):
        note = self._draw_note()
        note.is_retracted = True
        return self._export_notes([note])

    def merge_patients(self):
        source = self._draw_note().patient_id
        target = self.generator.choice([self._draw_note().patient_id, self._add_patient()])
        return self._export_notes(self._merge_numbers(source, target))

    def refile_note(self):
        note, other = self.generator.choices(self.list_stored_notes(), k=2)
        note.patient_id = self.generator.choice([other.patient_id, self._add_patient()])
        return self._export_notes([note])

    def remove_patient(self):
        """Return the arguments of `data remove`, with any number that the patient has had."""
        patient_id = self.generator.choice(self.list_stored_notes()).patient_id
        self.removed_patient_ids.add(patient_id)
        numbers = [key for key, value in self.survivors.items() if value == patient_id]
        return [f"--patient={self.generator.choice(numbers)}"]

    def remove_note(self):
        """Return the arguments of `data remove`."""
        note = self.generator.choice(self.list_stored_notes())
        note.is_removed = True
        return [f"--note-id={note.note_id}", f"--note-id-prefix={note.system}"]

    def _merge_numbers(self, source, target):
        if source in self.removed_patient_ids:
            self.removed_patient_ids.add(target)
        self.survivors |= {key: target for key, value in self.survivors.items() if value == source}
        notes = [note for note in self.notes if note.patient_id == source]
        for note in notes:
            note.patient_id = target
        return notes

    def _list_current_notes(self):
        return [note for note in self.notes if not (note.is_retracted or note.is_removed)]

    def _draw_note(self):
        return self.generator.choice(self._list_current_notes())

    def _add_patient(self):
        patient_id = len(self.survivors) + 1
        self.survivors[patient_id] = patient_id
        return patient_id

    def _add_note(self, system, patient_id):
        note_id = 1 + sum(note.system == system for note in self.notes)
        self.notes.append(ModelNote(system, note_id, patient_id, f"<{system} {note_id}>", self.day))
        return self.notes[-1]

    def _export_notes(self, changed_notes, is_first=False, full_export_rate=0.3):
        self.day += 1
        for note in changed_notes:
            note.day = self.day
        exports = []
        for system in sorted({note.system for note in changed_notes}):
            is_full = self.generator.random() < full_export_rate
            candidates = self.notes if is_full else changed_notes
            notes = [note for note in candidates if note.system == system]
            self.generator.shuffle(notes)
            options = (f"--note-id-prefix={system}", *ANSWERS[system] * is_first)
            exports.append(Export(*self._encode_notes(system, notes), options))
        return exports

    def _encode_notes(self, system, notes):
        if system == "fhir":
            return "a.ndjson", encode_json_lines(map(create_document, notes))
        suffix = self.generator.choice(list(NUMBER_FORMS))
        convert_number = self.generator.choice(NUMBER_FORMS[suffix])
        rows = [create_row(note, convert_number) for note in notes]
        if suffix == "csv":
            return "a.csv", encode_rows(rows[0], *(row.values() for row in rows))
        if suffix == "parquet":
            return "a.parquet", encode_table(rows)
        records = ({name: value for name, value in row.items() if value} for row in rows)
        return "a.jsonl", encode_json_lines(records)


def get_change_date(note):
    return date(2026, 12, 20) + timedelta(note.day)


def create_row(note, convert_number):
    is_ward = note.system == "ward"
    return {
        "mrn": convert_number(note.patient_id),
        "note_id": convert_number(note.note_id),
        "flag": "N" if note.is_retracted == is_ward else "Y",
        "changed": f"{get_change_date(note):%m%d%Y}" if is_ward else f"1.{note.day}",
        "text": None if note.is_retracted else note.text,
    }


def create_document(note):
    return build_document(
        note.text,
        id=str(note.note_id),
        subject={"reference": f"Patient/{note.patient_id}"},
        status="entered-in-error" if note.is_retracted else "current",
        meta={"lastUpdated": get_change_date(note).isoformat()},
    )
