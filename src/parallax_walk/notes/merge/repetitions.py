"""Tells a repeated retraction from a further one with an equal row.

The rows of two retractions are equal if they have no version, or only a date. An answer therefore
covers such a row only in a run that continues the answered export, and has no more such rows.
"""

import functools
from collections import Counter
from collections.abc import Iterable

import msgspec
from blake3 import blake3

from parallax_walk.notes.digests import DIGEST_BYTES
from parallax_walk.notes.merge.rule import Head
from parallax_walk.notes.store.tables import NoteTables

_COUNT_PREFIX, _SAMPLE_PREFIX = b"count ", b"sample "
# Keys are digests, so the first ones are a random sample of the run's notes.
_SELECT_SAMPLE = "SELECT DISTINCT key FROM staged ORDER BY key LIMIT 32"
_IS_SAMPLE_MARK = f"key = ? AND substr(value, 1, {len(_SAMPLE_PREFIX)}) = x'{_SAMPLE_PREFIX.hex()}'"


class RepetitionTracker:
    """Valid for one run, once it is staged. A note's mark is the key of its export's sample."""

    def __init__(self, tables: NoteTables) -> None:
        self._tables = tables
        self._get_staged_flags = functools.cache(self._compare_sample)
        self._get_sample_key = functools.cache(self._write_sample)

    def record_deletions(self, key: bytes, changes: Iterable[Head]) -> set[bytes]:
        """Return the `min_version` of each of the note's deletions that may be a further one."""
        counts = Counter(change.min_version for change in changes if change.is_deletion)
        versions = {item for item, count in counts.items() if self._record_count(key, item, count)}
        return set(counts) if counts and not self._is_continued(key) else versions

    def record_export(self, key: bytes) -> None:
        """Call it if an answer has let the note outlive a retraction in this run."""
        self._tables.execute(f"DELETE FROM marks WHERE {_IS_SAMPLE_MARK}", (key,))
        self._add_marks(key, [self._get_sample_key()])

    def _is_continued(self, key: bytes) -> bool:
        """Whether the run has at least half of the other notes of the note's recorded export."""
        rows = self._tables.execute(f"SELECT value FROM marks WHERE {_IS_SAMPLE_MARK}", (key,))
        flags = [
            is_staged
            for (sample_key,) in rows
            for other_key, is_staged in self._get_staged_flags(sample_key).items()
            if other_key != key
        ]
        return 2 * sum(flags) >= len(flags)

    def _compare_sample(self, sample_key: bytes) -> dict[bytes, int]:
        query = """SELECT value, EXISTS (SELECT 1 FROM staged WHERE key = value)
            FROM marks WHERE key = ?"""
        return dict(self._tables.execute(query, (sample_key,)))

    def _write_sample(self) -> bytes:
        keys = [key for (key,) in self._tables.execute(_SELECT_SAMPLE)]
        sample_key = _SAMPLE_PREFIX + blake3(msgspec.msgpack.encode(keys)).digest(DIGEST_BYTES)
        self._add_marks(sample_key, keys)
        return sample_key

    def _record_count(self, key: bytes, version: bytes, count: int) -> bool:
        """Return whether `count` exceeds one, and that of every earlier run."""
        values = (b"%s%d %s" % (_COUNT_PREFIX, item, version) for item in range(2, count + 1))
        return self._add_marks(key, values) > 0

    def _add_marks(self, key: bytes, values: Iterable[bytes]) -> int:
        """Return how many of `values` are new."""
        query = "INSERT OR IGNORE INTO marks VALUES (?, ?)"
        return sum(self._tables.execute(query, (key, value)).rowcount for value in values)
