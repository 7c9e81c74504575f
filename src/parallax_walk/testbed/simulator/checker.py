"""An observer of every vote, commit, disk write, save and read, which checks P1 to P5."""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any

import msgspec

from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import get_term_id
from parallax_walk.protocol.records import (
    Ballot,
    Certificate,
    Kind,
    LedgerRow,
    Record,
    Version,
    Voter,
)
from parallax_walk.storage.layout import ACCEPTOR_KEY, parse_blob_name
from parallax_walk.testbed.checks.checker import check_chain
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.host import SimulatedHost, train_weights
from parallax_walk.walk.bounds import get_max_gap_updates

if TYPE_CHECKING:
    from parallax_walk.adapter.weights import Weights

_VOTE_DECODER = msgspec.msgpack.Decoder(tuple[str, bytes, Ballot])
_STATE_DECODER = msgspec.msgpack.Decoder(AcceptorState)


def get_required_vote_count(committee: Sequence[Voter]) -> int:
    """Return ceil((n + 3) / 2). It is independent of the protocol's rule, which it checks."""
    return min(len(committee), -(-(len(committee) + 3) // 2))


def has_synced_weights(disk: SimulatedDisk, weights_hash: bytes) -> bool:
    """Return whether `disk` has a snapshot of the weights, or diffs that lead back to one."""
    names = disk.blobs.keys() - disk.unsynced_blob_names
    pending, seen = [weights_hash.hex()], set()
    while pending:
        prefix = pending.pop()
        seen.add(prefix)
        for name in names:
            if name.startswith(prefix) and (parsed := parse_blob_name(name)):
                if parsed[1] is None:
                    return True
                if parsed[1].hex() not in seen:
                    pending.append(parsed[1].hex())
    return False


class Checker:
    """A record is chosen once a quorum has signed it, even if no site collects the votes."""

    def __init__(self, manifest: Manifest, initial_weights: "Weights") -> None:
        # By slot.
        self.chosen = [manifest.genesis]
        self.proposed: dict[bytes, Record] = {manifest.genesis.hash: manifest.genesis}
        self.last_update_slots = [0] * len(manifest.sites)
        self.saved_slots: set[int] = set()
        self.max_gap_updates = 0
        self._is_sweep = manifest.walk.policy == "sweep"
        self._weights = initial_weights
        self._versions = {(0, manifest.genesis.weights_hash)}
        self._published = {manifest.genesis.published}
        self._rows: dict[tuple[int, Certificate | None], LedgerRow] = {}
        self._voters: dict[tuple[bytes, Ballot], set[int]] = {}
        self._trainable_by_record: dict[bytes, frozenset[int]] = {}
        self._data_positions: Counter[int] = Counter()
        # The step at which each site's wait for the token began.
        self._wait_start_steps = [0] * len(manifest.sites)

    def check_event(self, host: SimulatedHost, event: str, fields: Mapping[str, Any]) -> None:
        if event == "proposed":
            self._note_records(host)
        elif event == "saved":
            self._check_save(host, fields["slot"], fields["weights_hash"])
        elif event == "message_rejected":
            raise ViolationError(f"site {host.site} rejected a peer's message: {fields['cause']}")

    def check_vote(self, host: SimulatedHost, data: bytes) -> None:
        _, record_hash, ballot = _VOTE_DECODER.decode(data)
        if record_hash not in self.proposed:
            self._note_records(host)
        record = self.proposed[record_hash]
        if Voter(host.site, host.disk.store_id) not in record.acceptors:
            raise ViolationError(
                f"P1: site {host.site} voted in slot {record.slot}, which does not name its store"
            )
        voters = self._voters.setdefault((record_hash, ballot), set())
        if host.site not in voters and record.slot >= len(self.chosen):
            self._check_vote_is_durable(host, record, ballot)
        voters.add(host.site)
        if len(voters) >= get_required_vote_count(record.acceptors):
            self._choose_record(record)

    def check_commit(self, site: int, records: Sequence[Record]) -> None:
        for record in records:
            if record.slot >= len(self.chosen):
                raise ViolationError(
                    f"P1: site {site} committed slot {record.slot} without a quorum"
                )
            if self.chosen[record.slot].hash != record.hash:
                raise ViolationError(f"P4: site {site} committed a fork in slot {record.slot}")

    def check_batch(
        self, site: int, disk: SimulatedDisk, values: Mapping[str, bytes], rows: Sequence[LedgerRow]
    ) -> list[LedgerRow]:
        """Check a write, and return its rows as objects that all disks share, to save memory."""
        for row in rows:
            slot = row.record.slot
            if slot >= len(self.chosen) or self.chosen[slot] != row.record:
                raise ViolationError(f"P4: site {site} stored an uncommitted row in slot {slot}")
        stored, written = disk.values.get(ACCEPTOR_KEY), values[ACCEPTOR_KEY]
        if stored is not None and stored != written:
            self._check_promise(site, _STATE_DECODER.decode(stored), _STATE_DECODER.decode(written))
        return [self._rows.setdefault((row.record.slot, row.certificate), row) for row in rows]

    def _check_promise(self, site: int, old: AcceptorState, new: AcceptorState) -> None:
        if get_term_id(old.chain.anchor) != get_term_id(new.chain.anchor):
            return
        is_newly_accepted = new.chain.uncommitted_count and new.chain.tail != old.chain.tail
        if new.promised_ballot < old.promised_ballot or (
            is_newly_accepted and new.accepted_ballot < old.promised_ballot
        ):
            raise ViolationError(f"P1: site {site} broke its promise to {old.promised_ballot}")

    def check_read(self, site: int, version: Version, min_step: int) -> None:
        """`min_step` is the newest step that the reader may have seen when its read began."""
        if version not in self._published:
            raise ViolationError(f"P3: site {site} served the unpublished step {version.step}")
        if version.step < min_step:
            raise ViolationError(f"P3: site {site} served step {version.step} after {min_step}")

    def _note_records(self, host: SimulatedHost) -> None:
        for record_hash, entry in host.engine.replica.uncommitted.items():
            if record_hash not in self.proposed:
                self.proposed[record_hash] = entry.record
                if entry.record.author == host.site:
                    view = host.engine.context.topology.get_view()
                    self._trainable_by_record[record_hash] = view.trainable

    def _check_vote_is_durable(self, host: SimulatedHost, record: Record, ballot: Ballot) -> None:
        stored = host.disk.synced_values.get(ACCEPTOR_KEY)
        state = _STATE_DECODER.decode(stored) if stored else None
        if state is None or (state.accepted_ballot, state.chain.tail.slot) < (ballot, record.slot):
            raise ViolationError(f"P2: site {host.site} voted for the unsynced slot {record.slot}")
        # A load that finds damage removes the files, which the vote cannot have waited for.
        has_found_damage = host.engine.context.event_counts["weights_unreadable"] > 0
        if not has_found_damage and not has_synced_weights(
            host.disk, state.chain.tail.weights_hash
        ):
            raise ViolationError(
                f"P2: site {host.site} voted in slot {record.slot} without synced weights"
            )

    def _check_save(self, host: SimulatedHost, slot: int, weights_hash: str) -> None:
        if slot >= len(self.chosen) or self.chosen[slot].weights_hash.hex() != weights_hash:
            raise ViolationError(f"P2: site {host.site} saved slot {slot}, which is not chosen")
        if slot in self.saved_slots:
            raise ViolationError(f"P2: slot {slot} was saved twice")
        self.saved_slots.add(slot)

    def _choose_record(self, record: Record) -> None:
        line = [record]
        while line[-1].slot >= len(self.chosen):
            line.append(self.proposed[line[-1].parent_hash])
        ancestor = line.pop()
        if self.chosen[ancestor.slot].hash != ancestor.hash:
            raise ViolationError(f"P4: two records were chosen in slot {ancestor.slot}")
        for child in reversed(line):
            for violation in check_chain(self.chosen[-1], [child]):
                raise ViolationError(violation)
            self.chosen.append(child)
            self._replay_record(child)
            self._check_waits(child)

    def _replay_record(self, record: Record) -> None:
        if record.kind is Kind.UPDATE and record.visit is not None:
            position = self._data_positions[record.author]
            self._weights = train_weights(self._weights, record.author, position)
            self._data_positions[record.author] += record.visit.step_count
            self.last_update_slots[record.author] = record.slot
        if record.weights_hash != self._weights.weights_hash:
            raise ViolationError(
                f"P2: replaying the ledger gives other weights in slot {record.slot}"
            )
        self._versions.add((record.step, record.weights_hash))
        if record.published[:2] not in self._versions:
            raise ViolationError(f"P3: slot {record.slot} publishes weights outside the ledger")
        self._published.add(record.published)

    def _check_waits(self, record: Record) -> None:
        """Check the bound for every site that each author in turn has seen as trainable."""
        trainable = self._trainable_by_record.get(record.hash, frozenset())
        starts = self._wait_start_steps
        wait = record.step - min(starts)
        self.max_gap_updates = max(self.max_gap_updates, wait)
        if self._is_sweep and wait > get_max_gap_updates(len(starts)):
            raise ViolationError(f"P5: site {starts.index(min(starts))} waited for {wait} updates")
        holder = self.chosen[record.slot - 1].next_holder
        for site in range(len(starts)):
            if site not in trainable or (holder is not None and site == holder.site):
                starts[site] = record.step
