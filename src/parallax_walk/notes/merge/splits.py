"""Selects the split of each patient who gets their first notes. No note changes its split."""

from parallax_walk.notes.digests import DEFAULT_HELD_OUT_FRACTION
from parallax_walk.notes.merge.origins import record_arrivals
from parallax_walk.notes.merge.patients import Patients
from parallax_walk.notes.withdrawals.entries import Kind

# With fewer, a held-out loss is mostly the variation between units.
MIN_HELD_OUT_UNIT_COUNT = 32
# The held-out share may grow by this factor to reach MIN_HELD_OUT_UNIT_COUNT.
_MAX_HELD_OUT_FRACTION_FACTOR = 2.5
# A text that was stored before keeps its split, unless several notes have it.
_INHERIT_TEXT_SPLITS = """
UPDATE notes SET is_held_out = (SELECT is_held_out FROM units WHERE digest = text_digest)
WHERE note_id IN pending AND +is_held_out IS NULL AND +text_digest IN (SELECT digest FROM units)
    AND NOT EXISTS (SELECT 1 FROM notes AS other
        WHERE other.text_digest = notes.text_digest AND other.note_id != notes.note_id)"""
_SELECT_NEW_PATIENTS = """
SELECT digest, units.is_held_out, min(notes.is_held_out), max(notes.is_held_out)
FROM pending CROSS JOIN notes USING (note_id) CROSS JOIN units USING (unit_id)
WHERE notes.is_held_out IS NOT NULL AND NOT has_split AND text_digest NOT IN withheld_texts
GROUP BY unit_id ORDER BY unit_id"""
_COUNT_PATIENTS = """
SELECT count(*), total(is_held_out) FROM units WHERE is_patient AND successor_id IS NULL"""


def publish_notes(patients: Patients, held_out_fraction: float = DEFAULT_HELD_OUT_FRACTION) -> int:
    """End a transaction's changes. Return how many of the changed notes are withheld."""
    tables, withdrawals = patients.tables, patients.withdrawals
    questions = [item for item in patients.list_questions() if item.withdrawn_numbers]
    tables.suspend_units({unit_id for question in questions for unit_id in question.unit_ids})
    pairs = (pair[:2] for question in questions for pair in question.pairs)
    withdrawals.record_entries(
        (Kind.DOUBTFUL_PAIR, withdrawals.encode_pair(*pair)) for pair in pairs
    )
    tables.mark_added_notes()
    tables.execute(_INHERIT_TEXT_SPLITS)
    _inherit_splits(patients, held_out_fraction)
    record_arrivals(withdrawals)
    return tables.publish_changes()


def _inherit_splits(patients: Patients, held_out_fraction: float) -> None:
    """A new patient takes the split of their notes that already have one.

    Those with notes in both are held out until the split has its share of the patients.
    """
    execute, mixed_numbers = patients.tables.execute, []
    for number, initial, lowest, highest in execute(_SELECT_NEW_PATIENTS).fetchall():
        if lowest != initial:
            patients.withdrawals.record_split(number, lowest)
        if lowest < highest:
            mixed_numbers.append(number)
    if mixed_numbers:
        [(patient_count, held_out_count)] = execute(_COUNT_PATIENTS)
        share = held_out_fraction * patient_count
        target = max(share, min(MIN_HELD_OUT_UNIT_COUNT, _MAX_HELD_OUT_FRACTION_FACTOR * share))
        for number in mixed_numbers[: max(0, round(target - held_out_count))]:
            patients.withdrawals.record_split(number, 1)
