"""Recognizing two histories from one committed record of each."""

import msgspec

from parallax_walk.protocol.records import LedgerRow, Record


class Fork(msgspec.Struct, frozen=True, array_like=True):
    """Two committed rows of one generation that no ledger can both contain."""

    own_row: LedgerRow
    other_row: LedgerRow


def is_conflict(first: Record, second: Record) -> bool:
    """Return True if neither record can be an ancestor of the other. False proves nothing.

    A second history starts with an election, which `election_id` exposes from any distance, until
    the longer history has another election beyond the end of the shorter one.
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
    """Return whether `newer` descends from an election that is too late to show a conflict."""
    is_later = older.generation == newer.generation and newer.election_slot > older.slot
    return is_later and newer.parent_hash != older.hash and not is_conflict(older, newer)


def has_other_election(first: Record, second: Record) -> bool:
    """Return whether the records' ancestors in some slot descend from different elections."""
    newest_election_slot = max(first.election_slot, second.election_slot)
    return first.election_id != second.election_id and newest_election_slot <= min(
        first.slot, second.slot
    )


def may_have_other_history(anchor: Record, recovery: Record, fork: Fork | None) -> bool:
    """Return whether a site at `anchor` may hold a history that `recovery` did not choose."""
    if fork is None:
        return has_other_election(anchor, recovery)
    chosen = recovery.replace_fields(generation=anchor.generation)
    records = (fork.own_row.record, fork.other_row.record)
    abandoned = [record for record in records if is_conflict(record, chosen)]
    return len(abandoned) != 1 or not is_conflict(abandoned[0], anchor)
