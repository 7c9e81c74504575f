"""Keeps the withdrawn notes out of a run, or restores them."""

from parallax_walk.notes.digests import KEY_BYTES
from parallax_walk.notes.merge.evidence import format_prefix_test
from parallax_walk.notes.merge.rule import LIVE_ACTIONS
from parallax_walk.notes.merge.staging import Row, Stage
from parallax_walk.notes.store.tables import LACKS_PATIENT
from parallax_walk.notes.withdrawals.entries import Entry, Kind, format_entry_test

_SURVIVOR = "(SELECT coalesce(successor_id, unit_id) FROM units WHERE digest = {})"
_IS_WITHDRAWN = f"""(
{format_entry_test(Kind.PATIENT, "patient")} OR {format_entry_test(Kind.TEXT, "text_value")}
OR {format_entry_test(Kind.NOTE_ID, "key")} OR {format_entry_test(Kind.PATIENT_NOTE_ID, "key")}
OR patient = x'' AND {format_entry_test(Kind.TEXT_WITHOUT_PATIENT, "text_value")}
OR EXISTS (SELECT 1 FROM withdrawal_entries WHERE kind = '{Kind.TEXT_OF_PATIENT}' AND is_withdrawn
    AND {format_prefix_test("value", "text_value")}
    AND {_SURVIVOR.format(f"substr(value, {KEY_BYTES + 1})")} = {_SURVIVOR.format("patient")}))"""


def exclude_withdrawn_rows(stage: Stage) -> int:
    """Erase the stored form of each current row that is withdrawn. Count the withdrawn rows."""
    tables, withdrawals, row_count = stage.tables, stage.patients.withdrawals, 0
    if not tables.writer.read_integer("SELECT 1 FROM withdrawal_entries"):
        return 0
    for row in stage.read_rows(f"staged WHERE action IN {LIVE_ACTIONS} AND {_IS_WITHDRAWN}"):
        row_count += 1
        withdrawals.clear_entries((Kind.UNMATCHED, value) for _, value in _list_entries(stage, row))
        tables.execute("DELETE FROM outdated_rows WHERE row_id = ?", (row.row_id,))
        if tables.execute("DELETE FROM current_rows WHERE row_id = ?", (row.row_id,)).rowcount:
            _erase_stored_forms(stage, row)
    return row_count


def restore_rows(stage: Stage) -> None:
    """Undo the withdrawals that keep out a staged row, and those of the rows' patients."""
    for row in stage.read_rows(f"staged WHERE {_IS_WITHDRAWN}"):
        # A retracted note may have a later version.
        retracted: list[Entry] = [(Kind.PATIENT_NOTE_ID, row.key)]
        entries = _list_entries(stage, row) if row.change.is_live else retracted
        stage.patients.withdrawals.clear_entries(entries)
    rows = stage.tables.execute(f"SELECT patient FROM staged WHERE action IN {LIVE_ACTIONS}")
    stage.patients.restore_patients(number for (number,) in rows)


def _list_entries(stage: Stage, row: Row) -> list[Entry]:
    unit = stage.tables.find_unit("digest = ?", row.change.patient)
    numbers = stage.tables.list_numbers(unit.survivor_id) if unit else ()
    return [
        *((kind, row.text_value) for kind in (Kind.TEXT, Kind.TEXT_WITHOUT_PATIENT)),
        *((kind, row.key) for kind in (Kind.NOTE_ID, Kind.PATIENT_NOTE_ID)),
        *((Kind.PATIENT, number) for number in numbers),
        *((Kind.TEXT_OF_PATIENT, row.text_value + number) for number in numbers),
    ]


def _erase_stored_forms(stage: Stage, row: Row) -> None:
    """An earlier export may have had the note without its patient or its identifier."""
    tables, withdrawals = stage.tables, stage.patients.withdrawals
    patient, text_digest, *_ = row.change
    for note in tables.drain_notes(
        f"id_digest = ? AND (? OR {LACKS_PATIENT})", row.key, len(patient)
    ):
        withdrawals.delete_note(note)
    for digest in (text_digest, patient):
        condition = f"text_digest = ? AND unit_id = {_SURVIVOR.format('?')} AND id_digest IS NULL"
        withdrawals.withdraw_notes(condition, text_digest, digest)
