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
    retired_count: int,
    max_erased_count: int,
) -> None:
    """Call it after the changes. `retired_count` of the absent notes have no known source."""
    erased_count = counts.retracted_count + counts.absent_count + counts.removed_count
    lost_count = erased_count + counts.shortened_count
    if lost_count <= max_erased_count:
        return
    # Counting stops as soon as the share is known to be usual.
    previous_count = counts.retracted_count + counts.absent_count - counts.added_count
    previous_count += tables.writer.read_integer(
        f"""SELECT count(*) FROM (SELECT 1 FROM heads WHERE action IN {LIVE_ACTIONS}
        AND source_id IN {(EARLIER_SOURCE_ID, EARLIER_SOURCE_ID, *source_ids)} LIMIT ?)""",
        round(lost_count / MAX_USUAL_SHARE) + counts.added_count,
    )
    repeated_count = counts.duplicate_count + counts.amended_count
    if retired_count:
        cause = f"{retired_count:,} of them are from an earlier release, and of an unknown source"
    elif counts.truncated_count >= max(MIN_UNUSUAL_COUNT, MAX_USUAL_SHARE * repeated_count):
        cause = f"{counts.truncated_count:,} texts are the start of the stored one, as if truncated"
    elif lost_count > MAX_USUAL_SHARE * previous_count and (
        lost_count >= MIN_UNUSUAL_COUNT or counts.absent_count
    ):
        cause = f"that is more than {MAX_USUAL_SHARE:.0%} of the notes of its sources"
    else:
        return
    raise ImportRefusedError(
        None,
        f"nothing was changed, because the run would erase {erased_count:,} stored note(s) and "
        f"shorten {counts.shortened_count:,}: {cause}. If the export is complete and correct, "
        f"repeat the run with --allow-erasing {lost_count}",
    )
