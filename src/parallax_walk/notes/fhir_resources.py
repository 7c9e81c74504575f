"""Detects a withdrawn patient whose FHIR Patient resource has a new record number."""

from parallax_walk.notes.note import PatientLink
from parallax_walk.notes.withdrawals import Kind, Withdrawals


def track_resource(withdrawals: Withdrawals, link: PatientLink) -> bytes | None:
    """Return the digest of `link.resource_id` if only its former record number is withdrawn.

    A row of `identifier_systems` has that digest, and the digest of the latest record number.
    """
    tables = withdrawals.tables
    digest = tables.key.digest_hash((link.resource_id or "").encode(errors="surrogatepass"))
    patient_digest = tables.key.digest_patient_id(link.patient_id)
    # Otherwise, a source that numbers its resources anew would be asked in every run.
    if withdrawals.is_withdrawn((Kind.PATIENT, patient_digest)):
        return None
    query = "SELECT system_digest FROM identifier_systems WHERE digest = ?"
    row = tables.execute(query, (digest,)).fetchone()
    tables.execute("REPLACE INTO identifier_systems VALUES (?, ?)", (digest, patient_digest))
    return digest if row and withdrawals.is_withdrawn((Kind.PATIENT, row[0])) else None
