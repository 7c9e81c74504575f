"""Merges that rest on the move of a patient's only note, and are undone if it was misfiled."""

from parallax_walk.notes.digests import DIGEST_BYTES
from parallax_walk.notes.tables import NoteTables, Unit
from parallax_walk.notes.withdrawals import Kind, Withdrawals

# Replaces the moved note's `id_digest`, which format version 3 did not store.
UNKNOWN_NOTE_DIGEST = bytes(DIGEST_BYTES)


class ReturnedNotes:
    """Records the notes whose latest row has a merged number. Valid for one import."""

    def __init__(self, withdrawals: Withdrawals) -> None:
        self._withdrawals, self._tables = withdrawals, withdrawals.tables
        self._patient_digests = _read_returned_notes(self._tables)
        self._has_merges = self._tables.writer.read_integer("SELECT 1 FROM unconfirmed_merges")

    def track_note(self, patient_id: str | None, id_digest: bytes | None) -> None:
        """Call it for each stored row, so that undoing a merge gives the note its latest number."""
        is_relevant = self._has_merges or id_digest in self._patient_digests
        if not is_relevant or id_digest is None or patient_id is None:
            return
        tables, digest = self._tables, self._tables.key.digest_patient_id(patient_id)
        if self._patient_digests.get(id_digest, digest) != digest:
            value = id_digest + self._patient_digests.pop(id_digest)
            self._withdrawals.clear_entries([(Kind.RETURNED_NOTE, value)])
        query = "UPDATE unconfirmed_merges SET id_digest = coalesce(id_digest, ?) WHERE digest = ?"
        if tables.execute(query, (UNKNOWN_NOTE_DIGEST, digest)).rowcount:
            self._patient_digests[id_digest] = digest
            self._withdrawals.record_entries([(Kind.RETURNED_NOTE, id_digest + digest)])


def add_unconfirmed_merge(tables: NoteTables, source_id: int, id_digest: bytes) -> None:
    """Call it before the unit `source_id` is merged."""
    tables.execute(
        """INSERT INTO unconfirmed_merges
        SELECT digest, ?2, ?1 FROM units WHERE unit_id = ?1 OR successor_id = ?1
        ON CONFLICT (digest) DO UPDATE SET id_digest = ?2, source_id = ?1
        WHERE id_digest IS NULL""",
        (source_id, id_digest),
    )


def list_unconfirmed_sources(tables: NoteTables, unit: Unit) -> dict[bytes, int]:
    """Return `source_id` by digest, for each identifier of the patient that may be another's."""
    query = """SELECT digest, source_id FROM units CROSS JOIN unconfirmed_merges USING (digest)
        WHERE successor_id = ? AND id_digest IS NOT NULL"""
    return dict(tables.execute(query, (tables.get_survivor(unit).unit_id,)))


def resolve_merge(withdrawals: Withdrawals, source_id: int, is_same_patient: bool) -> None:
    tables = withdrawals.tables
    query = "SELECT digest, id_digest FROM unconfirmed_merges WHERE source_id = ?"
    for digest, id_digest in () if is_same_patient else tables.execute(query, (source_id,)):
        kinds = (Kind.MISFILED_NOTE, Kind.DENIED_MERGE)
        value = (id_digest or UNKNOWN_NOTE_DIGEST) + digest
        withdrawals.record_entries((kind, value) for kind in kinds)
        _separate_identifier(withdrawals, digest, source_id)
    tables.execute("DELETE FROM unconfirmed_merges WHERE source_id = ?", (source_id,))


def _read_returned_notes(tables: NoteTables) -> dict[bytes, bytes]:
    """Return the patient digest of each RETURNED_NOTE entry, by the note's `id_digest`."""
    query = "SELECT value FROM withdrawal_entries WHERE kind = ? AND is_withdrawn"
    rows = tables.execute(query, (Kind.RETURNED_NOTE,))
    return {value[:DIGEST_BYTES]: value[DIGEST_BYTES:] for (value,) in rows}


def _separate_identifier(withdrawals: Withdrawals, digest: bytes, source_id: int) -> None:
    """Give the unit `source_id` the patient `digest`, and the notes whose latest row named it."""
    tables = withdrawals.tables
    query = "UPDATE units SET successor_id = nullif(?, unit_id) WHERE digest = ?"
    tables.execute(query, (source_id, digest))
    for id_digest, patient_digest in _read_returned_notes(tables).items():
        if patient_digest != digest:
            continue
        withdrawals.clear_entries([(Kind.MISFILED_NOTE, id_digest + digest)])
        if note := tables.find_note("id_digest = ? AND unit_id != ?", id_digest, source_id):
            withdrawals.record_entries(
                (Kind.MISFILED_NOTE, id_digest + other_digest)
                for _, other_digest in withdrawals.list_unit_entries(note.unit_id)
            )
            tables.move_note(note, source_id)


def undo_misfiled_merges(withdrawals: Withdrawals) -> None:
    """Apply the answers that the site's list has received since a backup was made."""
    rows = withdrawals.tables.execute("SELECT * FROM unconfirmed_merges").fetchall()
    for digest, id_digest, source_id in rows:
        value = (id_digest or UNKNOWN_NOTE_DIGEST) + digest
        if withdrawals.is_withdrawn((Kind.DENIED_MERGE, value)):
            resolve_merge(withdrawals, source_id, is_same_patient=False)


def suspend_merged_patients(withdrawals: Withdrawals, digest: bytes) -> None:
    """Call it before applying a PATIENT entry from a directory that may not know the merge.

    Nobody can be asked here, so the merge is undone and the other patient is suspended.
    """
    tables = withdrawals.tables
    unit = tables.find_unit("digest = ?", digest)
    if unit is None or not (sources := list_unconfirmed_sources(tables, unit)):
        return
    survivor_id = tables.get_survivor(unit).unit_id
    if all(map(withdrawals.is_withdrawn, withdrawals.list_unit_entries(survivor_id))):
        return
    query = "SELECT id_digest FROM unconfirmed_merges WHERE digest = ?"
    for source_digest, source_id in sources.items():
        _separate_identifier(withdrawals, source_digest, source_id)
    for source_digest, source_id in sources.items():
        [(id_digest,)] = tables.execute(query, (source_digest,))
        tables.execute("DELETE FROM unconfirmed_merges WHERE digest = ?", (source_digest,))
        for unit_id in (source_id, survivor_id):
            if not any(map(withdrawals.is_withdrawn, withdrawals.list_unit_entries(unit_id))):
                tables.execute("INSERT INTO suspensions VALUES (?, ?)", (unit_id, id_digest))
                tables.withhold_notes(tables.get_unit(unit_id))
