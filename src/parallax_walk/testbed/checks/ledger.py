"""Merges the ledgers on the nodes' disks into one chain."""

from collections.abc import Iterable
from pathlib import Path

import msgspec

from parallax_walk.protocol.records import LedgerRow
from parallax_walk.storage.ledger_reader import (
    read_ledger,
    read_ledger_hashes,
    read_unwitnessed_rows,
)
from parallax_walk.storage.state_directory import DATABASE_NAME


class MergedLedger(msgspec.Struct):
    """`forks` lists the slots for which two disks hold different committed records."""

    rows: list[LedgerRow] = []
    forks: list[int] = []


def merge_ledgers(state_directories: Iterable[Path]) -> MergedLedger:
    """Compare all ledgers by hash, and decode only those that add slots."""
    hashes: dict[int, bytes] = {}
    rows: dict[int, LedgerRow] = {}
    unwitnessed: dict[bytes, LedgerRow] = {}
    forks = set()
    for directory in state_directories:
        if not (directory / DATABASE_NAME).exists():
            continue
        for slot, record_hash in read_ledger_hashes(directory).items():
            if hashes.setdefault(slot, record_hash) != record_hash:
                forks.add(slot)
        if len(hashes) > len(rows):
            for row in read_ledger(directory):
                rows.setdefault(row.record.slot, row)
        unwitnessed |= {row.record.hash: row for row in read_unwitnessed_rows(directory)}
    # One site can store the result of the last round before those that have its ancestors' rows.
    for slot in range(max(rows, default=0), 1, -1):
        if slot in rows and (parent := unwitnessed.get(rows[slot].record.parent_hash)):
            rows.setdefault(slot - 1, parent)
    return MergedLedger([rows[slot] for slot in sorted(rows)], sorted(forks))


def combine_ledgers(ledgers: Iterable[MergedLedger]) -> MergedLedger:
    rows: dict[int, LedgerRow] = {}
    forks = set()
    for ledger in ledgers:
        forks.update(ledger.forks)
        for row in ledger.rows:
            if rows.setdefault(row.record.slot, row).record.hash != row.record.hash:
                forks.add(row.record.slot)
    return MergedLedger([rows[slot] for slot in sorted(rows)], sorted(forks))
