"""Keeps the withdrawn notes out of a run, or restores them."""

from parallax_walk.notes.digests import KEY_BYTES
from parallax_walk.notes.merge.conflicts import Conflict
from parallax_walk.notes.merge.evidence import format_prefix_test
from parallax_walk.notes.merge.heads import ConflictList
from parallax_walk.notes.merge.options import DeletedNotes
from parallax_walk.notes.merge.rule import LIVE_ACTIONS
from parallax_walk.notes.merge.staging import Row, Stage
from parallax_walk.notes.migrations.entries import is_from_version_3
from parallax_walk.notes.store.tables import IS_UNIDENTIFIED_TEXT, LACKS_PATIENT
from parallax_walk.notes.withdrawals.entries import Entry, Kind, format_entry_test

_SURVIVOR = "(SELECT coalesce(successor_id, unit_id) FROM units WHERE digest = {})"
_IS_WITHDRAWN = f"""(
{format_entry_test(Kind.PATIENT, "patient")} OR {format_entry_test(Kind.TEXT, "text_value")}
OR {format_entry_test(Kind.NOTE_ID, "key")} OR {format_entry_test(Kind.PATIENT_NOTE_ID, "key")}
OR patient = x'' AND {format_entry_test(Kind.TEXT_WITHOUT_PATIENT, "text_value")}
OR EXISTS (SELECT 1 FROM withdrawal_entries WHERE kind = '{Kind.TEXT_OF_PATIENT}' AND is_withdrawn
    AND {format_prefix_test("value", "text_value")}
    AND {_SURVIVOR.format(f"substr(value, {KEY_BYTES + 1})")} = {_SURVIVOR.format("patient")}))"""
# An outdated row of a note that now has another patient.
_IS_MISFILED = f"""coalesce((
    SELECT min({_SURVIVOR.format("heads.patient")} != {_SURVIVOR.format("staged.patient")})
    FROM heads WHERE key = staged.key), 0)"""


def exclude_withdrawn_rows(
    stage: Stage, answer: DeletedNotes | None, conflicts: ConflictList
) -> int:
    """Erase the stored form of each current row that is withdrawn. Count the withdrawn rows."""
    tables, withdrawals, row_count = stage.tables, stage.patients.withdrawals, 0
    if not tables.writer.read_integer("SELECT 1 FROM withdrawal_entries"):
        return 0
    for row in stage.read_rows(f"staged WHERE action IN {LIVE_ACTIONS} AND {_IS_WITHDRAWN}"):
        entries = list(filter(withdrawals.is_withdrawn, _list_entries(stage, row)))
        if _may_be_original(stage, row, entries):
            if answer == DeletedNotes.KEEP:
                withdrawals.clear_entries(entries)
                continue
            if answer is None:
                conflicts.add_conflict(Conflict.REMOVED_TEXT, row.row_id)
            withdrawals.record_entries([(Kind.NOTE_ID, row.key)])
        row_count += 1
        withdrawals.clear_entries((Kind.UNMATCHED, value) for _, value in entries)
        tables.execute("DELETE FROM outdated_rows WHERE row_id = ?", (row.row_id,))
        if tables.execute("DELETE FROM current_rows WHERE row_id = ?", (row.row_id,)).rowcount:
            _erase_stored_forms(stage, row)
    return row_count


def restore_rows(stage: Stage) -> None:
    """Undo the withdrawals that keep out a staged row, and those of the rows' patients."""
    for row in stage.read_rows(f"staged WHERE {_IS_WITHDRAWN} AND NOT {_IS_MISFILED}"):
        entries = _list_entries(stage, row)
        if not row.change.is_live:
            # It restores nothing, but a restored patient may get a later version of this note.
            if not stage.patients.withdrawals.is_withdrawn((Kind.PATIENT_NOTE_ID, row.key)):
                continue
            entries = [entry for entry in entries if entry[0] not in (Kind.PATIENT, Kind.NOTE_ID)]
        stage.patients.withdrawals.clear_entries(entries)
    query = f"SELECT patient FROM staged WHERE action IN {LIVE_ACTIONS} AND NOT {_IS_MISFILED}"
    stage.patients.restore_patients(number for (number,) in stage.tables.execute(query))


def _list_entries(stage: Stage, row: Row) -> list[Entry]:
    unit = stage.tables.find_unit("digest = ?", row.change.patient)
    numbers = stage.tables.list_numbers(unit.survivor_id) if unit else ()
    return [
        *((kind, row.text_value) for kind in (Kind.TEXT, Kind.TEXT_WITHOUT_PATIENT)),
        *((kind, row.key) for kind in (Kind.NOTE_ID, Kind.PATIENT_NOTE_ID)),
        *((Kind.PATIENT, number) for number in numbers),
        *((Kind.TEXT_OF_PATIENT, row.text_value + number) for number in numbers),
    ]


def _may_be_original(stage: Stage, row: Row, entries: list[Entry]) -> bool:
    """Whether only a double entry's text withdraws a note that has existed beside it."""
    tables, kinds = stage.tables, {kind for kind, _ in entries} - {Kind.TEXT_WITHOUT_PATIENT}
    if kinds != {Kind.TEXT_OF_PATIENT} or row.id_digest is None:
        return False
    query = "SELECT 1 FROM current_rows WHERE row_id = ?"
    return bool(tables.writer.read_integer(query, row.row_id)) and (
        tables.find_note("id_digest = ?", row.key) is not None
        or any(is_from_version_3(stage.patients.withdrawals, entry) for entry in entries)
    )


def _erase_stored_forms(stage: Stage, row: Row) -> None:
    """An earlier export may have had the note without its patient or its identifier."""
    tables, withdrawals = stage.tables, stage.patients.withdrawals
    patient, text_digest, *_ = row.change
    for note in tables.drain_notes(
        f"id_digest = ? AND (? OR {LACKS_PATIENT})", row.key, len(patient)
    ):
        withdrawals.delete_note(note)
    for digest in (text_digest, patient):
        withdrawals.withdraw_notes(IS_UNIDENTIFIED_TEXT, text_digest, digest)
