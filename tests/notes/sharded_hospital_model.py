"""A hospital that exports lines in shards and FHIR in paged histories, and restores patients."""

from dataclasses import replace

from tests.notes.hospital_model import (
    HospitalModel,
    create_document,
    create_row,
    get_change_date,
)
from tests.notes.note_files import encode_json_lines, encode_rows

FURTHER_LINES = ("plan", "signed")


class ShardedHospitalModel(HospitalModel):
    """Each export is a directory. A table's has every note twice, in different shards."""

    def __init__(self, seed):
        super().__init__(seed)
        # The entries of the next history that its documents have superseded.
        self._earlier_entries = []
        self._draft_note = None

    def list_expected_units(self):
        return sorted(
            sorted(text if "fhir" in text else "\n".join((text, *FURTHER_LINES)) for text in unit)
            for unit in super().list_expected_units()
        )

    def restore_patient(self):
        notes = self._list_current_notes()
        patient_ids = sorted({note.patient_id for note in notes} & self.removed_patient_ids)
        if not patient_ids:
            return []
        patient_id = self.generator.choice(patient_ids)
        self.removed_patient_ids.remove(patient_id)
        notes = [note for note in notes if note.patient_id == patient_id]
        return [
            export._replace(options=(*export.options, "--restore-withdrawn"))
            for export in self._export_notes(notes, full_export_rate=0)
        ]

    def draft_addendum(self):
        note = self.generator.choice(self.list_stored_notes())
        self._draft_note = note
        exports = self._export_notes([note])
        self._draft_note = None
        return exports

    def revoke_link(self):
        note, other = self._draw_document(), self._draw_note()
        link = {"type": "replaced-by", "other": {"reference": f"Patient/{other.patient_id}"}}
        day = get_change_date(replace(note, day=self.day + 1))
        for hour, links in ((10, []), (9, [link])):
            patient = {"resourceType": "Patient", "id": str(note.patient_id), "link": links}
            meta = {"lastUpdated": f"{day}T{hour:02}:00"}
            self._earlier_entries.append({"resource": patient | {"meta": meta}})
        return self._export_notes([note])

    def revoke_replacement(self):
        note = self._draw_document()
        target = {"reference": f"DocumentReference/{note.note_id}"}
        fields = {"id": f"s{self.day}", "relatesTo": [{"code": "replaces", "target": target}]}
        for day, is_retracted in ((self.day + 1, True), (self.day, False)):
            successor = replace(note, text="successor", day=day, is_retracted=is_retracted)
            self._earlier_entries.append({"resource": create_document(successor) | fields})
        return self._export_notes([note])

    def recreate_document(self):
        note = self._draw_document()
        request = {"method": "DELETE", "url": f"DocumentReference/{note.note_id}"}
        self._earlier_entries.append({"request": request})
        return self._export_notes([note])

    def _draw_document(self):
        return self.generator.choice([note for note in self.notes if note.system == "fhir"])

    def _encode_notes(self, system, notes):
        if system == "fhir":
            return "export", {"a.ndjson": self._encode_history(notes)}
        rows = []
        for note in notes:
            texts = [None] if note.is_retracted else [note.text, *FURTHER_LINES]
            for number, text in enumerate(texts, 1):
                rows.append(create_row(note, str) | {"line": number, "text": text})
            if note is self._draft_note:
                rows.append(rows[-1] | {"flag": "D", "line": len(texts) + 1})
        files = {}
        for directory in "ab":
            self.generator.shuffle(rows)
            for index in range(3):
                shard = (row.values() for row in rows[index::3])
                files[f"{directory}/{index}.csv"] = encode_rows(rows[0], *shard)
        return "export", files

    def _export_notes(self, *arguments, **options):
        exports = super()._export_notes(*arguments, **options)
        return [
            item._replace(
                options=(*item.options, "--draft-status=D"), answers=("--deleted-notes=keep",)
            )
            for item in exports
        ]

    def _encode_history(self, notes):
        entries = [{"resource": create_document(note)} for note in notes] + self._earlier_entries
        self._earlier_entries = []
        page_size = self.generator.randint(1, 3)
        bundle = {"resourceType": "Bundle", "type": "history", "timestamp": "2028-01-01"}
        return encode_json_lines(
            bundle | {"entry": entries[index : index + page_size]}
            for index in range(0, len(entries), page_size)
        )
