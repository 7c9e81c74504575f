"""A site's copy of the protocol state: what is committed, accepted and proposed."""

from collections.abc import Callable, Iterator

import msgspec

from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import Commit
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.acceptor import AcceptorState, learn_commit
from parallax_walk.protocol.chain import Chain, Proposal, create_root_chain, get_term_id
from parallax_walk.protocol.records import INITIAL_BALLOT, Entry, Kind, LedgerRow, Record
from parallax_walk.protocol.verification import check_chain, verify_certificate
from parallax_walk.storage.layout import ACCEPTOR_KEY, decode_stored

# Changes that no reply depends on are written at most this often.
LAZY_WRITE_INTERVAL_S = 5.0
WRITE_RETRY_INTERVAL_S = 1.0
# A disk that takes longer counts as failed until the write completes.
WRITE_TIMEOUT_S = 30.0
MAX_UNWRITTEN_ROW_COUNT = 4096


class Replica:
    """`state` is the acceptor state in memory, which every site keeps for its certificate.

    `latest` is the highest-ranking proposal seen, and always has the same anchor as `state`.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        store = context.host.disk.store
        stored = store.read_value(ACCEPTOR_KEY)
        if stored is None:
            self.state = AcceptorState(create_root_chain(Entry(context.manifest.genesis, b"")))
        else:
            self.state = decode_stored(stored, AcceptorState)
        self.committed = self.state.chain.get_prefix(1)
        self.latest = Proposal(self.state.accepted_ballot, self.state.chain)
        self.uncommitted = {entry.record.hash: entry for entry in self.state.chain.entries[1:]}
        self.is_caught_up = False
        self.has_rejoined = False
        self.committed_at = context.get_time()
        # The slot of the first certificate that this process saw with the current step.
        self.step_slot = self.anchor.slot
        self.ledger_end = store.get_ledger_end()
        self.storage_error: str | None = None
        # Each is called with the newly committed records, possibly none, when the anchor advances.
        self.commit_listeners: list[Callable[[list[Record]], None]] = []
        self._stored_state = self._writing_state = self.state
        self._values: dict[str, bytes] = {}
        self._writing_values: dict[str, bytes] = {}
        self._rows: list[LedgerRow] = []
        self._write_callbacks: list[Callable[[], None]] = []
        self._is_writing = False
        self._written_at = self._write_started_at = context.get_time()
        context.network.subscribe(Commit, self._receive_commit)

    @property
    def anchor(self) -> Record:
        return self.committed.entries[0].record

    @property
    def is_active(self) -> bool:
        """Whether this site may propose and confirm reads and, once it has rejoined, vote.

        A minority must not commit, because a restored site asks a majority what was committed.
        """
        if not self.is_caught_up or self.anchor.generation < self._context.manifest.generation:
            return False
        has_majority = self._context.topology.get_view().has_majority
        return has_majority and self._context.manifest_conflict is None

    @property
    def is_voting(self) -> bool:
        is_acceptor = self._context.voter in self.anchor.child_acceptors
        return is_acceptor and self.has_rejoined and self.is_active

    def learn(self, chain: Chain) -> bool:
        """Adopt the anchor of a peer's `chain` if it is newer.

        Return False if the chain cannot be interpreted until a newer manifest arrives.
        """
        manifest = self._context.manifest
        if chain.entries and chain.tail.manifest_serial > manifest.serial:
            return False
        check_chain(chain, len(manifest.sites))
        if chain.anchor.position > self.anchor.position:
            if chain.anchor.kind is Kind.RECOVER:
                return False
            keys = [site.public_keys for site in manifest.sites]
            verify = self._context.host.signer.verify_signature
            verify_certificate(chain.anchor, chain.certificate, keys, verify)
            self.commit(chain.get_prefix(1))
        return True

    def commit(self, committed: Chain) -> None:
        """Adopt `committed`, a single entry whose certificate has been verified."""
        anchor = committed.anchor
        if anchor.position <= self.anchor.position:
            return
        records = self._find_committed_records(anchor)
        # An audit needs the certificate of a record that closes a term. The ledger sync brings it.
        # A record that a recovery adopts may have no certificate on any site.
        is_recovery = anchor.kind is Kind.RECOVER
        self.add_rows([LedgerRow(r, None) for r in records if is_recovery or not r.closes_term])
        self.add_rows([LedgerRow(anchor, committed.certificate)])
        self.state = learn_commit(self.state, committed)
        if anchor.step != self.anchor.step:
            self.step_slot = anchor.slot
        self.committed = committed
        self.committed_at = self._context.get_time()
        accepted = Proposal(self.state.accepted_ballot, self.state.chain)
        latest = self.latest.rebase(committed)
        self.latest = latest if latest is not None and latest.rank >= accepted.rank else accepted
        # Entries are listed parents first. Those that do not descend from the anchor have lost.
        entries, self.uncommitted = self.uncommitted, {}
        for record_hash, entry in entries.items():
            parent_hash = entry.record.parent_hash
            if parent_hash == anchor.hash or parent_hash in self.uncommitted:
                self.uncommitted[record_hash] = entry
        for listener in self.commit_listeners:
            listener([*records, anchor])
        self._context.request_poll()

    def observe(self, proposal: Proposal) -> Proposal | None:
        """Record `proposal`, whose anchor is learned. Return it rebased, or None if it is stale."""
        rebased = proposal.rebase(self.committed)
        if rebased is None:
            return None
        for entry in rebased.chain.entries[1:]:
            self.uncommitted[entry.record.hash] = entry
        if rebased.rank > self.latest.rank:
            self.latest = rebased
            self._context.request_poll()
        return rebased

    def add_rows(self, rows: list[LedgerRow]) -> None:
        if len(self._rows) < MAX_UNWRITTEN_ROW_COUNT:
            self._rows += rows

    def set_value(self, key: str, value: bytes) -> None:
        self._values[key] = value

    def is_value_stored(self, key: str) -> bool:
        return key not in self._values and not (self._is_writing and key in self._writing_values)

    def call_when_stored(self, callback: Callable[[], None]) -> None:
        """Call `callback` once the current state, rows and values are on disk.

        It is dropped if the write fails.
        """
        if self._is_writing or self._is_dirty():
            self._write_callbacks.append(callback)
            self._start_write()
        else:
            callback()

    def get_pinned_hashes(self) -> Iterator[bytes]:
        """Yield the weights that a restart or a regeneration may need from this site."""
        states = (self._stored_state, self._writing_state, self.state)
        for chain in (self.latest.chain, *(state.chain for state in states)):
            for entry in chain.entries:
                yield entry.record.weights_hash
            yield chain.tail.staged.weights_hash

    def poll(self) -> None:
        if self._is_writing and self._context.get_time() - self._write_started_at > WRITE_TIMEOUT_S:
            self._set_storage_error(f"a write has not completed within {WRITE_TIMEOUT_S:g} s")
        interval_s = WRITE_RETRY_INTERVAL_S if self.storage_error else LAZY_WRITE_INTERVAL_S
        if self._context.get_time() - self._written_at >= interval_s and self._is_dirty():
            self._start_write()

    def _receive_commit(self, origin: int, message: Commit) -> None:
        self.learn(message.committed)

    def _find_committed_records(self, anchor: Record) -> list[Record]:
        """Return the known uncommitted ancestors of `anchor`, oldest first."""
        ancestor_hashes = {anchor.parent_hash}
        records = []
        candidates = sorted(self.uncommitted.values(), key=lambda entry: -entry.record.slot)
        # Competing records that close a term each have children in the next initial ballot. All
        # candidates descend from the old anchor, so they share a line only if that opened the term.
        is_term_known = get_term_id(self.anchor) == (anchor.generation, anchor.term)
        is_single_line = is_term_known or anchor.ballot != INITIAL_BALLOT
        line = (anchor.generation, anchor.term, anchor.ballot) if is_single_line else None
        for entry in candidates:
            record = entry.record
            # The records of one ballot form a single line, so gaps within it do not matter.
            is_on_line = (record.generation, record.term, record.ballot) == line
            if record.hash in ancestor_hashes or (is_on_line and record.slot < anchor.slot):
                ancestor_hashes.add(record.parent_hash)
                records.append(record)
        return records[::-1]

    def _is_dirty(self) -> bool:
        return self.state is not self._stored_state or bool(self._rows or self._values)

    def _set_storage_error(self, cause: str) -> None:
        if self.storage_error is None:
            self._context.log_event(events.StorageFailed(cause=cause))
        self.storage_error = cause

    def _start_write(self) -> None:
        if self._is_writing:
            return
        state, values, rows = self.state, self._values, self._rows
        callbacks = self._write_callbacks
        self._values, self._rows, self._write_callbacks = {}, [], []
        self._is_writing, self._writing_state, self._writing_values = True, state, values
        self._write_started_at = self._context.get_time()
        batch = values | {ACCEPTOR_KEY: msgspec.msgpack.encode(state)}

        def finish_write(result: int | ParallaxError) -> None:
            self._is_writing = False
            self._written_at = self._context.get_time()
            if isinstance(result, ParallaxError):
                self._set_storage_error(str(result))
                self._values = values | self._values
                self._rows = (rows + self._rows)[:MAX_UNWRITTEN_ROW_COUNT]
                self._write_callbacks.clear()
            else:
                self.storage_error, self._stored_state, self.ledger_end = None, state, result
                for callback in callbacks:
                    callback()
                waiting, self._write_callbacks = self._write_callbacks, []
                for callback in waiting:
                    self.call_when_stored(callback)
            self._context.request_poll()

        store = self._context.host.disk.store
        self._context.host.disk.run_io(lambda: store.write_batch(batch, rows), finish_write)
