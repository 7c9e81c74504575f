"""Sending a finished visit's diff to the acceptors, before the token reaches its author."""

from collections.abc import Set

from parallax_walk.engine.context import Context
from parallax_walk.engine.log.diff_pool import DiffPool
from parallax_walk.engine.log.messages import DiffReceipt, RelayProbe, RelayReceipt
from parallax_walk.engine.log.recipients import has_full_log, list_recipient_sites
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.visits.committee import may_admit_learner
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY, Branch, list_destinations
from parallax_walk.protocol.records import Holder, get_quorum_size

RESEND_TIMEOUT_S, MAX_BACKOFF_EXPONENT = 1.0, 5
# While no link has changed, a diff is late rather than lost, and the timeout is this much longer.
STABLE_LINKS_FACTOR = 8
# A process that owes this many receipts gets a diff only if the quorum needs it, or after the time.
MAX_OWED_COUNT, OWED_TIMEOUT_S = 2, 30.0
# A holder appends a diff that is still in transit only if its previous diff had a quorum's receipts
# within this time, and this one is no older. See journal/diff-quorum.md.
MAX_TRANSIT_S = 0.75
# It also waits for the receipts while the certificate trails by this, beyond two typical intervals.
MAX_COMMIT_LAG_MS = 1000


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
        self._sent_at, self._resend_count, self._link_count = 0.0, 0, 0
        # By process, the send time and the hash of each diff since its last receipt, oldest first.
        self._owed_times: dict[Holder, list[tuple[float, bytes]]] = {}
        # The sites whose receipts for the newest diff showed that their logs are up to date.
        self.current_sites: set[int] = set()
        # The view and the chain under which the diff has its quorum, and no site still needs it.
        self._settled_inputs: tuple[object, object] | None = None
        # The recipients behind each neighbor that owes a `RelayReceipt`, and behind the others.
        self._sites_by_relay: dict[int, list[int]] = {}
        self._relayed_sites: set[int] = set()
        self._first_sent_at = 0.0
        # Whether this diff, and the one before it, had its quorum within MAX_TRANSIT_S.
        self._is_prompt = self._was_prompt = False
        self._was_confirmed = False
        context.network.subscribe(DiffReceipt, self._receive_receipt)
        context.network.subscribe(RelayProbe, self._receive_probe)
        context.network.subscribe(RelayReceipt, self._receive_relay_receipt)

    @property
    def has_left_site(self) -> bool:
        """Whether the first relays have a quorum's copies of the diff, whose receipts are due."""
        return self._is_within_transit_time() and self._has_quorum(self._relayed_sites)

    @property
    def is_leaving_site(self) -> bool:
        """Whether `has_left_site` is true, or is expected after one link's round trip."""
        return self._is_within_transit_time() and bool(self._sites_by_relay or self._relayed_sites)

    @property
    def is_unconfirmed(self) -> bool:
        """Whether no quorum has ever sent receipts for the newest diff."""
        return not self._was_confirmed

    def require_staged(self, diff_hash: bytes, diff: bytes) -> bool:
        """Return whether a record may name `diff`. Callers repeat the call.

        A quorum of acceptors has then checked it, or this site holds the token and the diff is
        expected to reach a quorum without delaying the commits.
        """
        context, chain = self._context, self._replica.latest.chain
        view, settled = context.topology.get_view(), self._settled_inputs
        if settled and settled[0] is view and settled[1] is chain and diff_hash == self._diff_hash:
            return True
        if diff_hash != self._diff_hash:
            self._start_diff(diff_hash)
        is_staged = self._has_quorum()
        if not is_staged and self._is_overdue(len(diff)):
            # Only an unanswered copy lengthens the timeout. A site that is cut off sends none.
            has_unanswered_copy = not self._recipients <= self._receipts
            self._resend_count = max(1, self._resend_count + has_unanswered_copy)
            self._recipients = set(self._receipts)
        sites = list_recipient_sites(context, chain) & view.reachable
        holders, now = list(map(context.topology.get_holder, sorted(sites))), context.get_time()
        self._owed_times = {
            holder: [x for x in self._owed_times.get(holder, ()) if now - x[0] < OWED_TIMEOUT_S]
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
            is_first_copy = not (self._recipients or self._resend_count)
            self._recipients.update(recipients)
            self._sent_at, self._link_count = now, context.network.count_links()
            for holder in recipients:
                self._owed_times[holder].append((now, diff_hash))
            priorities = {site: ACCEPTOR_PRIORITY for site, _ in recipients if site != context.site}
            tree = self._pool.send_diff(diff_hash, diff, priorities, needs_receipt=True)
            # The previous diff shows nothing about the queue of a link that has since taken over.
            if self._was_prompt and is_first_copy and not context.network.depends_on_backup_link():
                self._probe_relays(tree)
            self._pool.add_diff(
                diff_hash, diff, context.site if context.holder in recipients else None
            )
        is_settled = is_staged and self._recipients.issuperset(holders)
        self._settled_inputs = (view, chain) if is_settled else None
        return is_staged or self._may_append_in_transit()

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

    def _start_diff(self, diff_hash: bytes) -> None:
        self._diff_hash, self._resend_count = diff_hash, 0
        self._first_sent_at = self._sent_at = self._context.get_time()
        self._was_prompt, self._is_prompt = self._is_prompt, False
        self._was_confirmed = False
        self._recipients, self._receipts = set(), set()
        self._sites_by_relay, self._relayed_sites = {}, set()
        self.current_sites.clear()

    def _probe_relays(self, tree: list[Branch]) -> None:
        """A probe has the priority of the chunks, so it crosses each link after them."""
        self._sites_by_relay = {branch.site: list_destinations([branch]) for branch in tree}
        for branch in tree:
            probe = RelayProbe(self._diff_hash, branch.is_destination)
            self._context.network.send_to_neighbors([branch.site], probe, ACCEPTOR_PRIORITY)

    def _may_append_in_transit(self) -> bool:
        """A diff that has left this site delays no commit, however slow its uplink has become."""
        context, chain = self._context, self._replica.latest.chain
        tail = chain.tail
        max_lag_ms = MAX_COMMIT_LAG_MS + 2 * tail.typical_interval_ms
        return (
            tail.next_holder == context.holder
            and self.has_left_site
            and tail.walk_time_ms - chain.anchor.walk_time_ms <= max_lag_ms
            and not may_admit_learner(context, tail)
        )

    def _is_within_transit_time(self) -> bool:
        return self._context.get_time() - self._first_sent_at <= MAX_TRANSIT_S

    def _has_quorum(self, assumed_sites: Set[int] = frozenset()) -> bool:
        committee, topology = (
            self._replica.latest.chain.tail.child_acceptors,
            self._context.topology,
        )
        sites = {holder.site for holder in self._receipts if topology.is_running(holder)}
        sites |= assumed_sites & topology.get_view().reachable
        return sum(site in sites for site, _ in committee) >= get_quorum_size(len(committee))

    def _is_overdue(self, size: int) -> bool:
        context = self._context
        timeout_s = RESEND_TIMEOUT_S + 3 * context.network.estimate_transfer_s(context.site, size)
        factor = 2 ** min(self._resend_count, MAX_BACKOFF_EXPONENT)
        # A copy that was withheld for owed receipts is neither late nor lost.
        is_sent = self._recipients.issuperset(self._owed_times)
        if is_sent and context.network.count_links() == self._link_count:
            factor = min(STABLE_LINKS_FACTOR * factor, 2**MAX_BACKOFF_EXPONENT)
        return context.get_time() - self._sent_at > factor * timeout_s

    def _receive_receipt(self, origin: int, receipt: DiffReceipt) -> None:
        topology = self._context.topology
        if origin not in topology.advertisements:
            return
        # Copies arrive in order, so those that were sent before or with this one are settled too.
        owed = self._owed_times.get(topology.get_holder(origin), [])
        while any(diff_hash == receipt.diff_hash for _, diff_hash in owed):
            del owed[0]
        if receipt.diff_hash == self._diff_hash:
            had_quorum = self._has_quorum()
            self._receipts.add(topology.get_holder(origin))
            if receipt.is_current:
                self.current_sites.add(origin)
            if self._has_quorum() != had_quorum:
                self._was_confirmed = True
                self._is_prompt |= self._is_within_transit_time()
                self._context.request_poll()

    def _receive_probe(self, origin: int, probe: RelayProbe) -> None:
        if not probe.is_recipient or self._pool.get_diff(probe.diff_hash) is not None:
            self._context.network.send_to_neighbors([origin], RelayReceipt(probe.diff_hash))

    def _receive_relay_receipt(self, origin: int, receipt: RelayReceipt) -> None:
        if receipt.diff_hash == self._diff_hash:
            self._relayed_sites.update(self._sites_by_relay.pop(origin, ()))
            if self._may_append_in_transit():
                self._context.request_poll()
