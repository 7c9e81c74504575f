"""The merge of one note's changes, as pure functions of sets.

The state of a note is its heads: the changes that no other change follows. If they disagree, only
an answer can order them. The run of a change matters only if it has no version, if it changes
nothing but the patient, or if its version may be wrong.
"""

from collections.abc import Callable, Iterable, Set
from typing import NamedTuple

import msgspec
from blake3 import blake3

from parallax_walk.notes.changes import (
    FILE_NAME_TYPE,
    FINAL_VERSION,
    NO_VERSION,
    TIME_TYPE,
    Action,
    encode_time_version,
)
from parallax_walk.notes.digests import DIGEST_BYTES
from parallax_walk.notes.merge.clocks import MAX_ZONE_OFFSET_US, Clock, is_date, is_within
from parallax_walk.notes.store.sources import EARLIER_SOURCE_ID

# A type of its own, so it is ordered with no version that a source states.
UNKNOWN_VERSION = b"?"
LIVE_ACTIONS = (int(Action.UPSERT), int(Action.ADMIT))
DELETING_ACTIONS = (int(Action.RESTRICT), int(Action.DELETE))
# The patient and the text of a change that is no head. An empty patient stands for any.
Payload = tuple[bytes, bytes]
# In the history of a note that has outlived a deletion without a version.
RECREATED: Payload = (b"", b"recreated")
# In the marks of a note whose outdated deletions are marked.
ANY_DELETION = b"deletion"
# Databases write 1970-01-01, 1900-01-01 or 0001-01-01 for a missing time.
_FIRST_TIME = encode_time_version(2 * 86400 * 10**6)


class Head(NamedTuple):
    """A change, with digests. An undated deletion has the interval from `bound_deletion`."""

    patient: bytes
    text_digest: bytes
    action: int
    min_version: bytes = NO_VERSION
    max_version: bytes = NO_VERSION
    source_id: int = 1
    is_undated: bool = False

    @property
    def is_live(self) -> bool:
        return self.action in LIVE_ACTIONS

    @property
    def is_deletion(self) -> bool:
        return self.action in DELETING_ACTIONS


class Changes(NamedTuple):
    """All that is known of one note. `incoming` has the changes of this run."""

    stored: Set[Head]
    incoming: Set[Head]
    history: Set[Payload] = frozenset()
    resolutions: Set[bytes] = frozenset()
    # Whether the source declares versions. Otherwise its runs order its deletions.
    has_versions: bool = True
    # Whether the source declares that a later run amends an equal version.
    has_ordered_runs: bool = False
    clock: Clock = Clock()
    # The time of this run, and the latest one that a clock in any zone shows.
    import_version: bytes = FINAL_VERSION
    future_version: bytes = FINAL_VERSION
    # The `text_digest` of a deletion that quotes no text.
    empty_text: bytes = b""
    # Tests for a version that was in the future, or for the `digest_change` of an outdated
    # deletion, of a note that an answer has erased, or of a discarded note with such a version
    # or none.
    has_mark: Callable[[bytes], bool] = frozenset[bytes]().__contains__
    # The stated versions of the run's deletions that may be further ones with an equal row.
    further_versions: Set[bytes] = frozenset()
    # The rows that the run does not merely repeat, if versions do not order the note's changes.
    unseen: Set[Head] = frozenset()

    def is_new(self, head: Head) -> bool:
        return head not in self.stored

    def is_future(self, head: Head) -> bool:
        return is_before(self.future_version, head.min_version) or self.has_mark(head.min_version)

    def is_misdated_repeat(self, head: Head) -> bool:
        """Whether `head` is a row with a future version that an earlier run has discarded."""
        return (
            head.is_live
            and self.is_new(head)
            and self.is_future(head)
            and self.has_mark(digest_change(head))
        )

    def is_repeatable(self, head: Head) -> bool:
        """Whether a further deletion may have the same row, because its day may not be over."""
        return (
            head.is_deletion
            and not head.is_undated
            and is_date(*head[3:5])
            and head.min_version <= self.future_version
            and is_within(head.max_version, self.import_version, MAX_ZONE_OFFSET_US)
        )

    def is_further(self, deletion: Head, live: Head) -> bool:
        """Whether `deletion` may follow `live`, although an equal row has preceded it."""
        version = NO_VERSION if deletion.is_undated else deletion.min_version
        if not deletion.is_deletion or version not in self.further_versions:
            return False
        is_earlier = is_before(deletion.max_version, live.min_version)
        return deletion.is_undated or not is_earlier or self.is_future(live)

    def list_former_texts(self) -> set[bytes]:
        return {text for _, text in self.history} - {b"", RECREATED[1]}


