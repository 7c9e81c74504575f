"""A hospital's records system, which exports the notes that changed each night."""

import csv
import random
import sqlite3
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path

from blake3 import blake3

HEADER = ("EMPI_ID", "note_id", "state", "text")
# What the hospital answers, once, about these exports.
ANSWERS = (
    "--patient-column=EMPI_ID",
    "--status-column=state",
    "--current-status=signed",
    "--retracted-status=deleted",
    "--trust-note-ids",
)


class Hospital:
    """Per new note, a night has 10% amendments, 2% retractions and 1% changes of record number."""

    def __init__(self, seed: int, note_bytes: int) -> None:
        self._random = random.Random(seed)
        self._padding = " stable" * (note_bytes // 7)
        self._numbers: list[str] = []
        # The record number and the revision of each note that is not retracted.
        self._notes: dict[int, tuple[str, int]] = {}
        self._note_ids: list[int] = []
        self._patients: dict[str, set[int]] = {}
        self._withdrawn: set[str] = set()

    def write_history(self, path: Path, note_count: int) -> None:
        self._write_rows(path, (self._add_note() for _ in range(note_count)))

    def write_night(self, path: Path, note_count: int) -> None:
        changed: set[int] = set()
        for _ in range(self._draw_count(0.01 * note_count)):
            source, target = self._draw_patient(), self._draw_patient()
            if source != target and changed.isdisjoint(
                self._patients[source] | self._patients[target]
            ):
                is_merge = self._random.random() < 0.5
                changed |= self._move_patient(source, target if is_merge else self._add_patient())
        for _ in range(self._draw_count(0.1 * note_count)):
            note_id = self._draw_note()
            patient, revision = self._notes[note_id]
            self._notes[note_id] = (patient, revision + 1)
            changed.add(note_id)
        retractions = []
        for _ in range(self._draw_count(0.02 * note_count)):
            if (note_id := self._draw_note()) not in changed:
                patient, _ = self._notes.pop(note_id)
                self._patients[patient].remove(note_id)
                retractions.append((patient, note_id, "deleted", ""))
        changed |= {self._add_note() for _ in range(note_count)}
        note_ids = sorted(changed)
        self._random.shuffle(note_ids)
        self._write_rows(path, note_ids, retractions)

    def withdraw_patient(self) -> str:
        """The patient's notes stay in the exports."""
        self._withdrawn.add(patient := self._draw_patient())
        return patient

    def write_clean_export(self, path: Path) -> None:
        notes = self._notes.items()
        self._write_rows(
            path, (key for key, (patient, _) in notes if patient not in self._withdrawn)
        )

    def _write_rows(self, path: Path, note_ids: Iterable[int], other_rows: Iterable = ()) -> None:
        with path.open("w", newline="") as file:
            writer = csv.writer(file)
            writer.writerows([HEADER, *other_rows])
            for note_id in note_ids:
                patient, revision = self._notes[note_id]
                text = f"<{note_id} revision {revision}>{self._padding}."
                writer.writerow((patient, note_id, "signed", text))

    def _add_patient(self) -> str:
        self._numbers.append(patient := f"E{len(self._numbers) + 1}")
        self._patients[patient] = set()
        return patient

    def _add_note(self) -> int:
        """Half of the notes go to a patient in proportion to the notes that they have."""
        if len(self._notes) < 10 or (draw := self._random.random()) < 0.1:
            patient = self._add_patient()
        else:
            patient = self._notes[self._draw_note()][0] if draw < 0.6 else self._draw_patient()
        self._note_ids.append(note_id := len(self._note_ids) + 1)
        self._notes[note_id] = (patient, 0)
        self._patients[patient].add(note_id)
        return note_id

    def _move_patient(self, source: str, target: str) -> set[int]:
        note_ids = self._patients.pop(source)
        self._patients[target] |= note_ids
        self._notes |= {note_id: (target, self._notes[note_id][1]) for note_id in note_ids}
        if source in self._withdrawn:
            self._withdrawn.add(target)
        return note_ids

    def _draw_note(self) -> int:
        while (note_id := self._random.choice(self._note_ids)) not in self._notes:
            pass
        return note_id

    def _draw_patient(self) -> str:
        while not self._patients.get(patient := self._random.choice(self._numbers)):
            pass
        return patient

    def _draw_count(self, mean: float) -> int:
        return int(mean + self._random.random())


def hash_stored_units(directory: Path) -> list[int]:
    """Return a value for each unit that depends on its texts alone, withheld ones included."""
    units: dict[int, int] = {}
    with closing(sqlite3.connect(directory / "notes.sqlite")) as connection:
        query = "SELECT unit_id, text FROM notes CROSS JOIN texts USING (note_id)"
        for unit_id, text in connection.execute(query):
            units[unit_id] = units.get(unit_id, 0) + int.from_bytes(blake3(text).digest(16))
    return sorted(units.values())
