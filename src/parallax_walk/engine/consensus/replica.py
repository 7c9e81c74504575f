"""Owns a site's protocol state: gives each input to the protocol, and carries out the result."""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import compress
from operator import attrgetter, is_not
from typing import Any, NamedTuple, TypeVar, get_args

from parallax_walk.config.manifest_validation import is_retired_index
from parallax_walk.engine import events
from parallax_walk.engine.consensus.catalog import WeightCatalog
from parallax_walk.engine.consensus.environment import SiteEnvironment
from parallax_walk.engine.consensus.writer import DurableWriter
from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import CommitListener
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.migrations import protocol_state
from parallax_walk.protocol import inputs, leases, machine
from parallax_walk.protocol.acceptor import AcceptorState, learn_commit
from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.chain import Chain, Proposal, create_root_chain
from parallax_walk.protocol.election import list_participants
from parallax_walk.protocol.forks import Fork, may_have_other_history
from parallax_walk.protocol.inventory import WeightLabel
from parallax_walk.protocol.messages import ProtocolMessage, Votes
from parallax_walk.protocol.outputs import (
    AdvertiseVoter,
    AnswerCall,
    Output,
    Ready,
    Send,
    SendVotes,
)
from parallax_walk.protocol.records import Entry, LedgerRow, Record, encode_vote
from parallax_walk.protocol.rejoin import Continuity, Identity, renew_identity
from parallax_walk.protocol.saves import MAX_PENDING_SLOT_COUNT, get_diff_hash
from parallax_walk.protocol.state import ReplicaState, WitnessState, create_state, is_active
from parallax_walk.protocol.versions import Version
from parallax_walk.storage import layout

AnyOutput = TypeVar("AnyOutput", bound=Output)
# A change of one of these fields of the state can give a component something to do.
_POLLED_FIELDS = (
    "latest",
    "committed",
    "fork",
    "is_caught_up",
    "candidacy",
    "surveys",
    "read_replies",
    "witness",
    "identity",
    "lease",
    "confirmations",
    "replacement",
)
_get_polled_values = attrgetter(*_POLLED_FIELDS)


class CommitteeStatus(NamedTuple):
    """What the advertisements show about the acceptors of the open term."""

    has_running_quorum: bool
    has_writable_quorum: bool
    needs_resumption: bool