def is_before(version: bytes, other: bytes) -> bool:
    return version < other and (version[:1] == other[:1] or other == FINAL_VERSION)


def get_next_version(version: bytes) -> bytes:
    """Return a version that follows `version`, and precedes each later one."""
    return version and version + b"\0"


def bound_deletion(change: Head, changes: Changes) -> Head:
    """An undated deletion happened between the stored version and the import."""
    if change.min_version or not change.is_deletion:
        return change
    others = changes.stored | changes.incoming
    if change.action == Action.RESTRICT and not any(head.min_version for head in others):
        return change
    starts = [head.min_version for head in changes.stored if head.is_deletion]
    # After a recreation, this may be the earlier deletion again.
    if RECREATED not in changes.history:
        starts += [
            get_next_version(head.max_version)
            for head in changes.stored
            if head.is_live and not is_before(change.max_version, head.max_version)
        ]
    start, end = max(starts, default=NO_VERSION), change.max_version or changes.import_version
    end = start if is_before(end, start) else end
    return change._replace(min_version=start, max_version=end, is_undated=True)


def merge_changes(changes: Changes) -> set[Head]:
    """Return the new heads. An unreadable change supersedes none."""
    candidates = {*changes.stored, *changes.incoming}
    readable = [head for head in candidates if head.action != Action.UNREADABLE]
    readable.sort(key=lambda head: head.min_version, reverse=True)
    heads = {head for head in candidates if not _has_successor(head, readable, changes)}
    if any(head.is_live for head in heads):
        heads |= _list_open_retractions(heads, changes)
    if any(head.is_deletion for head in heads):
        heads |= _list_hidden_changes(heads, readable, changes)
    overruled = {
        head
        for head in (heads if changes.resolutions else ())
        for other in heads
        if _is_overruled(head, other, changes) and not changes.is_further(head, other)
    }
    # No earlier answer can have been about a retraction that quotes a text which was then unknown.
    new_texts = {head.text_digest for head in heads if head.is_live}
    new_texts -= changes.list_former_texts() | {head.text_digest for head in changes.stored}
    overruled -= {head for head in overruled if head.is_deletion and head.text_digest in new_texts}
    if not changes.has_versions and any(map(changes.is_new, heads & changes.unseen)):
        # Without a version or a text, it may be of the new row.
        overruled -= {h for h in overruled if h.is_undated and h.text_digest == changes.empty_text}
    heads = heads - overruled or heads
    return heads | _list_unordered_texts(heads, changes) if changes.unseen else heads


def list_unretracted_heads(heads: Set[Head], changes: Changes) -> set[Head]:
    """Return the heads of the only text that no retraction quotes, or else those that follow all.

    A text that no retraction quotes may still have preceded the retracted one. The stored heads
    that none quotes are added to these. If no head follows all, return all that none quotes.
    """
    retracted_texts = {
        head: {
            other.text_digest
            for other in heads
            if other.is_deletion and not _is_superseded(other, head, changes)
        }
        for head in heads
        if head.is_live
    }
    unquoted = {head for head, texts in retracted_texts.items() if head.text_digest not in texts}
    certain = {head for head, texts in retracted_texts.items() if not texts}
    if certain and len({head.text_digest for head in unquoted}) > 1:
        unquoted = certain | unquoted.intersection(changes.stored)
    unseen = retracted_texts.keys() & changes.unseen
    if unquoted and not unquoted <= changes.stored:
        # An earlier retraction does not quote the row that returns to its text.
        quoted_texts = {head.text_digest for head in changes.unseen if head.is_deletion}
        unseen = {
            head
            for head in unseen
            if is_known(head, changes.history) and head.text_digest not in quoted_texts
        }
    return unquoted and unquoted | unseen


def digest_resolution(loser: Head, winner: Head, is_repeatable: bool = False) -> bytes:
    values = [() if head.is_undated else head[:5] for head in (loser, winner)]
    # A retraction that quotes the kept text is not the one that preceded it.
    is_quoted = loser.is_undated and loser.text_digest == winner.text_digest
    values += [()] * (is_repeatable + 2 * is_quoted)
    return blake3(msgspec.msgpack.encode(values)).digest(DIGEST_BYTES)


def digest_change(head: Head) -> bytes:
    return blake3(msgspec.msgpack.encode(head[:6])).digest(DIGEST_BYTES)


def _has_successor(head: Head, others: Iterable[Head], changes: Changes) -> bool:
    return any(_is_superseded(head, other, changes) for other in others if other != head)


