"""Turning votes into certificates, and acknowledging the updates handed to this site."""

from dataclasses import dataclass

from parallax_walk.engine import events, timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import Commit, Votes
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.records import Certificate, Entry, Kind, Record, Signature, encode_vote
from parallax_walk.protocol.verification import is_valid_vote
from parallax_walk.protocol.voting import Tally, acknowledge_save
from parallax_walk.walk.state import decode_walk_state

# An update that is still unacknowledged this many slots later is left to its descendants.
MAX_PENDING_SLOT_COUNT = 64


@dataclass(slots=True)
class PendingSave:
    record: Record
    round: int
    is_committed: bool


class ReceiverRole:
    def __init__(self, context: Context, replica: Replica, weights: WeightStore) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._tallies: dict[bytes, Tally] = {}
        self._pending: dict[bytes, PendingSave] = {}
        self._quiet_until = float("-inf")
        self._has_walk_started = replica.anchor.has_walk_started
        replica.add_commit_listener(self._record_commits)
        context.network.subscribe(Votes, self._receive_votes)

    def get_pinned_hashes(self) -> list[bytes]:
        return [save.record.weights_hash for save in self._pending.values()]

    def expect_save(self, record: Record, walk_round: int) -> None:
        if record.kind is Kind.UPDATE and self._context.get_time() >= self._quiet_until:
            is_committed = record.hash == self._replica.anchor.hash
            self._pending[record.hash] = PendingSave(record, walk_round, is_committed)

    def record_suspension(self) -> None:
        self._quiet_until = self._context.get_time() + timeouts.QUIET_PERIOD_S

    def poll(self) -> None:
        self._store_stranded_weights()
        if not self._pending:
            return
        anchor = self._replica.anchor
        for record_hash, save in list(self._pending.items()):
            record = save.record
            if record.epoch < anchor.epoch or record.slot + MAX_PENDING_SLOT_COUNT < anchor.slot:
                del self._pending[record_hash]
            elif not self._weights.is_stored(record.weights_hash):
                self._weights.store(record.weights_hash)
            elif save.is_committed and self._context.get_time() >= self._quiet_until:
                del self._pending[record_hash]
                self._replica.apply_ready(acknowledge_save(self._replica.state, record, save.round))

    def _store_stranded_weights(self) -> None:
        """Without a quorum, keep the uncommitted weights: their voters may come back restored."""
        chain = self._replica.latest.chain
        voters = filter(self._context.topology.is_present, chain.anchor.child_acceptors)
        if chain.uncommitted_count and not has_quorum(chain.anchor, voters):
            for entry in chain.entries[1:]:
                if not self._weights.is_stored(entry.record.weights_hash):
                    self._weights.store(entry.record.weights_hash)

    def _record_commits(self, records: list[Record]) -> None:
        for record in records:
            if save := self._pending.get(record.hash):
                save.is_committed = True
            if record.author == self._context.site and record.kind is Kind.REGENERATE:
                self._context.log_event(events.Regenerated(epoch=record.epoch, slot=record.slot))
            elif record.next_holder == self._context.holder and self._is_first_election(record):
                self._context.log_event(events.WalkStarted())
            self._has_walk_started = record.has_walk_started
        uncommitted = self._replica.state.uncommitted
        self._tallies = {key: tally for key, tally in self._tallies.items() if key in uncommitted}

    def _is_first_election(self, record: Record) -> bool:
        return not self._has_walk_started and record.kind is Kind.MEMBERSHIP and record.step == 0

    def _receive_votes(self, origin: int, votes: Votes) -> None:
        context = self._context
        for record_hash, value in votes.signatures:
            entry = self._replica.state.uncommitted.get(record_hash)
            if entry is None:
                continue
            tally = self._tallies.setdefault(record_hash, Tally(entry.record))
            vote, data = Signature(origin, value), encode_vote(record_hash, votes.ballot)
            keys = context.manifest.sites[origin].public_keys
            if (
                not tally.has_vote(votes.ballot, origin)
                and is_valid_vote(
                    entry.record, vote, data, keys, context.host.signer.verify_signature
                )
                and (certificate := tally.add_vote(votes.ballot, vote))
            ):
                self._announce_commit(entry, certificate)

    def _announce_commit(self, entry: Entry, certificate: Certificate) -> None:
        record, committed = entry.record, Chain(certificate, (entry,))
        destinations = {
            record.author,
            *(voter.site for voter in (*record.acceptors, *record.child_acceptors)),
            *decode_walk_state(entry.walk_state).route,
        }
        self._replica.commit_chain(committed)
        self._context.network.multicast(destinations - {self._context.site}, Commit(committed))
