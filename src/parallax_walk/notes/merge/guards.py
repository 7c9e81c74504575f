"""Refuses a run that erases or shortens an unusual share of the notes, until it is confirmed."""

from collections.abc import Set

from parallax_walk.notes.changes import ImportRefusedError
from parallax_walk.notes.merge.options import MergeCounts
from parallax_walk.notes.merge.rule import LIVE_ACTIONS
from parallax_walk.notes.store.sources import EARLIER_SOURCE_ID
from parallax_walk.notes.store.tables import NoteTables

MAX_USUAL_SHARE = 0.1
# A few corrections are a large share of a small directory.
MIN_UNUSUAL_COUNT = 10


def check_erased_share(
    tables: NoteTables,
    source_ids: Set[int],
    counts: MergeCounts,
    absent_counts: dict[int, int],
    max_erased_count: int,
) -> None:
    """Call it after the changes. `absent_counts` has what a snapshot has erased, by source."""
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
    else:
        return
    raise ImportRefusedError(
        None,
        f"nothing was changed, because the run would erase {erased_count:,} stored note(s) and "
        f"shorten {counts.shortened_count:,}: {cause}. If the export is complete and correct, "
        f"repeat the run with --allow-erasing {lost_count}",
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
