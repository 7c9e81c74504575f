"""Finds the Patient that a reference means, and the value that identifies them."""

import re
from collections.abc import Mapping, Sequence
from typing import Any
from urllib.parse import unquote

import msgspec

from parallax_walk.notes.readers.fhir.resources import Identifier, Patient, Reference

UNIDENTIFIED_REASON = (
    "the subject does not identify one patient; pass --patient-system URL with the system of the "
    "record number and include the Patient resources with their meta.lastUpdated, or "
    "--patient-system '' if the patient's id is the same in every export"
)
_CONDITIONAL_REFERENCE = re.compile(r"Patient\?identifier=(?:([^&|]*)\|)?([^&|]+)")


def resolve_reference(
    target: Reference,
    system: str | None,
    bundled: Mapping[str, Patient],
    contained: Sequence[dict[str, Any]] = (),
) -> Patient:
    """Return what `target`, its Bundle and its document say about the patient."""
    reference = target.reference or ""
    if reference and reference in bundled:
        return bundled[reference]
    patient = Patient(identifier=(target.identifier,) if target.identifier else ())
    if "?" in reference:
        if match := _CONDITIONAL_REFERENCE.fullmatch(unquote(reference)):
            patient.identifier = (Identifier(*match.groups()),)
    elif reference.startswith("#"):
        for resource in contained:
            if resource.get("id") == reference[1:]:
                other = msgspec.convert(resource, Patient)
                patient.identifier += other.identifier
                patient.link += other.link
    # A URN is valid in one Bundle only.
    elif reference and (system == "" or not reference.startswith("urn:")):
        patient.id = reference
    return patient


def find_patient_id(patient: Patient, system: str | None) -> str | None:
    """Return the one current record number of `system`, or without a system the `id`."""
    if patient.id and not system:
        return patient.id
    values = {item.value for item in list_identifiers(patient, system)}
    return values.pop() if len(values) == 1 else None


def list_identifiers(patient: Patient, system: str | None) -> list[Identifier]:
    items = [
        item for item in patient.identifier if item.value and system in (None, "", item.system)
    ]
    return [item for item in items if item.use != "old" or len(items) == 1]


def list_old_numbers(patient: Patient, system: str | None) -> list[Identifier]:
    return [
        item
        for item in patient.identifier
        if item.value
        and item.use == "old"
        and (item.system == system if system else not patient.id)
    ]


def get_subject_form(patient: Patient) -> str:
    """Without `--patient-system`, values of different forms may be equal by chance."""
    if patient.id:
        return "id"
    system = max(item.system or "" for item in list_identifiers(patient, None))
    return f"identifier {system}".strip()
