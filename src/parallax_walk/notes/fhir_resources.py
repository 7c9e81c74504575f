"""Remembers the record number of each FHIR Patient resource from one import to the next."""

from typing import NamedTuple

from parallax_walk.notes.note import PatientLink
from parallax_walk.notes.tables import NoteTables
from parallax_walk.notes.withdrawals import Kind, Withdrawals

_READ_NUMBER = "SELECT max(system_digest) FROM identifier_systems WHERE digest = ?"
_WRITE_NUMBER = "REPLACE INTO identifier_systems VALUES (?, ?)"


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
    resource = TrackedResource(
        keys[0], *(tables.execute(_READ_NUMBER, (key,)).fetchone()[0] for key in keys)
    )
    digest = tables.key.digest_patient_id(link.patient_id)
    key = keys[1] if withdrawals.is_withdrawn((Kind.PATIENT, digest)) else keys[0]
    tables.execute(_WRITE_NUMBER, (key, digest))
    return resource


def replace_server_number(tables: NoteTables, link: PatientLink) -> bytes | None:
    """Record the number on `link.resource_server`. Return the last there or on an unnamed one."""
    keys = [
        tables.key.digest_hash(f"server {name} {link.resource_id}".encode(errors="surrogatepass"))
        for name in (link.resource_server, "")
    ]
    digests: list[bytes | None] = [
        tables.execute(_READ_NUMBER, (key,)).fetchone()[0] for key in keys
    ]
    tables.execute(_WRITE_NUMBER, (keys[0], tables.key.digest_patient_id(link.patient_id)))
    return digests[0] or digests[1]
