"""Recognizing two histories from one committed record of each."""

import msgspec

from parallax_walk.protocol.records import AbandonedBranch, Kind, LedgerRow, Record


class Fork(msgspec.Struct, frozen=True, array_like=True):
    """Two committed rows of one generation that no ledger can both contain."""

    own_row: LedgerRow
    other_row: LedgerRow


def is_conflict(first: Record, second: Record) -> bool:
    """Return True if neither record can be an ancestor of the other. False proves nothing.

    A second history starts with an election, which `election_id` exposes from any distance, until
    the longer history has more elections beyond the end of the shorter one than a record lists.
    """
    if first.generation != second.generation:
        return False
    if first.slot == second.slot:
        return first.hash != second.hash
    older, newer = (first, second) if first.slot < second.slot else (second, first)
    if older.slot + 1 == newer.slot:
        return newer.parent_hash != older.hash
    if older.epoch > newer.epoch or older.term > newer.term or older.step > newer.step:
        return True
    return has_other_election(older, newer)


def is_ancestry_hidden(older: Record, newer: Record) -> bool:
    """Return whether `newer` shows neither that it extends `older`, nor a conflict."""
    # Every record of a generation extends its root, and nothing is lost before the walk starts.
    if older.generation != newer.generation or older.kind is Kind.RECOVER:
        return False
    is_unknown = older.has_walk_started and _get_election_id(newer, older.slot) is None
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


def _get_election_ids(first: Record, second: Record) -> set[int | None]:
    slot = min(first.slot, second.slot)
    return {_get_election_id(first, slot), _get_election_id(second, slot)}


def _get_election_id(record: Record, slot: int) -> int | None:
    """Return the `election_id` of the ancestor in `slot`, or None if `record` does not list it."""
    if record.election_slot <= slot:
        return record.election_id
    return next((item for start, item in record.earlier_elections if start <= slot), None)


def list_abandoned_branches(chosen: Record, other: Record) -> list[AbandonedBranch]:
    """Return each election of `other`, from the first slot in which `chosen` has another one."""
    if chosen.generation != other.generation or not has_other_election(chosen, other):
        return []
    slots = {chosen.election_slot, other.election_slot}
    slots.update(slot for slot, _ in (*chosen.earlier_elections, *other.earlier_elections))
    first_slots: dict[int, int] = {}
    for slot in sorted(slots):
        election_id = _get_election_id(other, slot)
        if election_id is not None and _get_election_id(chosen, slot) not in (None, election_id):
            first_slots.setdefault(election_id, slot)
    return [AbandonedBranch(other.generation, slot, key) for key, slot in first_slots.items()]


def is_history_abandoned(anchor: Record, recovery: Record) -> bool:
    """Return whether the `recovery` record lists a branch that contains `anchor`."""
    return recovery.recovery is not None and any(
        branch.generation == anchor.generation
        and branch.slot <= anchor.slot
        and _get_election_id(anchor, branch.slot) == branch.election_id
        for branch in recovery.recovery.abandoned_branches
    )


def may_have_other_history(anchor: Record, recovery: Record, fork: Fork | None) -> bool:
    """Return whether a site at `anchor` may hold a history that `recovery` did not choose."""
    if fork is None:
        return has_other_election(anchor, recovery)
    chosen = recovery.replace_fields(generation=anchor.generation)
    records = (fork.own_row.record, fork.other_row.record)
    abandoned = [record for record in records if is_conflict(record, chosen)]
    return len(abandoned) != 1 or not is_conflict(abandoned[0], anchor)
