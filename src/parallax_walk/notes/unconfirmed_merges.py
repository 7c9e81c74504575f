"""Merges that rest on the move of a patient's only note, and are undone if it was misfiled."""

from parallax_walk.notes.tables import NoteTables, Unit
from parallax_walk.notes.withdrawals import Kind, Withdrawals


def add_unconfirmed_merge(tables: NoteTables, source_id: int, id_digest: bytes) -> None:
    """Call it before the unit `source_id` is merged."""
    tables.execute(
        """INSERT OR IGNORE INTO unconfirmed_merges
        SELECT digest, ?2, ?1 FROM units WHERE unit_id = ?1 OR successor_id = ?1""",
        (source_id, id_digest),
    )


def list_unconfirmed_sources(tables: NoteTables, unit: Unit) -> dict[bytes, int]:
    """Return `source_id` by digest, for each identifier of the patient that may be another's."""
    query = """SELECT digest, source_id FROM units CROSS JOIN unconfirmed_merges USING (digest)
        WHERE successor_id = ?"""
    return dict(tables.execute(query, (tables.get_survivor(unit).unit_id,)))


def resolve_merge(withdrawals: Withdrawals, source_id: int, is_same_patient: bool) -> None:
    tables = withdrawals.tables
    query = "SELECT digest, id_digest FROM unconfirmed_merges WHERE source_id = ?"
    for digest, id_digest in () if is_same_patient else tables.execute(query, (source_id,)):
        tables.execute(
            "UPDATE units SET successor_id = nullif(?, unit_id) WHERE digest = ?",
            (source_id, digest),
        )
        kinds = (Kind.MISFILED_NOTE, Kind.DENIED_MERGE)
        withdrawals.record_entries((kind, id_digest + digest) for kind in kinds)
    tables.execute("DELETE FROM unconfirmed_merges WHERE source_id = ?", (source_id,))


def undo_misfiled_merges(withdrawals: Withdrawals) -> None:
    """Apply the answers that the site's list has received since a backup was made."""
    rows = withdrawals.tables.execute("SELECT * FROM unconfirmed_merges").fetchall()
    for digest, id_digest, source_id in rows:
        if withdrawals.is_withdrawn((Kind.DENIED_MERGE, id_digest + digest)):
            resolve_merge(withdrawals, source_id, is_same_patient=False)
