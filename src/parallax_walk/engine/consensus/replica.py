"""Owns a site's protocol state. `apply_ready` is the only way to change it."""

from collections.abc import Iterator
from functools import partial
from typing import Any

from msgspec.structs import replace

from parallax_walk.engine import events
from parallax_walk.engine.consensus.outputs import send_outputs
from parallax_walk.engine.consensus.writer import DurableWriter
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import Commit
from parallax_walk.engine.replica_view import CommitListener
from parallax_walk.errors import UnknownSiteError
from parallax_walk.protocol import replica as core
from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import Chain, Proposal, create_root_chain
from parallax_walk.protocol.forks import (
    Fork,
    is_ancestry_hidden,
    is_conflict,
    may_have_other_history,
)
from parallax_walk.protocol.records import Entry, Kind, LedgerRow, Record
from parallax_walk.protocol.rejoin import Continuity, Identity, renew_identity
from parallax_walk.protocol.replica import Ready, ReplicaState
from parallax_walk.protocol.verification import check_chain
from parallax_walk.storage import layout


class Replica:
    """`anchor`, `committed`, `latest` and `fork` are those of `state`."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._set_state(_load_state(context))
        self.writer = DurableWriter(context, self.state)
        self.is_caught_up = self._has_checked_ancestry = False
        # Whether a quorum of continuous acceptors has confirmed a read of this process.
        self.has_rejoined = False
        # Whether the last recovery may have chosen another history than the one this site had.
        self.has_left_fork = False
        self.committed_at = context.get_time()
        # The slot of the first certificate that this process saw with the current step.
        self.step_slot = self.anchor.slot
        self._commit_listeners: list[CommitListener] = []
        context.network.subscribe(Commit, self._receive_commit)

    @property
    def is_active(self) -> bool:
        """Whether this site takes part in the walk. A minority waits for the others."""
        context = self._context
        return (
            self.is_caught_up
            and not self.state.is_fenced
            and context.manifest_conflict is None
            and context.topology.get_view().has_majority
            and not (context.lease.is_lapsed(context.get_time()) and self.is_acceptor_site)
        )

    @property
    def is_acceptor_site(self) -> bool:
        """Whether the committee names this site, under its current voter id or an earlier one."""
        return any(voter.site == self._context.site for voter in self.anchor.child_acceptors)

    @property
    def alarm(self) -> str | None:
        """Why this site answers no read: it was removed, or it has seen two histories."""
        if self._context.manifest.sites[self._context.site].removed:
            return "this site was removed from the consortium; stop its node"
        if (fork := self.state.fork) is None:
            return self._context.manifest_conflict
        first, second = sorted((fork.own_row.record, fork.other_row.record), key=_describe_record)
        return (
            f"the ledger has two histories: {_describe_record(first)} and "
            f"{_describe_record(second)} are both committed; run `parallax recover`"
        )

    def add_commit_listener(self, listener: CommitListener) -> None:
        self._commit_listeners.append(listener)

    def start(self) -> None:
        if self._context.host.disk.store.continuity is Continuity.RESTORED:
            cause = "the state directory is a copy, or lacks writes of its last run"
            self._context.log_event(events.RestoreDetected(self.anchor.slot, cause))
        self._log_fork()

    def apply_ready(self, ready: Ready) -> None:
        """Adopt `ready.state`, store it with `ready.rows`, and then send `ready.outputs`."""
        old, state = self.state, ready.state
        if state is old and not ready.outputs:
            return
        self._set_state(state)
        self.writer.set_state(state)
        self.writer.add_rows(ready.rows)
        if ready.outputs:
            self.writer.call_when_stored(partial(send_outputs, self._context, ready.outputs))
        if state.identity is not old.identity and state.identity.has_lost_state:
            cause = "a certificate has a vote of this site that its disk lacks"
            self._context.log_event(events.RestoreDetected(self.anchor.slot, cause))
        if state.fork is not old.fork:
            self._log_fork()
        if ready.committed_records:
            if self.anchor.step != old.anchor.step:
                self.step_slot = self.anchor.slot
            if self.anchor.generation != old.anchor.generation:
                self.has_left_fork = may_have_other_history(old.anchor, self.anchor, old.fork)
            self.committed_at = self._context.get_time()
            for listener in self._commit_listeners:
                listener(list(ready.committed_records))
        if state.latest is not old.latest or ready.committed_records or state.fork is not old.fork:
            self._context.request_poll()

    def learn_chain(self, chain: Chain) -> bool:
        """Adopt the anchor of a peer's `chain` if it is newer.

        Return False if the chain needs a newer manifest, or belongs to another history.
        """
        manifest = self._context.manifest
        if chain.entries and chain.tail.manifest_serial > manifest.serial:
            return False
        try:
            check_chain(chain, len(manifest.sites))
        except UnknownSiteError:
            return False
        anchor = chain.anchor
        if anchor.position > self.anchor.position or is_conflict(anchor, self.anchor):
            # Only a manifest commits a recovery record.
            if anchor.kind is Kind.RECOVER or self.awaits_ancestry_check(anchor):
                return False
            # After a fork alarm, only the same election proves the same history.
            if self.state.fork and anchor.election_id != self.anchor.election_id:
                return False
            self._context.verify_certificate(anchor, chain.certificate)
            self.commit_chain(chain.get_prefix(1))
        return anchor.position <= self.anchor.position and not is_conflict(anchor, self.anchor)

    def awaits_ancestry_check(self, record: Record) -> bool:
        """Return whether a starting site must compare ledgers before it adopts `record`."""
        if self.is_caught_up or self._has_checked_ancestry or self.state.fork:
            return False
        return self.anchor.has_walk_started and is_ancestry_hidden(self.anchor, record)

    def finish_ancestry_check(self) -> None:
        self._has_checked_ancestry = True
        self._context.request_poll()

    def commit_chain(self, committed: Chain) -> None:
        """Adopt `committed`, a single entry whose certificate has been verified."""
        self.apply_ready(core.commit_chain(self.state, committed))

    def observe_proposal(self, proposal: Proposal) -> Proposal | None:
        """Record `proposal`, whose anchor is learned. Return it rebased, or None if it is stale."""
        self.apply_ready(core.observe_proposal(self.state, proposal))
        return proposal.rebase(self.committed)

    def report_fork(self, own_row: LedgerRow, other_row: LedgerRow) -> None:
        """Stop if these committed rows belong to two histories of the current generation."""
        self.apply_ready(core.record_fork(self.state, Fork(own_row, other_row)))

    def fence_generations(self, min_generation: int) -> None:
        self.apply_ready(core.fence_generations(self.state, min_generation))

    def mark_caught_up(self) -> None:
        self.is_caught_up = True
        self._context.log_event(events.CaughtUp(slot=self.anchor.slot))
        self._context.request_poll()

    def mark_rejoined(self) -> None:
        self.has_rejoined = True
        self.apply_ready(core.finish_rejoin(self.state))
        self._context.log_event(events.Rejoined(slot=self.anchor.slot, source="quorum"))

    def get_pinned_hashes(self) -> Iterator[bytes]:
        """Yield the weights that a restart or a regeneration may need from this site."""
        chains = [state.acceptor.chain for state in self.writer.list_states()]
        for chain in (self.latest.chain, *chains):
            for entry in chain.entries:
                yield entry.record.weights_hash
            yield chain.tail.staged.weights_hash

    def _receive_commit(self, origin: int, message: Commit) -> None:
        self.learn_chain(message.committed)

    def _set_state(self, state: ReplicaState) -> None:
        self.state, self.anchor, self.fork = state, state.anchor, state.fork
        self.committed, self.latest = state.committed, state.latest
        self._context.voter = state.voter

    def _log_fork(self) -> None:
        if self.state.fork is not None and (cause := self.alarm):
            self._context.log_event(events.ForkDetected(cause))


def _describe_record(record: Record) -> str:
    return f"slot {record.slot} with hash {record.hash[:6].hex()}"


def _load_state(context: Context) -> ReplicaState:
    store = context.host.disk.store

    def read_value(key: str, value_type: Any) -> Any:
        stored = store.read_value(key)
        return None if stored is None else layout.decode_stored(stored, value_type)

    acceptor = read_value(layout.ACCEPTOR_KEY, AcceptorState)
    identity = read_value(layout.IDENTITY_KEY, Identity)
    if identity is None:
        # The first run of this disk, or the first after state format 1.
        identity = Identity(store.store_id, has_lost_state=acceptor is None)
        if acceptor is None:
            acceptor = AcceptorState(create_root_chain(Entry(context.manifest.genesis, b"")))
        acceptor = replace(acceptor, accepted_position=acceptor.chain.tail.position)
    state = core.create_state(
        context.holder,
        acceptor,
        renew_identity(identity, store.continuity, context.holder.boot_id),
        read_value(layout.AUTHORED_KEY, Proposal | None),
        read_value(layout.FORK_KEY, Fork | None),
    )
    return core.fence_generations(state, context.manifest.generation).state
