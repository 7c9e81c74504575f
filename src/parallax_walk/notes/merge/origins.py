"""Gives a unit the earliest arrival of anyone whom it may describe. In doubt, a patient is old."""

import secrets

from parallax_walk.notes.digests import DIGEST_BYTES
from parallax_walk.notes.merge.components import Components
from parallax_walk.notes.store.arrivals import POSITION, UNITS_WITH_ORIGINS
from parallax_walk.notes.withdrawals.entries import Kind, Withdrawals

# An answer or a later version that separates two numbers does not undo what they have shared.
_SELECT_RELATED_NUMBERS = f"""
SELECT patient, other FROM links WHERE patient != other UNION ALL SELECT patient, other FROM pairs
UNION ALL SELECT substr(value, 1, {DIGEST_BYTES}), substr(value, {DIGEST_BYTES + 1})
FROM withdrawal_entries WHERE kind = '{Kind.SAME_PATIENT}'"""
# A text that more record numbers have had is a template.
_MAX_HOLDER_COUNT = 5
_IS_NEW_TEXT = "text_digest IN (SELECT text_digest FROM new_texts)"
_MARK_OLD_UNITS = (
    # A patient who has two texts of another, or a new one with half of their texts from another.
    """CREATE TEMPORARY TABLE new_texts AS SELECT DISTINCT text_digest, unit_id
    FROM pending CROSS JOIN notes USING (note_id) WHERE patient != x''""",
    "CREATE INDEX new_texts_by_text ON new_texts (text_digest)",
    f"""WITH holders AS (
        SELECT text_digest, patient, count(*) OVER (PARTITION BY text_digest) AS holder_count FROM (
            SELECT text_digest, patient FROM heads WHERE {_IS_NEW_TEXT}
            UNION SELECT text_digest, patient FROM history WHERE {_IS_NEW_TEXT}))
    INSERT INTO origins SELECT new_id, min(old_position) FROM (
        SELECT new_texts.unit_id AS new_id, old_position
        FROM holders CROSS JOIN new_texts USING (text_digest) CROSS JOIN (
            SELECT digest, {POSITION} AS old_position FROM {UNITS_WITH_ORIGINS}) ON digest = patient
        WHERE holder_count <= {_MAX_HOLDER_COUNT} AND old_position < new_id GROUP BY new_id, patient
        HAVING count(*) > 1 OR new_id > :last_unit_id
            AND (SELECT count(*) FROM notes WHERE unit_id = new_id) <= 2)
    GROUP BY new_id ON CONFLICT DO UPDATE SET position = min(position, excluded.position)""",
    "DROP TABLE new_texts",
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
    query = f"SELECT {POSITION}, unit_id FROM {UNITS_WITH_ORIGINS} WHERE digest = ?"
    for numbers in Components(execute(_SELECT_RELATED_NUMBERS)).list_members().values():
        units = sorted(row for number in numbers for row in execute(query, (number,)))
        for position, unit_id in units:
            if position > units[0][0]:
                execute("REPLACE INTO origins VALUES (?, ?)", (unit_id, units[0][0]))
    if (unit_id := read_integer("SELECT max(unit_id) FROM units")) > last_unit_id:
        execute("INSERT INTO imports VALUES (?, ?)", (1 + secrets.randbits(62), unit_id))