def _list_open_retractions(heads: Set[Head], changes: Changes) -> set[Head]:
    """Return the superseded retractions that may follow a head, since doubt is not transitive."""
    retractions = set()
    for change in {*changes.stored, *changes.incoming} - heads:
        if change.is_deletion:
            later = [
                head
                for head in heads
                if head.is_live
                and (
                    changes.is_further(change, head)
                    or is_before(change.max_version, head.min_version)
                )
            ]
            certain = (head for head in later if _is_superseded(change, head, changes))
            if {head.text_digest for head in later} - {head.text_digest for head in certain}:
                retractions.add(change)
    return retractions


def _list_unordered_texts(heads: Set[Head], changes: Changes) -> set[Head]:
    """Return the texts that only a presumed order or an answer about other rows has superseded."""
    texts = {head.text_digest for head in heads if head.is_live}
    if not (texts or _may_outlive_retraction(heads, changes)):
        return set()
    unordered = _select_unordered(changes.unseen, changes, trusts_retractions=False)
    if changes.has_versions and any(h.is_live for h in (heads | unordered) & changes.unseen):
        # The stored row may have been imported ahead of the log that now repeats it.
        repeated = changes.stored & set(changes.incoming)
        unordered |= _select_unordered(repeated, changes, trusts_retractions=False)
    return {row for row in unordered if row.text_digest not in texts}


def _may_outlive_retraction(deletions: Set[Head], changes: Changes) -> bool:
    """Whether an unseen row may follow `deletions`, unlike the first text or a former one."""
    former_texts = {head.text_digest for head in (*deletions, *changes.stored)}
    # The releases up to 0.5.0 stored no text with a retraction.
    if b"" in former_texts or not (changes.stored or changes.history):
        return False
    # A log that has a text once more, and no further retraction, has reinserted it.
    is_repeated_log = any(head.is_deletion for head in changes.incoming) and not any(
        head.is_deletion for head in changes.unseen
    )
    former_texts |= changes.list_former_texts()
    if is_repeated_log and not changes.has_versions:
        former_texts -= changes.list_former_texts()
    rows = _select_unordered(changes.unseen, changes, trusts_retractions=True)
    return any(row.text_digest not in former_texts for row in rows)


def _select_unordered(rows: Set[Head], changes: Changes, trusts_retractions: bool) -> set[Head]:
    """With `trusts_retractions`, one with an equal version or none may supersede a dated row."""
    had_version = any(head.max_version and not head.is_undated for head in changes.stored)
    unanswered = changes._replace(resolutions=frozenset())

    def is_ordered(row: Head, later: Head) -> bool:
        if not row.max_version:
            # A row may lack a version until the note's first change.
            is_first = not (had_version if changes.is_new(row) else changes.resolutions)
            return is_first and bool(later.max_version) and not later.is_undated
        is_tie = later.is_undated or (later.is_deletion and row[3:5] == later[3:5])
        return (
            bool(later.max_version)
            and (trusts_retractions or not is_tie)
            and (changes.is_future(row) or not changes.is_future(later))
            and _is_superseded(row, later, unanswered)
        )

    others = {*changes.stored, *changes.incoming}
    return {
        row
        for row in rows
        if row.is_live and not any(is_ordered(row, other) for other in others - {row})
    }


def _list_hidden_changes(heads: Set[Head], readable: list[Head], changes: Changes) -> set[Head]:
    """Return the changes that only a presumed order has superseded. `heads` has a retraction.

    A future version is presumed to be the latest, and a missing one to be the note's first.
    Neither presumption holds once a retraction is in doubt, so `keep` never relies on one.
    """
    is_disputed = any(head.is_live for head in heads)

    def is_presumed(earlier: Head, later: Head) -> bool:
        if changes.is_future(later):
            return is_disputed or later.is_live
        return is_disputed and bool(later.max_version) and not earlier.max_version

    def is_discarded(head: Head) -> bool:
        # Only a source with versions marks its discarded rows.
        is_repeated = not changes.has_versions and is_known(head, changes.history)
        return is_repeated or changes.has_mark(digest_change(head))

    hidden = {
        head
        for head in readable
        if not (head.is_live and changes.is_new(head) and is_discarded(head))
        and not _has_successor(head, (h for h in readable if not is_presumed(head, h)), changes)
    }
    if not is_disputed and any(head.is_live for head in hidden):
        return _list_hidden_changes(hidden, readable, changes)
    return hidden


