"""The FHIR Patient resources of one run, which may have several exports."""

import itertools
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from parallax_walk.notes.formats.fhir_history import Origin, compare_times
from parallax_walk.notes.identifiers import normalize_identifier

Resource = TypeVar("Resource")


class PatientVersion(msgspec.Struct, Generic[Resource]):
    resource_id: str
    resource: Resource
    # The record number in the system of `--patient-system`, and all values in that system.
    number: str | None
    numbers: frozenset[str]
    origin: Origin
    # In a history, the index of its page in the run and the number of its entry.
    entry_key: tuple[int, int] | None = None
    time: bytes | None = None
    version_id: int | None = None
    # The `numbers` and `identifiers` of all versions in its history, which share this set.
    history_numbers: set[str] = set()
    links: Sequence[object] = ()
    # Without `--patient-system`, each of its identifiers as `system|value`.
    identifiers: frozenset[str] = frozenset()
    # Whether one of `links` has the type `replaced-by`.
    is_replaced: bool = False

    def is_later(self, other: "PatientVersion[Resource]") -> bool:
        """Times decide, or else `meta.versionId` on one server, or else the order on one page."""
        if order := compare_times(self.time, other.time):
            return order > 0
        if self.version_id and other.version_id and self.origin.is_same_server(other.origin):
            return self.version_id > other.version_id
        key, other_key = self.entry_key, other.entry_key
        return bool(key and other_key and key[0] == other_key[0] and key < other_key)

    def may_be_later(self, other: "PatientVersion[Resource]") -> bool:
        """Whether neither `is_later` nor the order of one history's pages puts `other` after it."""
        key, other_key = self.entry_key, other.entry_key
        if self.origin.is_same_history(other.origin) and key and other_key and key >= other_key:
            return self.is_later(other)
        return not other.is_later(self)

    def has_common_number(self, other: "PatientVersion[Resource]") -> bool:
        return bool((self.numbers | self.history_numbers) & (other.numbers | other.history_numbers))

    def is_related(self, other: "PatientVersion[Resource]") -> bool:
        return self.origin.is_same_server(other.origin) or self.has_common_number(other)

    def has_other_numbers(self, other: "PatientVersion[Resource]") -> bool:
        numbers, other_numbers = self.history_numbers, other.history_numbers
        return bool(numbers and other_numbers) and numbers.isdisjoint(other_numbers)

    def has_conflicting_version_id(self, other: "PatientVersion[Resource]") -> bool:
        """Whether the one with the later time has the lower `meta.versionId`."""
        if not (self.version_id and other.version_id) or self.has_common_number(other):
            return False
        return compare_times(self.time, other.time) * (self.version_id - other.version_id) < 0

    def is_same_resource(self, other: "PatientVersion[Resource]") -> bool:
        """`other` has the same id."""
        return self.origin.is_same_server(other.origin) or not (
            self.origin.is_other_server(other.origin)
            or self.has_other_numbers(other)
            or self.has_conflicting_version_id(other)
        )

    def is_other_resource(self, other: "PatientVersion[Resource]") -> bool:
        return self.origin.is_other_server(other.origin) and self.has_other_numbers(other)


