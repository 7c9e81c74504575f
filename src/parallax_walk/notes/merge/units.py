"""Gives the notes of linked record numbers one unit, and separates them when a link is undone."""

from parallax_walk.notes.digests import KEY_BYTES
from parallax_walk.notes.merge.rule import LIVE_ACTIONS, UNKNOWN_VERSION
from parallax_walk.notes.store.tables import IS_UNIDENTIFIED_TEXT, NoteTables, Unit
from parallax_walk.notes.withdrawals.entries import SPLIT_KINDS, Kind, Withdrawals

_SELECT_MISPLACED_NOTES = """
SELECT note_id, coalesce(successor_id, units.unit_id) AS target_id
FROM notes CROSS JOIN units ON digest = patient WHERE notes.unit_id = ?1 AND target_id != ?1"""
# Of two notes with one text, one without an identifier is a copy. The older one has its split.
_IS_COPY = """
unit_id = ?1 AND +id_digest IS NULL AND EXISTS (
    SELECT 1 FROM notes AS other WHERE other.text_digest = notes.text_digest AND other.unit_id = ?1
        AND (other.id_digest IS NOT NULL OR other.note_id < notes.note_id))"""
# A note without an identifier, whose text a linked number has retracted.
_IS_RETRACTED = f"""
unit_id = ?1 AND +id_digest IS NULL AND EXISTS (
    SELECT 1 FROM units CROSS JOIN heads AS deletion
    ON deletion.key = CAST(notes.text_digest || digest AS BLOB)
    WHERE (units.unit_id = ?1 OR successor_id = ?1) AND deletion.action NOT IN {LIVE_ACTIONS}
        AND deletion.min_version != x'{UNKNOWN_VERSION.hex()}'
        AND NOT EXISTS (
            SELECT 1 FROM heads WHERE key = CAST(notes.text_digest || notes.patient AS BLOB)
                AND min_version > deletion.max_version AND source_id IN (deletion.source_id, 0)
                AND substr(min_version, 1, 1) = substr(deletion.max_version, 1, 1)))"""


def regroup_units(withdrawals: Withdrawals, groups: list[list[bytes]]) -> int:
    """Each group has the numbers of one unit. Return how many numbers have joined another."""
    tables, merged_count = withdrawals.tables, 0
    grouped = set().union(*groups)
    merged = tables.execute("SELECT digest FROM units WHERE successor_id IS NOT NULL").fetchall()
    changed_units: list[Unit] = []
    for group in (*groups, *(row for row in merged if row[0] not in grouped)):
        units = list(filter(None, (tables.find_unit("digest = ?", number) for number in group)))
        if not units or any(all(u.survivor_id == unit.unit_id for u in units) for unit in units):
            continue
        survivor = max(units, key=lambda unit: _rank_unit(withdrawals, unit))
        has_both_splits = len({unit.is_held_out for unit in units if unit.note_count}) > 1
        changed_units += units
        for unit in units:
            query = "UPDATE units SET successor_id = nullif(?, unit_id) WHERE unit_id = ?"
            tables.execute(query, (survivor.unit_id, unit.unit_id))
            merged_count += unit.successor_id is None and unit != survivor
            if has_both_splits:
                withdrawals.record_note_splits(unit.unit_id)
            if has_both_splits or unit.is_held_out != survivor.is_held_out:
                withdrawals.record_split(unit.digest, survivor.is_held_out)
    for unit_id in sorted({unit.survivor_id for unit in changed_units}):
        for note_id, target_id in tables.execute(_SELECT_MISPLACED_NOTES, (unit_id,)).fetchall():
            if note := tables.find_note("note_id = ?", note_id):
                tables.move_note(note, target_id)
    for unit in changed_units:
        for note in tables.drain_notes(_IS_COPY, unit.unit_id):
            tables.delete_note(note)
        retract_linked_copies(tables, unit.unit_id)
    numbers = {unit.digest for unit in changed_units}
    for value in withdrawals.list_values(Kind.TEXT_OF_PATIENT) if numbers else ():
        if value[KEY_BYTES:] in numbers:
            digest = tables.key.digest_hash(tables.key.decrypt_hashes(value[:KEY_BYTES]))
            withdrawals.withdraw_notes(IS_UNIDENTIFIED_TEXT, digest, value[KEY_BYTES:])
    return merged_count


def retract_linked_copies(tables: NoteTables, unit_id: int) -> int:
    """Apply the retractions without an identifier of each number to the others' notes."""
    deleted_count = tables.deleted_count
    for note in tables.drain_notes(_IS_RETRACTED, unit_id):
        tables.retire_note(note)
    return tables.deleted_count - deleted_count


def _rank_unit(withdrawals: Withdrawals, unit: Unit) -> tuple[int, ...]:
    """The greatest keeps its split: as the site's list says, or so that few notes are withheld."""
    keeps_split = not withdrawals.is_withdrawn((SPLIT_KINDS[1 - unit.is_held_out], unit.digest))
    return unit.successor_id is None, keeps_split, unit.has_split, unit.note_count, -unit.unit_id