class Replica:
    """The attributes that `_set_state` assigns are those of `state`."""

    def __init__(self, context: Context, weights: WeightStore) -> None:
        self._context = context
        state, stored_identity = _load_state(context)
        self._set_state(state)
        self._start_input = inputs.Start(stored_identity)
        self.writer = DurableWriter(context, state)
        self._catalog = WeightCatalog(context, self.writer, weights, state)
        weights.set_label_source(lambda key: self._catalog.get_label(self.state, key))
        weights.files.on_files_found = lambda names: self._catalog.add_initial_files(
            self.state, names
        )
        self.environment = SiteEnvironment(
            context, self.writer, weights, lambda: self._catalog.update_inventory(self.state)
        )
        self.advertised_voter_id = 0
        # Whether the last recovery may have chosen another history than the one this site had.
        self.has_left_fork = False
        self.committed_at = context.get_time()
        # The slot and time of the first certificate that this process saw with the current step.
        self.step_slot, self.step_changed_at = self.anchor.slot, context.get_time()
        self._committee_status = CommitteeStatus(False, False, False)
        self._status_view: object = None
        self._status_committee: object = None
        self._commit_listeners: list[CommitListener] = []
        self._witness_listeners: list[CommitListener] = []
        # The known records after the witnessed one, up to the anchor.
        self._unwitnessed_records: list[Record] = []
        # Since when this process has known the anchor's configuration.
        self._configured_at = context.get_time()
        self._handlers: dict[type[Output], Callable[[Any], None]] = {
            Send: lambda output: context.network.multicast(output.destinations, output.message),
            SendVotes: self._send_votes,
            AdvertiseVoter: self._advertise_voter,
        }
        for message_type in get_args(ProtocolMessage):
            context.network.subscribe(message_type, self._receive_message)

    @property
    def is_active(self) -> bool:
        return is_active(self.state, self.environment)

    @property
    def alarm(self) -> str | None:
        """Why this site answers no read: it was removed, or it has seen two histories."""
        site = self._context.manifest.sites[self._context.site]
        if is_retired_index(site):
            return "`parallax consortium reconcile` gave this site a new index; restart its node"
        if site.removed:
            return "this site was removed from the consortium; stop its node"
        if (fork := self.state.fork) is None:
            if self._context.manifest_conflict or not self._context.manifest.conflicting_recoveries:
                return self._context.manifest_conflict
            return "two copies of the authority signed recoveries; run `parallax recover`"
        first, second = sorted((fork.own_row.record, fork.other_row.record), key=_describe_record)
        return (
            f"the ledger has two histories: {_describe_record(first)} and "
            f"{_describe_record(second)} are both committed; run `parallax recover`"
        )

    def get_committee_status(self) -> CommitteeStatus:
        """Every poll asks, so the result lasts until the committee or an advertisement changes."""
        topology, anchor = self._context.topology, self.anchor
        view = topology.get_view()
        if view is not self._status_view or anchor.child_acceptors != self._status_committee:
            self._status_view, self._status_committee = view, anchor.child_acceptors
            voters = list(filter(topology.is_present, anchor.child_acceptors))
            self._committee_status = CommitteeStatus(
                has_quorum(anchor, voters),
                has_quorum(anchor, (voter for voter in voters if voter.site in view.durable)),
                bool(list_participants(self.state, self.environment)),
            )
        return self._committee_status

    def add_commit_listener(self, listener: CommitListener) -> None:
        self._commit_listeners.append(listener)

    def add_witness_listener(self, listener: CommitListener) -> None:
        self._witness_listeners.append(listener)

    def may_publish(self, parent: Record) -> bool:
        return leases.may_publish(parent, self._context.get_time() - self._configured_at)

    def subscribe(self, output_type: type[AnyOutput], handler: Callable[[AnyOutput], None]) -> None:
        self._handlers[output_type] = handler

    def start(self) -> None:
        if self._context.host.disk.store.continuity is Continuity.RESTORED:
            cause = "the state directory is a copy, or lacks writes of its last run"
            self._context.log_event(events.RestoreDetected(self.anchor.slot, cause))
        self._log_fork()
        self.apply_input(self._start_input)

    def apply_input(self, event: inputs.Input) -> Ready:
        """Carry out all of the result except `proposal`, which the caller sends with its diff."""
        old = self.state
        ready = machine.apply_input(old, event, self.environment)
        if ready.state is not old:
            self._set_state(ready.state)
            self.writer.set_state(ready.state)
            if ready.first_abandoned_slot is not None:
                self._abandon_records(ready.first_abandoned_slot)
        self.writer.add_rows(ready.rows)
        if ready.state is not old:
            self._report_changes(old, ready)
        self._handle_outputs(ready.immediate_outputs)
        if ready.durable_outputs:
            self.writer.call_when_stored(partial(self._handle_durable_outputs, ready))
        return ready

    def learn_chain(self, chain: Chain) -> bool:
        """Return False if `chain` needs a newer manifest, or belongs to another history."""
        return not self.apply_input(inputs.LearnChain(chain)).is_chain_refused

    def report_fork(self, own_row: LedgerRow, other_row: LedgerRow) -> None:
        self.apply_input(inputs.ReportFork(Fork(own_row, other_row)))

    def set_listed_versions(self, versions: list[Version]) -> None:
        self._catalog.listed_versions = versions

    def add_label(self, label: WeightLabel) -> None:
        """Give `label` to the next file of its weights, however old its record is."""
        self._catalog.add_label(label)

    def get_pinned_hashes(self) -> Iterator[bytes]:
        """Yield the weights that a restart, a regeneration, a save or a recovery may need."""
        yield from self._catalog.list_pinned_hashes(self.state)
        chains = [state.acceptor.chain for state in self.writer.list_states()]
        for chain in (self.latest.chain, *chains):
            for entry in chain.entries:
                yield entry.record.weights_hash
            yield chain.tail.staged.weights_hash
        for state in self.writer.list_states():
            for chain in (state.witness.witnessed, state.witness.acknowledged, *state.unwitnessed):
                yield chain.anchor.weights_hash
        # A site that lags behind, or starts a visit, can ask for any of these.
        yield from (x.weights_hash for x in self._unwitnessed_records if get_diff_hash(x))
        for save in self.state.pending_saves.values():
            yield save.entry.record.weights_hash

    def _receive_message(self, origin: int, message: ProtocolMessage) -> None:
        self.apply_input(inputs.Receive(origin, message))

    def _set_state(self, state: ReplicaState) -> None:
        self.state, self.anchor, self.fork = state, state.anchor, state.fork
        self.committed, self.latest = state.committed, state.latest
        self.is_caught_up, self.has_rejoined = state.is_caught_up, state.has_rejoined
        self.is_acceptor_site = state.is_acceptor_site
        self.witnessed = state.witness.witnessed
        self._context.witnessed = self.witnessed.anchor
        if self._context.voter.voter_id != state.identity.voter_id:
            self._context.voter = state.voter

    def _abandon_records(self, first_slot: int) -> None:
        self.writer.abandon_rows(first_slot)
        records = self._unwitnessed_records
        self._unwitnessed_records = [item for item in records if item.slot < first_slot]

    def _report_witnessed(self) -> None:
        newest, known = self.state.witnessed, self._unwitnessed_records
        known = [item for item in known if item.generation == newest.generation]
        self._unwitnessed_records = [item for item in known if item.slot > newest.slot]
        records = [*(item for item in known if item.slot < newest.slot), newest]
        for listener in self._witness_listeners:
            listener(records)

    def _report_changes(self, old: ReplicaState, ready: Ready) -> None:
        context, state = self._context, ready.state
        if state.identity is not old.identity and state.identity.has_lost_state:
            cause = "another site knows of a vote or ledger row of this site that its disk lacks"
            context.log_event(events.RestoreDetected(self.anchor.slot, cause))
        if state.fork is not old.fork:
            self._log_fork()
        if state.is_caught_up and not old.is_caught_up:
            context.log_event(events.CaughtUp(slot=self.anchor.slot))
        if state.has_rejoined != old.has_rejoined:
            context.log_event(events.Rejoined(slot=self.anchor.slot, source="quorum"))
        if ready.committed_records:
            self._catalog.record_commits(old, state, ready.committed_records)
            if self.anchor.step != old.anchor.step:
                self.step_slot, self.step_changed_at = self.anchor.slot, context.get_time()
            if self.anchor.generation != old.anchor.generation:
                self.has_left_fork = may_have_other_history(old.anchor, self.anchor, old.fork)
            self.committed_at = context.get_time()
            if self.anchor.configuration != old.anchor.configuration:
                self._configured_at = self.committed_at
            self._unwitnessed_records += ready.committed_records
            del self._unwitnessed_records[:-MAX_PENDING_SLOT_COUNT]
            for listener in self._commit_listeners:
                listener(ready.committed_records)
        if state.witness.witnessed is not old.witness.witnessed:
            self._report_witnessed()
        is_changed = map(is_not, _get_polled_values(state), _get_polled_values(old))
        changes = list(compress(_POLLED_FIELDS, is_changed))
        if changes and not (changes == ["witness"] and context.is_idle and _is_routine(old, state)):
            context.request_poll()

    def _handle_outputs(self, outputs: Iterable[Output]) -> None:
        for output in outputs:
            self._handlers[type(output)](output)

    def _handle_durable_outputs(self, ready: Ready) -> None:
        """Drop the votes and replies of an earlier generation, which may never have been stored.

        The writer stores only the newest state, and a recovery resets what they promise. A
        replacement of the committee does so for votes.
        """
        anchor = ready.state.anchor
        dropped_types: tuple[type[Output], ...] = ()
        if anchor.generation != self.anchor.generation:
            dropped_types = (SendVotes, AnswerCall)
        elif anchor.configuration != self.anchor.configuration:
            dropped_types = (SendVotes,)
        self._handle_outputs(x for x in ready.durable_outputs if not isinstance(x, dropped_types))

    def _send_votes(self, output: SendVotes) -> None:
        sign, ballot = self._context.host.signer.sign, output.ballot
        signatures = [(item, sign(encode_vote(item, ballot))) for item in output.record_hashes]
        self._context.network.send(output.destination, Votes(ballot, signatures, output.voter_id))

    def _advertise_voter(self, output: AdvertiseVoter) -> None:
        self.advertised_voter_id = output.voter_id
        self._context.request_poll()

    def _log_fork(self) -> None:
        if self.state.fork is not None and (cause := self.alarm):
            self._context.log_event(events.ForkDetected(cause))


