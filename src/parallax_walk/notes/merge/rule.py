"""The merge of one note's changes, as pure functions of sets.

The state of a note is its heads: the changes that no other change follows. If they disagree, only
an answer can order them. The run of a change matters only if it has no version, or if it
changes nothing but the patient.
"""

from collections.abc import Set
from typing import NamedTuple

import msgspec
from blake3 import blake3

from parallax_walk.notes.changes import FILE_NAME_TYPE, FINAL_VERSION, NO_VERSION, Action
from parallax_walk.notes.digests import DIGEST_BYTES

# A type of its own, so it is ordered with no version that a source states.
UNKNOWN_VERSION = b"?"
LIVE_ACTIONS = (int(Action.UPSERT), int(Action.ADMIT))
# The patient and the text of a change that is no head. An empty patient stands for any.
Payload = tuple[bytes, bytes]
# In the history of a note that has outlived a deletion without a version.
RECREATED: Payload = (b"", b"recreated")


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
        return self.action in (Action.RESTRICT, Action.DELETE)


class Changes(NamedTuple):
    """All that is known of one note. `incoming` has the changes of this run."""

    stored: Set[Head]
    incoming: Set[Head]
    history: Set[Payload] = frozenset()
    resolutions: Set[bytes] = frozenset()
    # Whether the source declares versions. Otherwise its deletions are final.
    has_versions: bool = True
    # Whether the source declares that a later run amends an equal version.
    has_ordered_runs: bool = False


def is_before(version: bytes, other: bytes) -> bool:
    return version < other and (version[:1] == other[:1] or other == FINAL_VERSION)


def get_next_version(version: bytes) -> bytes:
    """Return a version that follows `version`, and precedes each later one."""
    return version and version + b"\0"


def bound_deletion(change: Head, changes: Changes, import_version: bytes) -> Head:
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
    start, end = max(starts, default=NO_VERSION), change.max_version or import_version
    end = start if is_before(end, start) else end
    return change._replace(min_version=start, max_version=end, is_undated=True)


def merge_changes(changes: Changes) -> set[Head]:
    """Return the new heads. An unreadable change supersedes none."""
    candidates = {*changes.stored, *changes.incoming}
    readable = [head for head in candidates if head.action != Action.UNREADABLE]
    readable.sort(key=lambda head: head.min_version, reverse=True)
    heads = {
        head
        for head in candidates
        if not any(_is_superseded(head, other, changes) for other in readable if other != head)
    }
    overruled = {
        head
        for head in (heads if changes.resolutions else ())
        for other in heads
        # Without the version that it preceded, an undated deletion may be a new one.
        if (other in changes.incoming or not head.is_undated)
        and digest_resolution(head, other) in changes.resolutions
    }
    return heads - overruled or heads


def digest_resolution(loser: Head, winner: Head) -> bytes:
    values = [() if head.is_undated else head[:5] for head in (loser, winner)]
    return blake3(msgspec.msgpack.encode(values)).digest(DIGEST_BYTES)


def _is_superseded(head: Head, other: Head, changes: Changes) -> bool:
    if is_before(head.max_version, other.min_version):
        return not other.min_version.startswith(FILE_NAME_TYPE) or _is_later_file(
            other, head, changes
        )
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
        return head.action < other.action
    is_replaced = is_from_earlier_run and not _is_known(other, changes.history)
    if head.is_deletion or head.max_version:
        # Merging two patients need not change the versions of their notes.
        is_moved = head.text_digest == other.text_digest and other.patient not in (
            b"",
            head.patient,
        )
        is_amended = changes.has_ordered_runs and head.text_digest != other.text_digest
        return head.is_live and has_equal_version and is_replaced and (is_moved or is_amended)
    if other.is_deletion:
        return other.min_version != UNKNOWN_VERSION and not _may_follow(head, other, changes)
    if other.max_version:
        # A row may lack a version until its first change, but an unknown text may be the latest.
        return other in changes.incoming or _is_known(head, changes.history)
    return is_replaced and head[:2] != other[:2]


def _is_later_file(change: Head, other: Head, changes: Changes) -> bool:
    """The name of `change` sorts later, but two runs may name files below different directories."""
    if change not in changes.incoming:
        return other.is_live and _is_known(other, changes.history)
    is_replaced = change.is_live and change[:3] != other[:3] and _is_known(change, changes.history)
    return other in changes.incoming or not is_replaced


def _may_follow(head: Head, deletion: Head, changes: Changes) -> bool:
    """Whether `head`, which lacks the version that its source declares, may be a recreation."""
    if not (changes.has_versions and deletion.is_undated and deletion in changes.incoming):
        return False
    texts = {payload[1] for payload in (*changes.stored, *changes.history, deletion)}
    return head.text_digest not in texts or RECREATED in changes.history


def _is_known(head: Head, history: Set[Payload]) -> bool:
    return any(text_digest == head.text_digest for _, text_digest in history) and (
        not head.patient
        or not history.isdisjoint({(head.patient, head.text_digest), (b"", head.text_digest)})
    )
