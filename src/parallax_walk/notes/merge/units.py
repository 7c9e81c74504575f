"""Gives the notes of linked record numbers one unit, and separates them when a link is undone."""

from collections import defaultdict

from parallax_walk.notes.digests import KEY_BYTES
from parallax_walk.notes.merge.rule import LIVE_ACTIONS, UNKNOWN_VERSION
from parallax_walk.notes.store.tables import IS_UNIDENTIFIED_TEXT, NoteTables, StoredNote, Unit
from parallax_walk.notes.withdrawals.entries import SPLIT_KINDS, Kind, Withdrawals

_SELECT_MISPLACED_NOTES = """
SELECT note_id, coalesce(successor_id, units.unit_id) AS target_id
FROM notes CROSS JOIN units ON digest = patient WHERE notes.unit_id = ?1 AND target_id != ?1"""
# The notes of unit ?1 that leave the number ?2, now of unit ?3, without one of its texts.
_SELECT_SHARED_NOTES = f"""
SELECT text_digest, text FROM notes CROSS JOIN texts USING (note_id) WHERE unit_id = ?1
    AND EXISTS (SELECT 1 FROM heads
        WHERE key = CAST(notes.text_digest || ?2 AS BLOB) AND action IN {LIVE_ACTIONS})
    AND NOT EXISTS (SELECT 1 FROM notes AS other LEFT JOIN units ON digest = other.patient
        WHERE other.text_digest = notes.text_digest AND other.unit_id IN (?1, ?3)
            AND coalesce(successor_id, units.unit_id, other.unit_id) = ?3)
GROUP BY +text_digest"""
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
    former_units: dict[int, list[Unit]] = defaultdict(list)
    for unit in changed_units:
        former_units[unit.survivor_id].append(unit)
    for unit_id, members in sorted(former_units.items()):
        # A number that keeps its unit has not changed, but the notes of another may leave it.
        _copy_shared_notes(tables, unit_id, {*members, tables.get_unit(unit_id)})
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


def _copy_shared_notes(tables: NoteTables, unit_id: int, former_members: set[Unit]) -> None:
    """Give each number that is separated from a note its own copy, if its source has the text."""
    for member in sorted(former_members, key=lambda unit: unit.unit_id):
        values = (unit_id, member.digest, tables.get_unit(member.unit_id).survivor_id)
        for row in tables.execute(_SELECT_SHARED_NOTES, values).fetchall():
            copy = StoredNote(
                0, values[2], row[0], None, member.digest, member.is_held_out, None, None
            )
            tables.add_note(copy, row[1])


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
