"""With true answers, a random feed leaves the source's text in use wherever its files show it.

`PARALLAX_HISTORY_COUNT=500 pytest tests/notes/test_random_feeds.py` checks more seeds.
`python -m benchmarks.learning.compare_merges` compares such feeds between checkouts.
"""

import os

import pytest

from tests.notes.feed_model import ExportType, VersionType, generate_feed
from tests.notes.feed_runs import FeedStore, Verdict, import_feed

SEED_COUNT = int(os.environ.get("PARALLAX_HISTORY_COUNT", 12))
# With these, a change was dropped without a question.
REGRESSION_SEEDS = (30002, 30006, 30039, 30293, 32199, 33771)


def check_outcomes(feed, outcomes):
    has_true_order = not feed.has_faulty_versions and feed.version_type in (
        VersionType.TIME,
        VersionType.COUNTER,
    )
    is_overlapping = feed.export_type == ExportType.OVERLAPPING_LOG
    earlier_texts = set()
    for index, (export, outcome) in enumerate(zip(feed.exports, outcomes, strict=True)):
        rows = {row for item in feed.exports[: index + 1] for row in item.rows}
        texts = [row.text for row in rows if not row.is_retraction]
        has_returning_text = len(set(texts)) < len(texts)
        assert outcome.verdict != Verdict.REFUSED
        if has_true_order:
            assert outcome.verdict == Verdict.CORRECT
            assert export.replaces_directory or not outcome.answers
        if not (is_overlapping or has_returning_text or feed.repeats_omitted_rows):
            assert outcome.verdict != Verdict.RETRACTED
        # A single row with a new text or a retraction is always the note's latest change.
        if len(export.rows) == 1 and export.text not in earlier_texts:
            assert outcome.verdict == Verdict.CORRECT
        earlier_texts |= {row.text for row in export.rows}


@pytest.mark.parametrize("seed", sorted({*range(SEED_COUNT), *REGRESSION_SEEDS}))
def test_feed_leaves_the_true_text_in_use(tmp_path, seed):
    feed = generate_feed(seed)
    check_outcomes(feed, import_feed(FeedStore(tmp_path, feed.version_type), feed))
