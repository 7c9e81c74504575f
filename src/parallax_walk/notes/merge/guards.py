"""Refuses a run that erases or shortens an unusual share of the notes, or doubles them."""

from collections.abc import Set

from parallax_walk.notes.changes import ImportRefusedError
from parallax_walk.notes.digests import DIGEST_BYTES
from parallax_walk.notes.merge.options import MergeCounts
from parallax_walk.notes.merge.rule import LIVE_ACTIONS
from parallax_walk.notes.merge.snapshots import has_absent_notes
from parallax_walk.notes.merge.staging import Stage
from parallax_walk.notes.readers.report import MAX_LISTED_PROBLEM_COUNT
from parallax_walk.notes.store.sources import EARLIER_SOURCE_ID, Source
from parallax_walk.notes.store.tables import NoteTables

MAX_USUAL_SHARE = 0.1
# A few corrections are a large share of a small directory.
MIN_UNUSUAL_COUNT = 10
_SELECT_DOUBLED_NOTES = """
SELECT row_id FROM new_rows CROSS JOIN staged USING (row_id) CROSS JOIN units
ON digest = iif(staged.patient = x'', staged.text_digest, staged.patient)
WHERE source_id = :source_id AND id_digest IS NOT NULL AND EXISTS (
    SELECT 1 FROM notes CROSS JOIN heads ON heads.key = notes.id_digest
    WHERE notes.text_digest = staged.text_digest
        AND notes.unit_id = coalesce(successor_id, units.unit_id) AND heads.source_id = :source_id
        AND (:may_have_changed OR heads.min_version = staged.min_version)
        AND NOT EXISTS (SELECT 1 FROM staged AS other WHERE other.key = heads.key))"""
_COUNT_UNIDENTIFIED_NOTES = f"""
SELECT count(DISTINCT note_id) FROM heads CROSS JOIN notes USING (text_digest, patient)
WHERE source_id = ? AND action IN {LIVE_ACTIONS} AND length(key) > {DIGEST_BYTES}
    AND +id_digest IS NULL"""


def check_erased_share(
    stage: Stage,
    source_ids: Set[int],
    counts: MergeCounts,
    absent_counts: dict[int, int],
    cut_row_ids: list[int],
    max_erased_count: int,
) -> None:
    """Call it after the changes. `absent_counts` has what a snapshot has erased, by source."""
    tables = stage.tables
    erased_count = counts.retracted_count + counts.absent_count + counts.removed_count
    lost_count = erased_count + counts.shortened_count
    if lost_count <= max_erased_count:
        return
    previous_count = counts.retracted_count + counts.absent_count - counts.added_count
    previous_count += _count_notes(
        tables, {EARLIER_SOURCE_ID, *source_ids}, lost_count, counts.added_count
    )
    repeated_count = counts.duplicate_count + counts.amended_count
    if retired_count := absent_counts.get(EARLIER_SOURCE_ID):
        cause = f"{retired_count:,} of them are from an earlier release, and of an unknown source"
    elif counts.truncated_count >= max(MIN_UNUSUAL_COUNT, MAX_USUAL_SHARE * repeated_count):
        cause = f"{counts.truncated_count:,} texts are the start of the stored one, as if truncated"
    elif (lost_count >= MIN_UNUSUAL_COUNT and lost_count > MAX_USUAL_SHARE * previous_count) or any(
        count > MAX_USUAL_SHARE * (count + _count_notes(tables, {source_id}, count, 0))
        for source_id, count in absent_counts.items()
    ):
        cause = f"that is more than {MAX_USUAL_SHARE:.0%} of a source's notes"
    elif cut_row_ids:
        locations = "; ".join(map(stage.format_location, cut_row_ids[:MAX_LISTED_PROBLEM_COUNT]))
        cause = f"{len(cut_row_ids):,} text(s) may be cut or lack lines, in {locations}"
    else:
        return
    for source in stage.sources.values():
        if count := absent_counts.get(source.source_id):
            cause += f". The snapshot lacks {count:,} of source {source.name!r}"
    raise ImportRefusedError(
        None,
        f"nothing was changed, because the run would erase {erased_count:,} stored note(s) and "
        f"shorten {counts.shortened_count:,}: {cause}. If the export is complete and correct, "
        f"repeat the run with --allow-erasing {lost_count}",
    )


def check_key_column(stage: Stage, source_id: int) -> None:
    """Call it before the merge, if the source's identifiers are in another column than before."""
    query = "SELECT 1 FROM staged CROSS JOIN heads USING (key) WHERE heads.source_id = ?"
    if not stage.tables.writer.read_integer(query, source_id) and has_absent_notes(
        stage.tables, source_id
    ):
        raise ImportRefusedError(
            None,
            "nothing was changed, because the new --note-id-column has no identifier of a stored "
            "note, so no later row could amend or retract one; import a full export, with "
            "--snapshot if the identifiers have changed",
        )


def check_added_key_column(stage: Stage, source_id: int) -> None:
    """Call it once the notes have the changes, if the source had no identifiers before."""
    if count := stage.tables.writer.read_integer(_COUNT_UNIDENTIFIED_NOTES, source_id):
        raise ImportRefusedError(
            None,
            f"nothing was changed, because the new --note-id-column leaves {count:,} stored "
            "note(s) of this source without an identifier, so no later row could amend or retract "
            "them; import a full export with --snapshot, which erases the notes that it lacks",
        )


def check_changed_keys(stage: Stage, source: Source, may_have_changed: bool) -> None:
    """Refuse new identifiers for the stored notes, whose retractions would no longer match them.

    Call it once the notes have the changes. With `may_have_changed`, one such note suffices.
    """
    if source.policy.trusts_note_ids and not may_have_changed:
        return
    values = {"source_id": source.source_id, "may_have_changed": may_have_changed}
    row_ids = [row_id for (row_id,) in stage.tables.execute(_SELECT_DOUBLED_NOTES, values)]
    query = "SELECT count(*) FROM new_rows"
    if row_ids and (
        may_have_changed
        or len(row_ids) >= max(MIN_UNUSUAL_COUNT, stage.tables.writer.read_integer(query) / 2)
    ):
        raise stage.create_refusal(
            row_ids[:MAX_LISTED_PROBLEM_COUNT],
            len(row_ids),
            "a stored note of this source has this patient and text under another identifier; if "
            "the identifiers have changed, import a full export with --snapshot, which erases the "
            "notes with the earlier ones. If these are further notes, pass --trust-note-ids once, "
            "without --replace-answers",
        )


def _count_notes(
    tables: NoteTables, source_ids: Set[int], lost_count: int, added_count: int
) -> int:
    """Counting stops as soon as `lost_count` is known to be a usual share."""
    return tables.writer.read_integer(
        f"""SELECT count(*) FROM (SELECT 1 FROM heads WHERE action IN {LIVE_ACTIONS}
        AND source_id IN ({", ".join(map(str, source_ids))}) LIMIT ?)""",
        round(lost_count / MAX_USUAL_SHARE) + added_count,
    )
