"""Tells the rows that a run brings from those that it repeats, where no version shows that.

The marks of a note with a missing, future or tied version count the rows that it has had. A row
without a version may recur as a further change, so it counts only while each export of the note
has it.
"""

from collections import Counter
from collections.abc import Sequence, Set

from parallax_walk.notes.changes import NO_VERSION, NUMBER_TYPE, TIME_TYPE, Action
from parallax_walk.notes.digests import DIGEST_BYTES
from parallax_walk.notes.merge.rule import Changes, Head, digest_change, is_known
from parallax_walk.notes.store.tables import NoteTables

# The mark of a note whose rows are counted, and the prefix of the others.
_COUNTED = b"rows"
# A row's `digest_change` and its count follow these.
_LAST_EXPORT, _ANY_EXPORT = b"rows last ", b"rows seen "
# The `digest_change` of each row that was counted for the last export only follows this.
_UNVERSIONED = b"rows unversioned "
# A version that was stored, and was not in the future, follows this.
_STORED_VERSION = b"rows until "
_VERSION_TYPES = (NO_VERSION, NUMBER_TYPE, TIME_TYPE)


def forget_absent_rows(tables: NoteTables, key_query: str) -> None:
    """`key_query` selects the notes of which the run has only the stored row."""
    if tables.writer.read_integer("SELECT 1 FROM marks"):
        query = f"DELETE FROM marks WHERE key IN ({key_query}) AND value BETWEEN ? AND ?"
        tables.execute(query, _get_bounds(_LAST_EXPORT))


class RowCounter:
    """Valid for one note in one run. `rows` are its changes as the source states them.

    A row is counted without its patient, because a merge of two patients may rewrite a log.
    """

    def __init__(
        self, tables: NoteTables, key: bytes, changes: Changes, rows: Sequence[Head]
    ) -> None:
        self._tables, self._key, self._changes = tables, key, changes
        self._rows = rows if _has_unordered_changes(key, changes) else ()
        self._counts = Counter(map(_clear_patient, self._rows))
        query = "SELECT value FROM marks WHERE key = ? AND value BETWEEN ? AND ?"
        self._marks = {value for (value,) in tables.execute(query, (key, *_get_bounds(_COUNTED)))}
        self._stored = set(map(_clear_patient, changes.stored))
        self._stored_rows = {head for head in self._stored if head.is_live}
        # A log cannot repeat a replaced row without the one that has replaced it.
        self._may_be_log = not self._stored_rows or bool(self._stored_rows & self._counts.keys())

    def list_unseen_rows(self) -> set[Head]:
        earlier_counts = {row: self._count_earlier_rows(row) for row in self._counts}
        unseen = {row for row, count in self._counts.items() if count > earlier_counts[row]}
        absent_rows = {row for row in unseen if not earlier_counts[row]}
        if not unseen.isdisjoint(self._stored):
            # A further file that overlaps the others repeats the stored row too.
            unseen &= absent_rows | self._stored
        unseen -= self._list_rows_of_full_log(absent_rows)
        return {row for row in self._rows if _clear_patient(row) in unseen}

    def record_rows(self, outdated_rows: Set[Head]) -> None:
        """An answer has declared that `outdated_rows` are from an older export."""
        changes, outdated_rows = self._changes, set(map(_clear_patient, outdated_rows))
        marks = {mark for mark in self._marks if not mark.startswith(_LAST_EXPORT)}
        for row, count in self._counts.items():
            is_final = row.max_version or (row.is_live and changes.has_versions)
            prefix = _ANY_EXPORT if is_final or row in outdated_rows else _LAST_EXPORT
            marks.add(b"%s%s%d" % (prefix, digest_change(row), count))
            if not is_final:
                marks.add(_UNVERSIONED + digest_change(row))
        if self._counts and _COUNTED not in marks:
            versions = (head.max_version for head in changes.stored if _is_dated(head, changes))
            marks |= {_COUNTED, *(_STORED_VERSION + version for version in versions)}
        for mark in self._marks - marks:
            self._tables.execute("DELETE FROM marks WHERE key = ? AND value = ?", (self._key, mark))
        for mark in marks - self._marks:
            self._tables.execute("INSERT INTO marks VALUES (?, ?)", (self._key, mark))

    def _list_rows_of_full_log(self, absent_rows: Set[Head]) -> set[Head]:
        """After exports of changes, a full log has all of their rows, and no other retraction."""
        deletions = {row for row in absent_rows if row.is_deletion}
        former_rows = {row for row in absent_rows if row.is_live and self._is_known(row)}
        if not (deletions and former_rows and self._may_be_log):
            return set()
        digests = set(self._list_values(_UNVERSIONED))
        is_full = (
            set(map(digest_change, deletions)) <= digests <= {*map(digest_change, self._counts)}
        )
        return deletions | former_rows if is_full else set()

    def _count_earlier_rows(self, row: Head) -> int:
        """Return the run's own count for a row that may have preceded the counting."""
        changes, count, digest = self._changes, self._counts[row], digest_change(row)
        is_counted, counts = _COUNTED in self._marks, self._list_values(_ANY_EXPORT + digest)
        if row.is_deletion or self._may_be_log:
            counts += self._list_values(_LAST_EXPORT + digest)
        if counts:
            return max(map(int, counts))
        if row in self._stored:
            return 1 if is_counted or not changes.history else count
        if row.is_deletion:
            return 0 if is_counted else count
        forms = (item for item in self._rows if _clear_patient(item) == row)
        if changes.has_versions and any(map(changes.has_mark, map(digest_change, forms))):
            return count
        if _is_dated(row, changes):
            versions = self._list_values(_STORED_VERSION)
            may_be_old = not is_counted or any(row.max_version <= item for item in versions)
        else:
            # A retraction without a version holds against each former text.
            is_erased = not (changes.has_versions or self._stored_rows)
            may_be_old = is_erased or (self._may_be_log and not is_counted)
        return count if may_be_old and self._is_known(row) else 0

    def _is_known(self, row: Head) -> bool:
        return is_known(row, self._changes.history)

    def _list_values(self, prefix: bytes) -> list[bytes]:
        return [mark.removeprefix(prefix) for mark in self._marks if mark.startswith(prefix)]


def _get_bounds(prefix: bytes) -> tuple[bytes, bytes]:
    return prefix, prefix[:-1] + bytes([prefix[-1] + 1])


def _clear_patient(head: Head) -> Head:
    return head._replace(patient=b"")


def _is_dated(head: Head, changes: Changes) -> bool:
    return bool(head.max_version) and not (head.is_undated or changes.is_future(head))


def _has_unordered_changes(key: bytes, changes: Changes) -> bool:
    """Labels, file names, several sources and notes without identifiers have their own rules."""
    heads = {*changes.stored, *changes.incoming}
    deletion_versions = {head.max_version for head in heads if head.is_deletion}
    has_tie = any(head.is_live and head.max_version in deletion_versions for head in heads)
    return (
        len(key) == DIGEST_BYTES
        and len({head.source_id for head in heads}) == 1
        and all(head.action in (Action.UPSERT, Action.DELETE) for head in heads)
        and all(head.max_version[:1] in _VERSION_TYPES for head in heads)
        and (has_tie or not all(_is_dated(head, changes) for head in heads))
    )
