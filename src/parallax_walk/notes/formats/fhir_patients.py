"""The FHIR Patient resources of one run, which may have several exports."""

import os
from pathlib import Path
from typing import Generic, TypeVar

from parallax_walk.notes.identifiers import normalize_identifier

Resource = TypeVar("Resource")


class FhirPatients(Generic[Resource]):
    def __init__(self) -> None:
        # By normalized id, and then by the components of their file's path.
        self._resources: dict[bytes, dict[tuple[str, ...], list[Resource]]] = {}
        self._path: tuple[str, ...] = ()

    def start_file(self, path: Path) -> None:
        self._path = Path(os.path.abspath(path)).parts

    def add_patient(self, resource_id: str, patient: Resource) -> None:
        files = self._resources.setdefault(normalize_identifier(resource_id), {})
        if patient not in (patients := files.setdefault(self._path, [])):
            patients.append(patient)

    def list_nearest(self, resource_id: str) -> list[Resource]:
        """Return the resources in the current file, or else in its closest directory with any."""
        files = self._resources.get(normalize_identifier(resource_id), {})
        for length in range(len(self._path), 0, -1):
            prefix = self._path[:length]
            if paths := [path for path in files if path[:length] == prefix]:
                return [patient for path in paths for patient in files[path]]
        return []
