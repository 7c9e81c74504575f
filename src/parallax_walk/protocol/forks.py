"""Recognizing two histories from one committed record of each."""

from collections.abc import Iterable

import msgspec

from parallax_walk.protocol.inventory import Origin, get_recovery_id
from parallax_walk.protocol.records import KeptElection, Kind, LedgerRow, Record, RecoveryDetails

# Bounds the size of a recovery record.
MAX_KEPT_ELECTION_COUNT = 256
_UNKNOWN_ELECTION_ID = -1


class Fork(msgspec.Struct, frozen=True, array_like=True):
    """Two committed rows of one generation that no ledger can both contain."""

    own_row: LedgerRow
    other_row: LedgerRow
    # That of the ancestor of `other_row` in the slot of `own_row`, if the record does not list it.
    other_election_id: int | None = None

    @property
    def has_conflict(self) -> bool:
        own, other = self.own_row.record, self.other_row.record
        if is_ancestry_hidden(own, other):
            return self.other_election_id not in (None, own.election_id)
        return is_conflict(own, other)


def is_conflict(first: Record, second: Record) -> bool:
    """Return True if neither record can be an ancestor of the other. False proves nothing.

    A second history starts with an election, which `election_id` exposes from any distance, until
    the longer history has more elections beyond the end of the shorter one than a record lists.
    """
    if first.generation != second.generation:
        return False
    if first.step_offset != second.step_offset:
        return True
    if first.slot == second.slot:
        return first.hash != second.hash
    older, newer = (first, second) if first.slot < second.slot else (second, first)
    if older.slot + 1 == newer.slot:
        return newer.parent_hash != older.hash
    if older.epoch > newer.epoch or older.term > newer.term or older.step > newer.step:
        return True
    return older.configuration > newer.configuration or has_other_election(older, newer)


def is_root(record: Record) -> bool:
    """Return whether a site at `record` may adopt any later certificate of its generation."""
    # Every record of a generation extends its root, and nothing is lost before the walk starts.
    return record.kind is Kind.RECOVER or not record.has_walk_started


def is_first_history(anchor: Record, other: Record) -> bool:
    """Return whether adopting `other` would bind a site at `anchor` to its first history."""
    return is_root(anchor) and not is_root(other) and other.position > anchor.position


def is_ancestry_hidden(older: Record, newer: Record) -> bool:
    """Return whether `newer` shows neither that it extends `older`, nor a conflict."""
    if older.generation != newer.generation or is_root(older):
        return False
    is_unknown = get_election_id(newer, older.slot) is None
    return is_unknown and newer.parent_hash != older.hash and not is_conflict(older, newer)


def is_same_history(first: Record, second: Record) -> bool:
    """Return whether two records of one generation show that one of them extends the other."""
    return first.generation == second.generation and not (
        is_conflict(first, second)
        or is_ancestry_hidden(first, second)
        or is_ancestry_hidden(second, first)
    )


def has_other_election(first: Record, second: Record) -> bool:
    """Return whether the records' ancestors in the lower slot descend from different elections."""
    ids = _get_election_ids(first, second)
    return None not in ids and len(ids) == 2


def has_same_election(first: Record, second: Record) -> bool:
    """Return whether those ancestors descend from one election, which has a single line."""
    ids = _get_election_ids(first, second)
    return None not in ids and len(ids) == 1


def find_common_slot(first: Record, second: Record) -> int:
    """Return the last slot in which two records of a generation show the same ancestor, or -1."""
    last_slot = min(first.slot, second.slot)
    slots = {last_slot}
    for record in (first, second):
        slots.update([record.election_slot - 1], (item - 1 for item, _ in record.earlier_elections))
    for slot in sorted(slots, reverse=True):
        ids = {get_election_id(first, slot), get_election_id(second, slot)}
        if slot <= last_slot and None not in ids and len(ids) == 1:
            return slot
    return -1


def is_ancestor(record: Record, descendant: Record) -> bool:
    """Return whether `descendant` shows that it is `record`, or extends it in its generation."""
    return record.slot <= descendant.slot and is_same_history(record, descendant)


def is_on_line(record: Record, descendant: Record) -> bool:
    """Like `is_ancestor` for records that need not be committed: it takes a shared election."""
    return (
        0 < record.election_slot <= record.slot <= descendant.slot
        and get_election_id(descendant, record.slot) == record.election_id
        and (record.generation, record.step_offset)
        == (descendant.generation, descendant.step_offset)
    )


def _get_election_ids(first: Record, second: Record) -> set[int | None]:
    slot = min(first.slot, second.slot)
    return {get_election_id(first, slot), get_election_id(second, slot)}


def get_election_id(record: Record, slot: int) -> int | None:
    """Return the `election_id` of the ancestor in `slot`, or None if `record` does not list it."""
    if record.election_slot <= slot:
        return record.election_id
    return next((item for start, item in record.earlier_elections if start <= slot), None)


def list_kept_elections(records: Iterable[Record], fork: Fork) -> tuple[KeptElection, ...]:
    """Return the newest elections that `records`, all of one side of `fork`, show."""
    own, other = fork.own_row.record, fork.other_row.record
    ids = {
        slot: election_id
        for record in records
        if record.generation == own.generation
        for slot, election_id in (
            *record.earlier_elections,
            (record.election_slot, record.election_id),
        )
    }
    elections = sorted(ids.items())[-MAX_KEPT_ELECTION_COUNT:]
    if (fork_slot := min(own.slot, other.slot)) < elections[0][0]:
        elections.insert(0, (fork_slot, _UNKNOWN_ELECTION_ID))
    return tuple(KeptElection(own.generation, *election) for election in elections)


def is_abandoned(record: Record | Origin, details: RecoveryDetails) -> bool:
    """Return whether `details` chose a history that `record` is not shown to be part of."""
    recovery_id = record.recovery_id if isinstance(record, Origin) else get_recovery_id(record)
    is_reconciled = record.generation < details.reconciled_generation
    if is_reconciled and recovery_id not in details.earlier_recovery_ids:
        return True
    for election in reversed(details.kept_elections):
        if election.generation == record.generation and election.slot <= record.slot:
            return election.election_id != record.election_id
    return False


def is_history_abandoned(anchor: Record, recovery: Record) -> bool:
    """Return whether `recovery`, or an earlier one, kept another history than that of `anchor`."""
    return recovery.recovery is not None and is_abandoned(anchor, recovery.recovery)


def may_have_other_history(anchor: Record, recovery: Record, fork: Fork | None) -> bool:
    """Return whether a site at `anchor` may hold a history that `recovery` did not choose."""
    if fork is None:
        return has_other_election(anchor, recovery)
    chosen = recovery.replace_fields(generation=anchor.generation)
    records = (fork.own_row.record, fork.other_row.record)
    abandoned = [record for record in records if is_conflict(record, chosen)]
    return len(abandoned) != 1 or not is_conflict(abandoned[0], anchor)