def _is_overruled(loser: Head, winner: Head, changes: Changes) -> bool:
    """Without the change that it preceded, a deletion with no version of its own may be new."""
    is_ambiguous = loser.is_undated or (loser.is_deletion and loser[3:5] == winner[3:5])
    if winner not in changes.incoming:
        return not is_ambiguous and digest_resolution(loser, winner) in changes.resolutions
    digests = (digest_resolution(loser, winner, is_repeatable) for is_repeatable in (False, True))
    return not changes.resolutions.isdisjoint(digests)


def _is_superseded(head: Head, other: Head, changes: Changes) -> bool:
    if changes.resolutions and _is_overruled(other, head, changes):
        return False
    if head.is_live and other.is_live and head.text_digest != other.text_digest:
        is_outdated = changes.is_misdated_repeat(head)
        if is_outdated != changes.is_misdated_repeat(other):
            return is_outdated
    if is_before(head.max_version, other.min_version):
        if other.min_version.startswith(FILE_NAME_TYPE) and not _is_later_file(
            other, head, changes
        ):
            return False
        return other.min_version == FINAL_VERSION or not _may_be_reversed(head, other, changes)
    is_from_earlier_run = head not in changes.incoming and other in changes.incoming
    has_equal_version = head[3:5] == other[3:5]
    if head.action == Action.UNREADABLE:
        return other in changes.incoming and (has_equal_version or not head.max_version)
    if head.is_undated:
        is_covered = head.min_version <= other.min_version and head.max_version <= other.max_version
        return is_from_earlier_run and other.is_undated and is_covered
    if has_equal_version and head.is_deletion != other.is_deletion:
        # The latest run has the labels that the contract now allows.
        if {head.action, other.action} == {Action.ADMIT, Action.RESTRICT} and (
            (head in changes.incoming) != (other in changes.incoming)
        ):
            return is_from_earlier_run
        return head.action < other.action and not _may_be_correction(head, other, changes)
    is_replaced = is_from_earlier_run and not is_known(other, changes.history)
    if head.is_deletion or head.max_version:
        # Merging two patients need not change the versions of their notes.
        is_moved = head.text_digest == other.text_digest and other.patient not in (
            b"",
            head.patient,
        )
        is_amended = changes.has_ordered_runs and head.text_digest != other.text_digest
        return head.is_live and has_equal_version and is_replaced and (is_moved or is_amended)
    if other.is_deletion:
        if (other.is_undated or changes.stored) and (
            _may_follow(head, other, changes) or _may_be_correction(head, other, changes)
        ):
            return False
        return other.min_version != UNKNOWN_VERSION
    if other.max_version:
        if not changes.is_new(head) and is_known(other, changes.history):
            return False
        # A row may lack a version until its first change, but an unknown text may be the latest.
        return other in changes.incoming or is_known(head, changes.history)
    return is_replaced and head[:2] != other[:2]


def _may_be_reversed(earlier: Head, later: Head, changes: Changes) -> bool:
    """Whether the versions, by which `earlier` precedes `later`, may be in the wrong order."""
    if earlier.action == Action.UNREADABLE:
        return False
    is_returning = changes.is_new(later) and (earlier.is_deletion or not changes.is_new(earlier))
    if later.is_live and is_returning and changes.has_mark(digest_change(later)):
        return True
    has_two_sources = len({earlier.source_id, later.source_id} - {EARLIER_SOURCE_ID}) > 1
    if earlier.is_deletion and later.is_live:
        return _may_be_retracted(later, earlier, changes, has_two_sources)
    if earlier.is_deletion or (later.is_live and earlier[:2] == later[:2]):
        # Each source keeps its own head, with which its next change is compared.
        return has_two_sources
    if has_two_sources and later.is_live and changes.is_new(later):
        return is_known(later, changes.history) and not changes.is_new(earlier)
    if not changes.is_new(earlier) or is_known(earlier, changes.history):
        return False
    if later.is_deletion:
        if not _may_be_correction(earlier, later, changes):
            return False
        # The start of an undated deletion only says that it follows the note that was stored.
        is_next = get_next_version(earlier.max_version) == later.min_version
        if later.is_undated and (changes.is_new(later) or is_next):
            return True
    elif earlier[:2] in {head[:2] for head in changes.stored}:
        return False
    elif later in changes.incoming:
        return not changes.is_new(later) and changes.is_future(later)
    return (
        has_two_sources
        or changes.clock.is_confusable(earlier[3:5], later[3:5])
        or changes.is_future(later)
    )


