"""Sending a finished visit's diff to the acceptors, before the token reaches its author."""

from parallax_walk.engine.context import Context
from parallax_walk.engine.log.diff_pool import DiffPool
from parallax_walk.engine.log.messages import DiffReceipt
from parallax_walk.engine.log.recipients import has_full_log, list_recipient_sites
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY
from parallax_walk.protocol.records import Holder, get_quorum_size

RESEND_TIMEOUT_S, MAX_BACKOFF_EXPONENT = 1.0, 5
# A process that owes this many receipts gets a diff only if the quorum needs it, or after the time.
MAX_OWED_COUNT, OWED_TIMEOUT_S = 2, 30.0


class DiffStager:
    """Stages one diff at a time. That is a hint for the author's turn, and no safety rule."""

    def __init__(self, context: Context, replica: ReplicaView, pool: DiffPool) -> None:
        self._context = context
        self._replica = replica
        self._pool = pool
        self._diff_hash = b""
        # The processes that were sent the diff, and those that have checked it.
        self._recipients: set[Holder] = set()
        self._receipts: set[Holder] = set()
        self._sent_at, self._resend_count = 0.0, 0
        # When each diff was sent to a process that has not sent its receipt.
        self._owed_times: dict[Holder, list[float]] = {}
        # The sites whose receipts for the newest diff showed that their logs are up to date.
        self.current_sites: set[int] = set()
        # The view and the chain under which the diff has its quorum, and no site still needs it.
        self._settled_inputs: tuple[object, object] | None = None
        context.network.subscribe(DiffReceipt, self._receive_receipt)

    def require_staged(self, diff_hash: bytes, diff: bytes) -> bool:
        """Return whether a quorum of acceptors has checked `diff`. Callers repeat the call."""
        context, chain = self._context, self._replica.latest.chain
        view, settled = context.topology.get_view(), self._settled_inputs
        if settled and settled[0] is view and settled[1] is chain and diff_hash == self._diff_hash:
            return True
        if diff_hash != self._diff_hash:
            self._diff_hash, self._resend_count, self._sent_at = diff_hash, 0, context.get_time()
            for sites in (self._recipients, self._receipts, self.current_sites):
                sites.clear()
        is_staged = self._has_quorum()
        if not is_staged and self._is_overdue(len(diff)):
            self._recipients, self._resend_count = set(self._receipts), self._resend_count + 1
        sites = list_recipient_sites(context, chain) & view.reachable
        holders, now = list(map(context.topology.get_holder, sorted(sites))), context.get_time()
        self._owed_times = {
            holder: [t for t in self._owed_times.get(holder, ()) if now - t < OWED_TIMEOUT_S]
            for holder in holders
        }
        recipients = [
            holder
            for holder in holders
            if holder not in self._recipients
            and (
                len(self._owed_times[holder]) < MAX_OWED_COUNT
                or (self._resend_count and not is_staged)
            )
        ]
        if recipients:
            self._recipients.update(recipients)
            self._sent_at = now
            for holder in recipients:
                self._owed_times[holder].append(now)
            priorities = {site: ACCEPTOR_PRIORITY for site, _ in recipients if site != context.site}
            self._pool.send_diff(diff_hash, diff, priorities, needs_receipt=True)
            self._pool.add_diff(
                diff_hash, diff, context.site if context.holder in recipients else None
            )
        is_settled = is_staged and self._recipients.issuperset(holders)
        self._settled_inputs = (view, chain) if is_settled else None
        return is_staged

    def send_to_receiver(self, diff_hash: bytes, diff: bytes, receiver: Holder) -> None:
        """Send the copy that the receiver stores for its save, and any that an acceptor lacks."""
        self.require_staged(diff_hash, diff)
        if self._pool.get_diff(diff_hash) is None:
            self._pool.add_diff(diff_hash, diff)
        self._pool.mark_logged(diff_hash)
        # In a small consortium, a site that gets no staged diffs saves with complete weights.
        is_needed = receiver not in self._recipients and not has_full_log(self._context)
        if is_needed and receiver != self._context.holder:
            self._pool.send_diff(diff_hash, diff, {receiver.site: ACCEPTOR_PRIORITY}, False)

    def _has_quorum(self) -> bool:
        committee, topology = (
            self._replica.latest.chain.tail.child_acceptors,
            self._context.topology,
        )
        sites = {holder.site for holder in self._receipts if topology.is_running(holder)}
        return sum(site in sites for site, _ in committee) >= get_quorum_size(len(committee))

    def _is_overdue(self, size: int) -> bool:
        context = self._context
        timeout_s = RESEND_TIMEOUT_S + 3 * context.network.estimate_transfer_s(context.site, size)
        timeout_s *= 2 ** min(self._resend_count, MAX_BACKOFF_EXPONENT)
        return context.get_time() - self._sent_at > timeout_s

    def _receive_receipt(self, origin: int, receipt: DiffReceipt) -> None:
        topology = self._context.topology
        if origin not in topology.advertisements:
            return
        del self._owed_times.get(topology.get_holder(origin), [])[:1]
        if receipt.diff_hash == self._diff_hash:
            had_quorum = self._has_quorum()
            self._receipts.add(topology.get_holder(origin))
            if receipt.is_current:
                self.current_sites.add(origin)
            if self._has_quorum() != had_quorum:
                self._context.request_poll()