def _is_routine(old: ReplicaState, new: ReplicaState) -> bool:
    """Return whether the new witness state can wait for the next tick of a site without duties."""
    get_fields = attrgetter("election_id", "manifest_serial", "staged", "published", "review")
    has_same_promise = old.witness.promised == new.witness.promised
    return has_same_promise and get_fields(old.witnessed) == get_fields(new.witnessed)


def _describe_record(record: Record) -> str:
    return f"slot {record.slot} with hash {record.hash[:6].hex()}"


def _load_state(context: Context) -> tuple[ReplicaState, Identity]:
    """Return the state of this process, and the identity on the disk."""
    store = context.host.disk.store

    def read_value(key: str, value_type: Any) -> Any:
        stored = store.read_value(key)
        return None if stored is None else layout.decode_stored(stored, value_type)

    acceptor = read_value(layout.ACCEPTOR_KEY, AcceptorState)
    identity = read_value(layout.IDENTITY_KEY, Identity)
    if acceptor is None:
        acceptor = AcceptorState(create_root_chain(Entry(context.manifest.genesis, b"")))
        identity = identity or Identity(
            store.store_id, has_lost_state=True, is_restored=store.is_new
        )
    elif identity is None:
        acceptor, identity = protocol_state.add_identity(acceptor, store.store_id)
    witness = read_value(layout.WITNESS_KEY, WitnessState)
    witness = witness or protocol_state.create_witness_state(acceptor)
    named_ids = [voter.voter_id for voter in acceptor.chain.get_voters()]
    state = create_state(
        context.holder,
        # The values of a damaged database may be salvaged from different times.
        learn_commit(acceptor, witness.acknowledged),
        witness,
        renew_identity(identity, store.continuity, context.holder.boot_id, named_ids),
        read_value(layout.AUTHORED_KEY, Proposal | None),
        read_value(layout.FORK_KEY, Fork | None),
        context.manifest.generation,
    )
    return state, identity