def _may_be_retracted(live: Head, deletion: Head, changes: Changes, has_two_sources: bool) -> bool:
    """Whether `deletion` may follow `live`, although its version is earlier."""
    clock, versions = changes.clock, (deletion.max_version, live.min_version)
    if changes.is_new(deletion) and changes.has_mark(digest_change(deletion)):
        return changes.is_further(deletion, live)
    if has_two_sources or (
        clock.is_confusable(deletion[3:5], live[3:5]) and not deletion.is_undated
    ):
        return True
    if changes.is_new(deletion):
        # Everything that a run has happened before it, whatever the source's clock shows.
        is_bounded_by_run = deletion.is_undated and versions[0] >= changes.import_version
        if is_bounded_by_run or changes.is_future(live) or versions[0] < _FIRST_TIME < versions[1]:
            return True
        # A directory that replaces another has only the history of the notes that were stored.
        is_inherited = not changes.stored and is_known(live, changes.history)
        is_arriving = changes.is_new(live) and not is_inherited
        if is_arriving or _is_unmarked_repetition(live, deletion, changes):
            return False
        # The deletion arrives later than the note, and its version says otherwise.
        is_quoted = deletion.text_digest == live.text_digest and versions[1].startswith(TIME_TYPE)
        return is_within(*versions, clock.max_error_us) or (is_quoted and clock.max_error_us > 0)
    texts = (changes.list_former_texts() | {deletion.text_digest}) - {changes.empty_text, b""}
    if texts and live.text_digest not in texts:
        # With a further new text, the deletion may be between the two.
        known_texts = texts | {head.text_digest for head in (live, *changes.stored)}
        has_rival = any(h.is_live and h.text_digest not in known_texts for h in changes.incoming)
        # A further deletion may also have the row of the stored one.
        is_in_doubt = has_rival or deletion in changes.incoming
        return is_in_doubt and changes.is_new(live) and changes.is_future(live)
    # It may be the retracted row again.
    return (changes.is_future(live) and not changes.is_future(deletion)) or (
        deletion.is_undated and is_within(*versions, MAX_ZONE_OFFSET_US)
    )


def _is_unmarked_repetition(live: Head, deletion: Head, changes: Changes) -> bool:
    """Whether a log repeats a deletion of which an earlier release stored at most the patient."""
    if live not in changes.incoming or changes.has_mark(ANY_DELETION):
        return False
    if deletion.patient:
        return not changes.history.isdisjoint({(deletion.patient, b""), (b"", b"")})
    return any(
        head.is_live
        and is_before(head.max_version, deletion.min_version)
        and is_known(head, changes.history)
        for head in changes.incoming
    )


def _may_be_correction(live: Head, deletion: Head, changes: Changes) -> bool:
    """Whether `deletion` may be of another version of the note, which `live` has replaced."""
    if not (live.is_live and deletion.action == Action.DELETE):
        return False
    texts = changes.list_former_texts()
    quotes_other_text = deletion.text_digest not in (live.text_digest, changes.empty_text, b"")
    if not changes.is_new(live):
        return quotes_other_text and deletion.text_digest in texts
    if is_known(live, changes.history):
        return False
    others = [
        head for head in (*changes.stored, *changes.incoming) if head.is_live and head != live
    ]
    if deletion.text_digest == live.text_digest:
        # A feed also deletes and inserts a note of which only another column has changed.
        return deletion.patient not in (b"", live.patient) or any(
            head in changes.stored and head.text_digest == live.text_digest for head in others
        )
    # The row that retracts a new note may have a placeholder for its text.
    return bool(texts or others or (quotes_other_text and not changes.is_new(deletion)))


def _is_later_file(change: Head, other: Head, changes: Changes) -> bool:
    """The name of `change` sorts later, but two runs may name files below different directories."""
    if change not in changes.incoming:
        return other.is_live and is_known(other, changes.history)
    is_replaced = change.is_live and change[:3] != other[:3] and is_known(change, changes.history)
    return other in changes.incoming or not is_replaced


def _may_follow(head: Head, deletion: Head, changes: Changes) -> bool:
    """Whether `head`, which lacks the version that its source declares, may be a recreation."""
    if not (changes.has_versions and deletion.is_undated and deletion in changes.incoming):
        return False
    texts = {payload[1] for payload in (*changes.stored, *changes.history, deletion)}
    return head.text_digest not in texts or RECREATED in changes.history


def is_known(head: Head, history: Set[Payload]) -> bool:
    return any(text_digest == head.text_digest for _, text_digest in history) and (
        not head.patient
        or not history.isdisjoint({(head.patient, head.text_digest), (b"", head.text_digest)})
    )
