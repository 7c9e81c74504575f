"""Keeps this site's copy of the reservation table on disk, and completes it from the neighbors."""

import math
from collections.abc import Mapping
from itertools import pairwise

import msgspec

from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.reservations.messages import TableReply, TableRequest
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.migrations.spending import load_spending_table, predates_reservations
from parallax_walk.protocol.records import compute_hash
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.reservation_table import Batch, ReservationTable, SiteEntry, TableState
from parallax_walk.storage.layout import (
    ACCEPTOR_KEY,
    PENDING_RESTORE_KEY,
    RESERVATIONS_KEY,
    get_reservation_key,
)

REQUEST_INTERVAL_S = 0.5
# Beyond the required tables, those of the other running members are awaited for this long.
MERGE_TIMEOUT_S = 10.0
# A table that stays incomplete for this long is taken to lack a batch that no site has.
GAP_TIMEOUT_S = 30.0
ENTRY_HASH_SIZE = 8


class StoredTable:
    def __init__(self, context: Context, replica: ReplicaView, neighbors: Neighbors) -> None:
        self._context = context
        self._replica = replica
        self._neighbors = neighbors
        # By site id: the index in an entry's key, and the hash of its value.
        self._indexes: dict[str, int] = {}
        self._hashes: dict[str, bytes] = {}
        self._requested_at, self._merge_deadline = -math.inf, math.inf
        self._request_count, self._gap_deadline = 0, math.inf
        self._stored_state = context.host.disk.store.read_value(RESERVATIONS_KEY)
        self._load_table()
        context.network.subscribe(TableRequest, self._receive_request)
        context.network.subscribe(TableReply, self._receive_reply)

    @property
    def is_current(self) -> bool:
        """Whether it has every reservation that was witnessed before this process started."""
        record = self._replica.witnessed.anchor
        return (
            self._replica.has_rejoined
            and record.step_offset == self.table.state.step_offset
            and self.table.check_completeness(record.reservation_batch_id)
        )

    def explain_gap(self) -> str | None:
        """Return why a recovery must start a new line of batches, or None."""
        if self._context.get_time() < self._gap_deadline:
            return None
        return "No reachable site has all privacy reservations."

    def merge_batch(self, batch: Batch) -> bool:
        """Return False for a batch of another line."""
        self._follow_recovery()
        if batch.step_offset != self.table.state.step_offset:
            return False
        self._merge_entries(batch.entries)
        self.table.record_batch(batch)
        self._store_state()
        return True

    def add_entries(self, entries: Mapping[str, SiteEntry]) -> None:
        """Merge entries that belong to no batch."""
        self._merge_entries(entries)
        self._store_state()

    def record_lost_state(self) -> None:
        self.table.state.has_lost_entries = True
        self._store_state()

    def poll(self) -> None:
        self._follow_recovery()
        table, batch_id = self.table, self._replica.witnessed.anchor.reservation_batch_id
        lacks_tables = not table.state.has_earlier_entries and self._poll_earlier_entries()
        is_complete = table.check_completeness(batch_id)
        if self._replica.has_rejoined and not is_complete:
            self._gap_deadline = min(self._gap_deadline, self._context.get_time() + GAP_TIMEOUT_S)
        else:
            self._gap_deadline = math.inf
        if not is_complete:
            self.request_table(table.list_lineage(batch_id))
        elif lacks_tables:
            self.request_table([])
        elif table.state.has_lost_entries and table.state.has_earlier_entries and self.is_current:
            table.state.has_lost_entries = False
            self._store_state()

    def _load_table(self) -> None:
        context, store = self._context, self._context.host.disk.store
        state = TableState(has_earlier_entries=not predates_reservations(context.manifest))
        is_restored = store.continuity is Continuity.RESTORED
        if self._stored_state is None:
            entries = load_spending_table(store.read_value, context.manifest)
            state.has_lost_entries = store.read_value(ACCEPTOR_KEY) is None
            if not (is_restored or store.read_value(PENDING_RESTORE_KEY)):
                # An enrolled site that has never run has lost nothing from before the upgrade.
                state.intact_sites = frozenset([context.site])
        else:
            stored, count = msgspec.msgpack.decode(self._stored_state, type=tuple[TableState, int])
            values = filter(None, map(store.read_value, map(get_reservation_key, range(count))))
            entries = dict(map(msgspec.msgpack.Decoder(tuple[str, SiteEntry]).decode, values))
            # The salvage of a damaged database can lose single values.
            state = stored if len(entries) == count else state
            state.has_lost_entries |= len(entries) != count
        state.has_lost_entries |= is_restored
        self.table = ReservationTable(context.site, state, {})
        self._merge_entries(entries)
        self._store_state()

    def _follow_recovery(self) -> None:
        """After a restart, the witnessed record can be older than the table."""
        step_offset, own = self._replica.witnessed.anchor.step_offset, self.table.state.step_offset
        if step_offset > own or (step_offset < own and self._replica.has_rejoined):
            self.table.start_line(step_offset)
            self._merge_deadline = math.inf
            self._store_state()

    def _poll_earlier_entries(self) -> bool:
        """Return whether the table of a running member is still to be merged."""
        table, view, now = self.table, self._context.topology.get_view(), self._context.get_time()
        if not self._replica.is_caught_up:
            return False
        table.add_own_entries()
        lacks_tables = not view.durable <= table.state.merged_sites
        if table.has_enough_tables(view.members):
            self._merge_deadline = min(self._merge_deadline, now + MERGE_TIMEOUT_S)
            table.state.has_earlier_entries = not lacks_tables or now >= self._merge_deadline
        self._store_state()
        return lacks_tables

    def request_table(self, batch_ids: list[int]) -> None:
        context, state, now = self._context, self.table.state, self._context.get_time()
        neighbors = self._neighbors.list_live()
        if not neighbors or now - self._requested_at < REQUEST_INTERVAL_S:
            return
        self._requested_at = now
        self._request_count += 1
        request = TableRequest(
            context.holder.boot_id,
            state.step_offset,
            batch_ids,
            None if state.has_earlier_entries else state.merged_sites,
            frozenset(self._hashes.values()),
        )
        neighbor = neighbors[self._request_count % len(neighbors)]
        context.network.send_to_neighbors([neighbor], request)

    def _receive_request(self, origin: int, request: TableRequest) -> None:
        table, state = self.table, self.table.state
        complete_ids = [*filter(table.check_completeness, request.batch_ids)][:1]
        has_other_tables = request.merged_sites is not None and (
            state.has_earlier_entries or not state.merged_sites <= request.merged_sites
        )
        # Each of several tables may have only some of the batches.
        parent_ids = dict(pairwise(table.list_lineage([0, *request.batch_ids][-1])))
        is_useful = complete_ids or parent_ids or has_other_tables
        if request.step_offset == state.step_offset and is_useful:
            entries = {
                site_id: entry
                for site_id, entry in table.entries.items()
                if self._hashes[site_id] not in request.entry_hashes
            }
            state = msgspec.structs.replace(state, parent_ids=parent_ids, complete_ids=complete_ids)
            reply = TableReply(request.boot_id, state, entries)
            self._context.network.send_to_neighbors([origin], reply)

    def _receive_reply(self, origin: int, reply: TableReply) -> None:
        expected = self._context.holder.boot_id, self.table.state.step_offset
        if (reply.boot_id, reply.state.step_offset) == expected:
            self._merge_entries(reply.entries)
            self.table.record_table(reply.state)
            self._store_state()
            self._context.request_poll()

    def _merge_entries(self, entries: Mapping[str, SiteEntry]) -> None:
        for site_id in self.table.merge_entries(entries):
            value = msgspec.msgpack.encode((site_id, entry := self.table.entries[site_id]))
            self._hashes[site_id] = _compute_entry_hash(site_id, entry)
            index = self._indexes.setdefault(site_id, len(self._indexes))
            self._replica.writer.set_value(get_reservation_key(index), value)

    def _store_state(self) -> None:
        """The next write stores it with the entries, at the latest that of a witness round."""
        state = self.table.state
        if state.has_earlier_entries:
            state.merged_sites = state.intact_sites = frozenset()
        if (value := msgspec.msgpack.encode((state, len(self._indexes)))) != self._stored_state:
            self._stored_state = value
            self._replica.writer.set_value(RESERVATIONS_KEY, value)


def _compute_entry_hash(site_id: str, entry: SiteEntry) -> bytes:
    """It covers the fields that release 0.6.0 has."""
    fields = entry.reservation, entry.guarantee, entry.provisional_guarantee
    return compute_hash(msgspec.msgpack.encode((site_id, fields)))[:ENTRY_HASH_SIZE]
