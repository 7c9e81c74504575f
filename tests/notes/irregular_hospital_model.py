"""A hospital whose exports combine events, list earlier versions and use further FHIR features."""

from dataclasses import replace

from tests.notes.hospital_model import HospitalModel, create_document, create_row
from tests.notes.note_files import build_document, encode_json_lines, encode_rows


class IrregularHospitalModel(HospitalModel):
    def __init__(self, seed):
        super().__init__(seed)
        self.earlier_versions = []
        # The system, identifier and day of each retraction whose row has no version.
        self.undated_retractions = set()

    def amend_note(self):
        """The export may list the earlier version too, before or after the new one."""
        notes = list(map(replace, self.notes))
        exports = super().amend_note()
        self.earlier_versions += [note for note in notes if note not in self.notes]
        return exports

    def retract_without_version(self):
        note = self.generator.choice(self.list_stored_notes())
        note.is_retracted = True
        self.undated_retractions.add((note.system, note.note_id, self.day + 1))
        return self._export_notes([note])

    def change_number_and_refile_note(self):
        note, other = self.generator.choices(self.list_stored_notes(), k=2)
        source = note.patient_id
        systems = [item.system for item in self.list_stored_notes() if item.patient_id == source]
        if other.patient_id == source or systems.count(note.system) < 2:
            return []
        note.patient_id = other.patient_id
        notes = [note, *self._change_number(source)]
        exports = self._export_notes(notes)
        return sorted(exports, key=lambda export: note.system not in export.options[0])

    def retract_under_new_number(self):
        """A removed patient's new number first arrives with a retraction and a new note."""
        notes = [
            note
            for note in self._list_current_notes()
            if note.patient_id in self.removed_patient_ids
        ]
        if not notes:
            return []
        note = self.generator.choice(notes)
        note.is_retracted = True
        self._change_number(note.patient_id)
        return self._export_notes([note, self._add_note(note.system, note.patient_id)])

    def add_template(self):
        """A patient gets a new note with the text of another patient's note."""
        note, other = self.generator.choices(self.list_stored_notes(), k=2)
        new_note = self._add_note(note.system, other.patient_id)
        if note.patient_id != other.patient_id:
            new_note.text = note.text
            self.templates.add(note.text)
        return self._export_notes([new_note])

    def _change_number(self, source):
        return self._merge_numbers(source, self._add_patient())

    def _export_notes(self, changed_notes, is_first=False):
        answers = ("--deleted-notes=keep", "--patient-system=urn:mrn", "--same-text=other-patient")
        exports = super()._export_notes(changed_notes, is_first)
        return [export._replace(answers=answers) for export in exports]

    def _encode_notes(self, system, notes):
        owners = {(system, note.note_id, note.patient_id) for note in notes}
        notes = notes + [
            note
            for note in self.earlier_versions
            if (note.system, note.note_id, note.patient_id) in owners and not note.is_retracted
        ]
        self.generator.shuffle(notes)
        if system == "fhir":
            return "a.ndjson", encode_json_lines([create_bundle(notes)])
        rows = [create_row(note, str) for note in notes]
        for note, row in zip(notes, rows, strict=True):
            if (system, note.note_id, note.day) in self.undated_retractions:
                row["changed"] = ""
        return "a.csv", encode_rows(rows[0], *(row.values() for row in rows))


def create_bundle(notes):
    """One entry restricts the Bundle. Each legacy number is another patient's current number."""
    resources = [build_document("restricted", id="0", securityLabel=[{"coding": [{"code": "R"}]}])]
    for note in notes:
        identifiers = [
            {"system": "urn:mrn", "value": str(note.patient_id)},
            {"system": "urn:legacy", "value": str(notes[0].patient_id), "use": "old"},
        ]
        fields = {
            "contained": [{"id": "p", "identifier": identifiers}],
            "subject": {"reference": "#p"},
            "securityLabel": [{"coding": [{"code": "N"}]}],
        }
        resources.append(create_document(note) | fields)
    entries = [{"resource": resource} for resource in resources]
    return {"resourceType": "Bundle", "meta": {"security": [{"code": "R"}]}, "entry": entries}
