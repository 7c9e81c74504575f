"""A hospital whose exports have local times, wrong dates, two sources and reformatted numbers."""

import random
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from typing import NamedTuple
from zoneinfo import ZoneInfo

from tests.notes.note_rows import VOID

# Each zone, and the time at which it repeats an hour.
CLOCK_CHANGES = {
    "America/New_York": datetime(2025, 11, 2, 6, tzinfo=UTC),
    "Europe/Berlin": datetime(2025, 10, 26, 1, tzinfo=UTC),
    "Australia/Sydney": datetime(2025, 4, 5, 16, tzinfo=UTC),
    "Pacific/Auckland": datetime(2025, 4, 5, 14, tzinfo=UTC),
}
TIME_FORMATS = ("%Y-%m-%d %H:%M:%S", "%Y-%m-%d %H:%M:%S", "%Y-%m-%dT%H:%M:%S%z", "%Y-%m-%d")
NUMBER_FORMATS = ("{:,}", '="{}"', "'{}")
FIRST_NUMBER = 1_000_000


@dataclass
class ModelNote:
    note_id: int
    number: int
    text: str
    is_retracted: bool = False


class Export(NamedTuple):
    """`source` is "fhir" for resources. `answers` has the true answer to each question."""

    source: str
    records: list
    answers: tuple[str, ...] = ()
    # The export with plain numbers, which replaces this one if it is refused.
    correction: "Export | None" = None


class FaultyHospitalModel:
    """The source `ward` has times. The source `lab` has counters, and the same identifiers."""

    def __init__(self, seed):
        self.generator = random.Random(seed)
        self._zone_name = self.generator.choice(sorted(CLOCK_CHANGES))
        self._time_format = self.generator.choice(TIME_FORMATS)
        self.time = CLOCK_CHANGES[self._zone_name] - timedelta(
            minutes=self.generator.randrange(150)
        )
        self._text_count = 0
        self.notes, self.removed_numbers = [], set()

    def list_expected_texts(self):
        return sorted(note.text for note in self._list_used_notes())

    def create_history(self):
        self.notes = [
            ModelNote(FIRST_NUMBER + index, FIRST_NUMBER + index // 4, self._create_text())
            for index in range(24)
        ]
        return [
            Export(source, self._create_rows(source, *self.notes)) for source in ("ward", "lab")
        ]

    def amend_note(self):
        note = self._draw_note()
        note.text = self._create_text()
        return [self._export_changes(note)]

    def retract_note(self):
        (note := self._draw_note()).is_retracted = True
        return [self._export_changes(note)]

    def amend_and_retract_note(self):
        (note := self._draw_note()).text = self._create_text()
        amended, note.is_retracted = replace(note), True
        return [self._export_changes(amended, note)]

    def correct_note(self):
        """A deletion and an insertion, in one export or in two."""
        note = self._draw_note()
        retracted, note.text = replace(note, is_retracted=True), self._create_text()
        if self.generator.random() < 0.5:
            return [self._export_changes(retracted, note)]
        return [self._export_changes(retracted), self._export_changes(note)]

    def reformat_numbers(self):
        """The export has a retraction, and a new note of any patient, who may be removed."""
        (note := self._draw_note()).is_retracted = True
        number = self.generator.choice(self.notes).number
        self.notes.append(ModelNote(FIRST_NUMBER + len(self.notes), number, self._create_text()))
        export, template = self._export_changes(note), self.generator.choice(NUMBER_FORMATS)
        export.records.extend(self._create_rows(export.source, self.notes[-1]))
        rows = [(*map(template.format, row[:2]), *row[2:]) for row in export.records]
        return [export._replace(records=rows, correction=export)]

    def undo_merge(self):
        numbers = sorted({note.number for note in self._list_used_notes()})
        if len(numbers) < 2:
            return []
        first, second = self.generator.sample(numbers, 2)
        has_times, exports = self.generator.random() < 0.5, []
        for link in ([{"type": "replaced-by", "other": {"reference": f"Patient/{second}"}}], []):
            meta = {"lastUpdated": self._advance_time().isoformat()} if has_times else {}
            patient = {"resourceType": "Patient", "id": str(first), "link": link, "meta": meta}
            exports.append(Export("fhir", [patient], ("--moved-notes=other-patient",)))
        return exports

    def reissue_notes(self):
        """A removed patient gets a new number, and the notes get new identifiers."""
        notes = [n for n in self.notes if n.number in self.removed_numbers and not n.is_retracted]
        if not notes:
            return []
        self.removed_numbers.add(number := 2 * FIRST_NUMBER + len(self.notes))
        copies = [
            ModelNote(FIRST_NUMBER + len(self.notes) + index, number, note.text)
            for index, note in enumerate(n for n in notes if n.number == notes[0].number)
        ]
        self.notes += copies
        return [Export("ward", self._create_rows("ward", *copies), ("--same-text=same-patient",))]

    def remove_patient(self):
        self.removed_numbers.add(number := self._draw_note().number)
        return number

    def _list_used_notes(self):
        return [n for n in self.notes if not (n.is_retracted or n.number in self.removed_numbers)]

    def _draw_note(self):
        """Changes gather on a few notes, so that their versions meet."""
        return self.generator.choice(self._list_used_notes()[:2])

    def _create_text(self):
        self._text_count += 1
        return f"<text {self._text_count}>"

    def _advance_time(self):
        self.time += timedelta(seconds=self.generator.randrange(60, 1500))
        return self.time

    def _export_changes(self, *states):
        source = "lab" if self.generator.random() < 0.25 else "ward"
        rows = self._create_rows(source, *states, has_faults=True)
        self.generator.shuffle(rows)
        answer = "erase" if states[-1].is_retracted else "keep"
        return Export(source, rows, (f"--deleted-notes={answer}", "--conflicts=use-new"))

    def _create_rows(self, source, *states, has_faults=False):
        rows = []
        for note in states:
            time = self._advance_time() if has_faults else self.time
            fault = self.generator.random() if has_faults else 1
            if fault < 0.1:
                time += timedelta(days=self.generator.randrange(3, 300))
            version = time.astimezone(ZoneInfo(self._zone_name)).strftime(self._time_format)
            if source == "lab":
                version = int(self.time.timestamp())
            has_text = not note.is_retracted or self.generator.random() < 0.5
            status, version = (
                VOID if note.is_retracted else "final",
                "" if 0.1 <= fault < 0.25 else version,
            )
            rows.append((note.number, note.note_id, note.text * has_text, status, version))
        return rows
