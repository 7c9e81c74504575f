"""Sending this site's proposal, and repeating it until it is committed or superseded."""

from collections.abc import Callable, Sequence

from parallax_walk.engine import events, timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.token_tails import create_token_tail
from parallax_walk.engine.consensus.vote_delay import get_vote_delay_s
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.recipients import has_log, list_log_sites, list_recipient_sites
from parallax_walk.engine.log.staging import DiffStager
from parallax_walk.engine.messages import Propose
from parallax_walk.engine.visits.handoff_sender import HandoffSender
from parallax_walk.engine.weights.cache import ChildWeights
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY
from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.inputs import ProposeChild, ProposeElected
from parallax_walk.protocol.saves import get_diff_hash

MAX_REPEAT_COUNT = 8
# Under lookahead the token has normally moved on, and every author since the last certificate
# repeats. The log then gets a repeat only after this multiple of the time that commits are known to
# take, which includes this record's wait until its previous repeat.
LOG_REPEAT_RATIO = 2.5


class Proposer:
    def __init__(
        self, context: Context, replica: Replica, sender: HandoffSender, stager: DiffStager
    ) -> None:
        self._context = context
        self._replica = replica
        self.sender = sender
        self._stager = stager
        self._pending: Proposal | None = None
        self._sent_at = 0.0
        self._repeat_count = 0
        self._proposed_at = self._commit_delay_s = 0.0
        # The sites that were reachable when the pending proposal was last sent.
        self._reachable: frozenset[int] = frozenset()

    @property
    def is_busy(self) -> bool:
        return self._pending is not None

    def propose(
        self,
        event: ProposeChild | ProposeElected,
        route: Sequence[int],
        update: ChildWeights | None = None,
        on_sent: Callable[[], None] = lambda: None,
    ) -> None:
        """Send the proposal that `event` gives, without waiting for it to be stored."""
        proposal = self._replica.apply_input(event).proposal
        assert proposal is not None
        context, record = self._context, proposal.chain.tail
        if has_log(context, proposal.chain):
            self._send_record(proposal, update, is_elected=isinstance(event, ProposeElected))
        else:
            self.sender.send_proposal(Propose(proposal, is_repeat=False), route, update)
        on_sent()
        self._pending, self._sent_at, self._repeat_count = proposal, context.get_time(), 0
        self._proposed_at, self._commit_delay_s = self._sent_at, _get_commit_delay_s(proposal.chain)
        self._reachable = context.topology.get_view().reachable
        context.log_event(
            events.Proposed(
                slot=record.slot,
                kind=record.kind.value,
                epoch=record.epoch,
                step=record.step,
                receiver=context.get_site_id(record.next_holder.site)
                if record.next_holder
                else None,
                hops=record.hop_count,
                loss=record.visit.loss if record.visit else None,
                diff_size=record.diff_size,
            )
        )

    def repeat_proposal(self, proposal: Proposal, destinations: set[int] | None = None) -> None:
        destinations = destinations or _list_destinations(proposal)
        if has_log(self._context, proposal.chain):
            proposal = _shorten_proposal(proposal)
        message = Propose(proposal, is_repeat=True, sent_at=self._context.get_time())
        self._context.network.multicast(destinations, message)

    def poll(self) -> None:
        if self._pending is None:
            return
        self._pending = pending = self._pending.rebase(self._replica.committed)
        now = self._context.get_time()
        if pending is None or not pending.chain.uncommitted_count or self._has_expired():
            self._pending = None
            return
        reachable = self._context.topology.get_view().reachable
        # A lost site may have been the relay to the acceptors, which then suspect nobody.
        has_lost_site = not (reachable is self._reachable or self._reachable <= reachable)
        if now - self._sent_at >= timeouts.PROPOSAL_REPEAT_INTERVAL_S:
            self._sent_at = now
            self._repeat_count += 1
        elif not has_lost_site:
            return
        self._reachable, waited_s = reachable, now - self._proposed_at
        receiver = pending.chain.tail.next_holder
        if (
            receiver is not None
            and get_diff_hash(pending.chain.tail) is not None
            and waited_s < LOG_REPEAT_RATIO * self._commit_delay_s
            and not has_lost_site
        ):
            self.repeat_proposal(pending, {receiver.site})
        else:
            self._commit_delay_s = max(self._commit_delay_s, waited_s)
            self.repeat_proposal(pending)

    def _send_record(
        self, proposal: Proposal, update: ChildWeights | None, is_elected: bool
    ) -> None:
        """Send the token, and then its record to the sites of the log, which have the others."""
        context, network, record = self._context, self._context.network, proposal.chain.tail
        receiver = record.next_holder
        if receiver and receiver.site != context.site and (tail := create_token_tail(proposal)):
            network.send(receiver.site, tail)
        token = Propose(_shorten_proposal(proposal), False)
        if receiver and receiver.site != context.site:
            network.send(receiver.site, token)
        sites = list_recipient_sites(context, proposal.chain) - {context.site}
        diff_hash = get_diff_hash(record)
        if is_elected:
            network.multicast(
                list_log_sites(proposal.chain) - {context.site}, Propose(proposal, False)
            )
        elif update is not None and diff_hash is None:
            self.sender.send_proposal(token, (), update)
        else:
            sites.difference_update(receiver[:1] if receiver else ())
            priorities = dict.fromkeys(sorted(sites), ACCEPTOR_PRIORITY)
            network.send_on_tree(
                network.plan_shared_multicast(priorities, record.diff_size, ()), token, []
            )
        if diff_hash and update and update.diff and receiver:
            self._stager.send_to_receiver(diff_hash, update.diff, receiver)

    def _has_expired(self) -> bool:
        overdue_s = (self._repeat_count - MAX_REPEAT_COUNT) * timeouts.PROPOSAL_REPEAT_INTERVAL_S
        return overdue_s >= 0 and overdue_s >= get_vote_delay_s(
            self._context.topology, self._replica.anchor
        )


def _get_commit_delay_s(chain: Chain) -> float:
    """Estimate the age of the oldest uncommitted record. The tail's parent may have been idle."""
    count, lag_ms = chain.uncommitted_count, chain.tail.walk_time_ms - chain.anchor.walk_time_ms
    return lag_ms / 1000 * (count - 2) / count if count > 2 else 0.0


def _shorten_proposal(proposal: Proposal) -> Proposal:
    """Keep the tail's parent, so that an author that stops while it sends leaves no gap."""
    slot = proposal.chain.tail.slot
    return Proposal(proposal.ballot, proposal.chain.keep_slots(slot - 1, slot))


def _list_destinations(proposal: Proposal) -> set[int]:
    """Return the acceptors and the receiver of `proposal`."""
    destinations = list_log_sites(proposal.chain)
    if proposal.chain.tail.next_holder is not None:
        destinations.add(proposal.chain.tail.next_holder.site)
    return destinations
