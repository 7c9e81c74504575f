"""Gives a unit the earliest arrival of anyone whom it may describe. In doubt, a patient is old."""

import secrets

from parallax_walk.notes.digests import DIGEST_BYTES
from parallax_walk.notes.merge.components import Components
from parallax_walk.notes.merge.evidence import MAX_SMALL_NOTE_COUNT
from parallax_walk.notes.store.arrivals import POSITION, UNITS_WITH_ORIGINS
from parallax_walk.notes.withdrawals.entries import Kind, Withdrawals

# An answer or a later version that separates two numbers does not undo what they have shared.
_SELECT_RELATED_NUMBERS = f"""
SELECT patient, other FROM links WHERE patient != other UNION ALL SELECT patient, other FROM pairs
UNION ALL SELECT substr(value, 1, {DIGEST_BYTES}), substr(value, {DIGEST_BYTES + 1})
FROM withdrawal_entries WHERE kind IN ('{Kind.SAME_PATIENT}', '{Kind.RELATED_NUMBERS}')"""
# A text that more record numbers have had is a template.
_MAX_HOLDER_COUNT = 5
# The numbers of two patients who have ever had two equal texts, or one if either has at most two
# notes. It reads all texts, so that the order and batching of the imports do not matter.
_SELECT_NUMBERS_WITH_SHARED_TEXTS = f"""
WITH holders AS (
    SELECT text_digest, patient FROM heads WHERE patient != x'' AND text_digest NOT IN (x'', ?)
    UNION ALL SELECT text_digest, patient FROM history WHERE patient != x'' AND text_digest != x''),
shared AS (SELECT DISTINCT text_digest, patient, coalesce(successor_id, unit_id) AS survivor_id
    FROM holders CROSS JOIN units ON digest = patient WHERE text_digest IN (
        SELECT text_digest FROM holders GROUP BY 1
        HAVING count(DISTINCT patient) BETWEEN 2 AND {_MAX_HOLDER_COUNT})),
matches AS (SELECT text_digest, first.patient, second.patient AS other,
        first.survivor_id, second.survivor_id AS other_id
    FROM shared AS first JOIN shared AS second USING (text_digest)
    WHERE first.survivor_id < second.survivor_id)
SELECT DISTINCT patient, other FROM matches WHERE (survivor_id, other_id) IN (
    SELECT survivor_id, other_id FROM matches GROUP BY 1, 2 HAVING count(DISTINCT text_digest) > 1
        OR (SELECT count(*) FROM notes WHERE unit_id = survivor_id) <= {MAX_SMALL_NOTE_COUNT}
        OR (SELECT count(*) FROM notes WHERE unit_id = other_id) <= {MAX_SMALL_NOTE_COUNT})"""
# The members see each import id. Other rows of `units` would show them retractions and removals.
_ANY_NEW_PATIENT = """SELECT 1 FROM units WHERE unit_id > ? AND is_patient
AND EXISTS (SELECT 1 FROM notes WHERE notes.unit_id = coalesce(successor_id, units.unit_id))"""
_MARK_OLD_UNITS = (
    # A patient with a text that is also stored without a patient.
    """REPLACE INTO origins SELECT unit_id, 0 FROM notes WHERE patient != x'' AND text_digest IN (
        SELECT digest FROM pending CROSS JOIN notes USING (note_id)
        CROSS JOIN units ON digest = text_digest
        WHERE EXISTS (SELECT 1 FROM notes AS other WHERE other.unit_id = units.unit_id))""",
    # A patient with a note that was a unit of its own, or a new one with a formerly stored note.
    """REPLACE INTO origins SELECT notes.unit_id, 0 FROM pending CROSS JOIN notes USING (note_id)
    WHERE EXISTS (SELECT 1 FROM units AS former WHERE digest IN (text_digest, id_digest)
        AND former.unit_id != notes.unit_id
        AND (notes.unit_id > :last_unit_id OR former.unit_id IN (SELECT unit_id FROM origins)))""",
    # A new number that format version 2 or the site's list already has.
    f"""REPLACE INTO origins SELECT unit_id, 0 FROM units WHERE unit_id > :last_unit_id
        AND (folded_digest IS NOT NULL OR EXISTS (SELECT 1 FROM withdrawal_entries
            WHERE kind = '{Kind.PATIENT}' AND value = digest))""",
)


def record_arrivals(withdrawals: Withdrawals) -> None:
    """Call it at the end of a transaction, while the table `pending` has the changed notes."""
    execute, read_integer = withdrawals.tables.execute, withdrawals.tables.writer.read_integer
    last_unit_id = read_integer("SELECT max(last_unit_id) FROM imports")
    for statement in _MARK_OLD_UNITS if last_unit_id else _MARK_OLD_UNITS[-1:]:
        execute(statement, {"last_unit_id": last_unit_id})
    query = f"SELECT {POSITION}, unit_id, digest FROM {UNITS_WITH_ORIGINS} WHERE digest = ?"
    pairs = execute(_SELECT_RELATED_NUMBERS).fetchall()
    if last_unit_id:
        pairs += execute(_SELECT_NUMBERS_WITH_SHARED_TEXTS, (withdrawals.tables.key.empty_text,))
    for numbers in Components(pairs).list_members().values():
        units = sorted(row for number in numbers for row in execute(query, (number,)))
        for position, unit_id, _ in units:
            if position > units[0][0]:
                execute("REPLACE INTO origins VALUES (?, ?)", (unit_id, units[0][0]))
        # A restore to before the first of them loses an import id, which the node notices.
        if units and last_unit_id and units[0][0] <= last_unit_id:
            later_numbers = set(numbers) - {row[2] for row in units if row[0] == units[0][0]}
            values = (withdrawals.encode_pair(units[0][2], number) for number in later_numbers)
            withdrawals.record_entries((Kind.RELATED_NUMBERS, value) for value in values)
    unit_id = read_integer("SELECT max(unit_id) FROM units")
    if unit_id and (not last_unit_id or read_integer(_ANY_NEW_PATIENT, last_unit_id)):
        execute("INSERT INTO imports VALUES (?, ?)", (1 + secrets.randbits(62), unit_id))
