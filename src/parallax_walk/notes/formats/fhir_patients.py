"""The FHIR Patient resources of one run, which may have several exports."""

import os
from pathlib import Path
from typing import Generic, TypeVar

from parallax_walk.notes.formats.fhir_history import FhirHistory
from parallax_walk.notes.identifiers import normalize_identifier

Resource = TypeVar("Resource")
# The id and the version of a Patient in a history. None for any other Patient.
HistoryVersion = tuple[str, bytes] | None


class FhirPatients(Generic[Resource]):
    def __init__(self) -> None:
        # By normalized id, and then by the components of their file's path.
        self._resources: dict[
            bytes, dict[tuple[str, ...], list[tuple[Resource, HistoryVersion]]]
        ] = {}
        self._path: tuple[str, ...] = ()

    def start_file(self, path: Path) -> None:
        self._path = Path(os.path.abspath(path)).parts

    def add_patient(
        self, resource_id: str, patient: Resource, version: HistoryVersion = None
    ) -> None:
        files = self._resources.setdefault(normalize_identifier(resource_id), {})
        if (patient, version) not in (patients := files.setdefault(self._path, [])):
            patients.append((patient, version))

    def list_nearest(self, resource_id: str, history: FhirHistory) -> list[Resource]:
        """Return the resources in the current file, or else in its closest directory with any.

        Omit those of a history of which `history` has a later version.
        """
        files = self._resources.get(normalize_identifier(resource_id), {})
        for length in range(len(self._path), 0, -1):
            prefix = self._path[:length]
            patients = [
                patient
                for path in files
                if path[:length] == prefix
                for patient, version in files[path]
                if not (version and history.is_patient_outdated(*version))
            ]
            if patients:
                return patients
        return []
