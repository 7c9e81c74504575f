"""Timing the rounds in which the acceptors confirm this site's certificate."""

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.coordinator import get_round_interval_s
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import QuorumRead
from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.inputs import FinishReads, FinishRejoin, StartReadRound
from parallax_walk.protocol.reads import is_read_confirmed
from parallax_walk.protocol.startup import was_newest

# While no quorum replies and no link changes, the interval between rounds grows by this factor, up
# to the limit. Late replies still count, and further requests would only queue at the acceptors.
BACKOFF_FACTOR, MAX_BACKOFF_S = 3, 2.25


class QuorumReads:
    """Open reads share rounds. A read is closed when it is confirmed, or by `cancel_read`."""

    def __init__(self, context: Context, replica: Replica) -> None:
        self._context = context
        self._replica = replica
        self._reads: list[QuorumRead] = []
        self._round_started_at = float("-inf")
        self._progress_at = context.get_time()
        self._round_committee: object = None
        # The least interval before the next round while the last has no quorum, and the number of
        # links that were up at its start.
        self._backoff_s, self._link_count = 0.0, 0
        self._is_round_scheduled = False
        self._checked_state: object = None

    @property
    def is_read_overdue(self) -> bool:
        """Whether reads are open and none is confirmed, as when no acceptor has a lease."""
        waited_s = self._context.get_time() - self._progress_at
        return bool(self._reads) and waited_s > 2 * timeouts.READ_RETRY_INTERVAL_S

    def open_read(self, retry_interval_s: float) -> QuorumRead:
        if not self._reads:
            self._progress_at = self._context.get_time()
        self._reads.append(read := QuorumRead(self._context.create_id(), retry_interval_s))
        self._context.request_poll()
        return read

    def cancel_read(self, read: QuorumRead) -> None:
        if read.confirmed_step is None:
            self._reads.remove(read)

    def poll(self) -> None:
        replica = self._replica
        if not (self._reads or replica.state.needs_rejoin) or not replica.is_active:
            return
        # Only a new state can confirm a read, and a reply that counts for one counts for all
        # earlier ones.
        is_new, self._checked_state = replica.state is not self._checked_state, replica.state
        while (
            is_new
            and self._reads
            and is_read_confirmed(replica.state, replica.environment, self._reads[0].arrival_id)
        ):
            self._reads.pop(0).confirmed_step = replica.anchor.published.step
            self._progress_at = self._context.get_time()
        if is_new and replica.state.needs_rejoin:
            replica.apply_input(FinishRejoin())
        if self._reads or self._lacks_rejoin_replies():
            self._start_round_if_due()
        elif not replica.state.needs_rejoin:
            replica.apply_input(FinishReads())

    def _lacks_rejoin_replies(self) -> bool:
        """When a whole network starts, a needless round costs a message from every site."""
        state = self._replica.state
        return (
            state.needs_rejoin
            and self._replica.get_committee_status().has_running_quorum
            and not was_newest(state, state.anchor)
        )

    def _start_round_if_due(self) -> None:
        context, committee = self._context, self._replica.anchor.child_acceptors
        round_id = self._replica.state.read_round_id
        arrival_id = self._reads[-1].arrival_id if self._reads else 0
        is_new = arrival_id >= round_id or committee != self._round_committee
        interval_s = timeouts.MIN_READ_ROUND_INTERVAL_S
        if not is_new:
            rejoin_interval_s = max(
                2 * get_round_interval_s(context), timeouts.READ_RETRY_INTERVAL_S
            )
            interval_s = min(
                (read.retry_interval_s for read in self._reads), default=rejoin_interval_s
            )
        elapsed_s = context.get_time() - self._round_started_at
        if elapsed_s >= interval_s:
            if not self._update_backoff(elapsed_s):
                return
            self._round_started_at, self._round_committee = context.get_time(), committee
            self._replica.apply_input(StartReadRound(context.create_id()))
        elif is_new and not self._is_round_scheduled:
            self._is_round_scheduled = True
            context.host.clock.call_later(interval_s, self._finish_round_delay)

    def _update_backoff(self, elapsed_s: float) -> bool:
        """Return whether a round may start `elapsed_s` after the last, and set the next backoff."""
        state = self._replica.state
        voters = (key for key, x in state.read_replies.items() if x.round_id == state.read_round_id)
        is_same_committee = state.anchor.child_acceptors == self._round_committee
        if not (state.read_round_id and is_same_committee) or has_quorum(state.anchor, voters):
            self._backoff_s = 0.0
        elif self._backoff_s or elapsed_s >= timeouts.READ_RETRY_INTERVAL_S:
            link_count = self._context.network.count_links()
            backoff_s = self._backoff_s if link_count == self._link_count else 0.0
            if elapsed_s < backoff_s:
                return False
            backoff_s = BACKOFF_FACTOR * max(backoff_s, timeouts.READ_RETRY_INTERVAL_S)
            self._backoff_s, self._link_count = min(backoff_s, MAX_BACKOFF_S), link_count
        return True

    def _finish_round_delay(self) -> None:
        self._is_round_scheduled = False
        self._context.request_poll()