class FhirPatients(Generic[Resource]):
    def __init__(self) -> None:
        # By normalized id, and then by the components of their file's path.
        self._resources: dict[bytes, dict[tuple[str, ...], list[PatientVersion[Resource]]]] = {}
        # The same, by normalized record number.
        self._holders: dict[bytes, list[PatientVersion[Resource]]] = {}
        # Every version in a history, by id and `entry_key`.
        self._versions: dict[str, dict[tuple[int, int] | None, PatientVersion[Resource]]] = {}
        # By id and the index of the history.
        self._history_numbers: dict[tuple[str, int], set[str]] = {}
        self._path: tuple[str, ...] = ()

    def start_file(self, path: Path) -> None:
        self._path = Path(os.path.abspath(path)).parts

    def add_patient(self, patient: PatientVersion[Resource]) -> None:
        """Let `patient` be the target of references from outside its Bundle."""
        files = self._resources.setdefault(normalize_identifier(patient.resource_id), {})
        if patient not in (patients := files.setdefault(self._path, [])):
            patients.append(patient)
            if patient.number:
                self._holders.setdefault(normalize_identifier(patient.number), []).append(patient)

    def list_nearest(
        self, resource_id: str, origins: Sequence[Origin] = (Origin(),)
    ) -> list[PatientVersion[Resource]]:
        """Return the resources in the current file, or else in its closest directory with any.

        They may be of the server of the first of `origins` that has any, or else are in the
        history of the last.
        """
        for origin in origins:
            if patients := self._filter_nearest(resource_id, origin.may_be_same_server):
                return patients
        return self._filter_nearest(resource_id, origins[-1].is_same_history)

    def _filter_nearest(
        self, resource_id: str, is_candidate: Callable[[Origin], bool]
    ) -> list[PatientVersion[Resource]]:
        files = self._resources.get(normalize_identifier(resource_id), {})
        for length in range(len(self._path), 0, -1):
            paths = [path for path in files if path[:length] == self._path[:length]]
            patients = [item for path in paths for item in files[path] if is_candidate(item.origin)]
            if patients:
                return patients
        return []

    def add_version(self, version: PatientVersion[Resource]) -> None:
        self._versions.setdefault(version.resource_id, {})[version.entry_key] = version
        key = (version.resource_id, version.origin.history_index)
        version.history_numbers = self._history_numbers.setdefault(key, set())
        version.history_numbers.update(version.numbers, version.identifiers)

    def get_version(self, resource_id: str, entry_key: tuple[int, int]) -> PatientVersion[Resource]:
        return self._versions[resource_id][entry_key]

    def list_versions(self, patient: PatientVersion[Resource]) -> list[PatientVersion[Resource]]:
        """Return the entries of all histories that have its id, if `patient` is one of them."""
        return list(self._versions[patient.resource_id].values()) if patient.entry_key else []

    def list_history(self, patient: PatientVersion[Resource]) -> Iterator[PatientVersion[Resource]]:
        for version in self.list_versions(patient):
            if version.origin.is_same_history(patient.origin):
                yield version

    def is_outdated(self, patient: PatientVersion[Resource]) -> bool:
        return any(
            version.is_later(patient) and version.is_same_resource(patient)
            for version in self.list_versions(patient)
        )

    def may_have_lost_link(self, patient: PatientVersion[Resource]) -> bool:
        """Whether a version that may be the latest lacks one of `patient.links`."""
        return any(
            any(link not in version.links for link in patient.links)
            and version.may_be_later(patient)
            and version.is_same_resource(patient)
            and not self.is_outdated(version)
            for version in self.list_versions(patient)
        )

    def list_other_numbers(self, patient: PatientVersion[Resource]) -> set[str]:
        """Return the record numbers of the other versions of `patient` that it does not list."""
        return {
            version.number
            for version in self.list_versions(patient)
            if version.number and version.origin.may_be_same_server(patient.origin)
        } - patient.numbers

    def list_other_holders(self, number: str, resource_id: str) -> set[bytes]:
        """Return the normalized ids of the other Patients whose record number is now `number`."""
        return {
            normalize_identifier(holder.resource_id)
            for holder in self._holders.get(normalize_identifier(number), ())
            if holder.resource_id != resource_id and not self.is_outdated(holder)
        }

    def find_last_number(self, patient: PatientVersion[Resource]) -> str | None:
        """Return the last record number in the histories of its server, unless it is another's."""
        versions = [
            version
            for version in self.list_versions(patient)
            if version.number and version.origin.is_same_server(patient.origin)
        ]
        numbers = {
            version.number
            for version in versions
            if not any(other.is_later(version) for other in versions)
        }
        number = numbers.pop() if len(numbers) == 1 else None
        return None if number and self.list_other_holders(number, patient.resource_id) else number

    def list_unrelated_numbers(
        self, patients: list[PatientVersion[Resource]], number: str
    ) -> set[str]:
        """Return the numbers of the `patients` that share only an id with the one with `number`."""
        selected = [patient for patient in patients if patient.number == number]
        selected = selected or [patient for patient in patients if patient.number is None]
        return {
            patient.number
            for patient in patients
            if patient.number and not any(map(patient.is_related, selected))
        }

    def may_be_merged_patient(
        self, patients: list[PatientVersion[Resource]], number: str, accepts_undone_merge: bool
    ) -> bool:
        """Whether a merged one of `patients` has no number, and is unrelated to that with `number`.

        With `accepts_undone_merge`, it is related if the id had `number` before that merge too.
        """
        selected = [patient for patient in patients if patient.number == number]
        if not selected or any(patient.is_replaced for patient in selected):
            return False
        return any(
            patient.is_replaced
            and patient.number is None
            and not any(map(patient.is_related, selected))
            and not (accepts_undone_merge and any(map(patient.is_later, selected)))
            for patient in patients
        )

    def may_be_of_two_servers(self, patients: list[PatientVersion[Resource]]) -> bool:
        """Whether two of `patients` have nothing in common but their id."""
        if len({patient.number for patient in patients}) == 1:
            return False
        numbers: dict[Origin, set[str]] = {}
        for patient in patients:
            numbers.setdefault(patient.origin, set()).update(
                patient.numbers, patient.history_numbers
            )
        return any(
            (origin.is_other_server(other) or (origin.history_index and other.history_index))
            and not origin.is_same_server(other)
            and numbers[origin].isdisjoint(numbers[other])
            for origin, other in itertools.combinations(numbers, 2)
        )
