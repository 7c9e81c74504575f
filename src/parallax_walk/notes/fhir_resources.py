"""Remembers the record number of each FHIR Patient resource from one import to the next."""

from typing import NamedTuple

from parallax_walk.notes.note import PatientLink
from parallax_walk.notes.withdrawals import Kind, Withdrawals


class TrackedResource(NamedTuple):
    digest: bytes
    # Of its last record number that was not withdrawn when imported, and of the last that was.
    former_digest: bytes | None
    withdrawn_digest: bytes | None


def track_resource(withdrawals: Withdrawals, link: PatientLink) -> TrackedResource:
    """Record the number of `link.resource_id` in `identifier_systems`, and return earlier ones."""
    tables = withdrawals.tables
    keys = [
        tables.key.digest_hash(f"{prefix}{link.resource_id}".encode(errors="surrogatepass"))
        for prefix in ("", "withdrawn ")
    ]
    query = "SELECT max(system_digest) FROM identifier_systems WHERE digest = ?"
    resource = TrackedResource(
        keys[0], *(tables.execute(query, (key,)).fetchone()[0] for key in keys)
    )
    digest = tables.key.digest_patient_id(link.patient_id)
    key = keys[1] if withdrawals.is_withdrawn((Kind.PATIENT, digest)) else keys[0]
    tables.execute("REPLACE INTO identifier_systems VALUES (?, ?)", (key, digest))
    return resource
