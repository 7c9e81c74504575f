"""Timing the rounds in which the acceptors confirm this site's certificate."""

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import QuorumRead
from parallax_walk.protocol.inputs import FinishReads, FinishRejoin, StartReadRound
from parallax_walk.protocol.reads import is_read_confirmed


class QuorumReads:
    """Open reads share rounds. A read is closed when it is confirmed, or by `cancel_read`."""

    def __init__(self, context: Context, replica: Replica) -> None:
        self._context = context
        self._replica = replica
        self._reads: list[QuorumRead] = []
        self._round_started_at = float("-inf")
        self._round_committee: object = None
        self._is_round_scheduled = False
        self._checked_state: object = None
        self._rejoin_read = self.open_read(timeouts.REJOIN_RETRY_INTERVAL_S)

    def open_read(self, retry_interval_s: float) -> QuorumRead:
        self._reads.append(read := QuorumRead(self._context.create_id(), retry_interval_s))
        self._context.request_poll()
        return read

    def cancel_read(self, read: QuorumRead) -> None:
        if read.confirmed_step is None:
            self._reads.remove(read)

    def poll(self) -> None:
        replica = self._replica
        if not self._reads or not replica.is_active:
            return
        # Only a new state can confirm a read, and a reply that counts for one counts for all
        # earlier ones.
        is_new, self._checked_state = replica.state is not self._checked_state, replica.state
        while (
            is_new and self._reads and is_read_confirmed(replica.state, self._reads[0].arrival_id)
        ):
            read = self._reads.pop(0)
            read.confirmed_step = replica.anchor.published.step
            if read is self._rejoin_read:
                replica.apply_input(FinishRejoin(read.arrival_id))
        if self._reads:
            self._start_round_if_due()
        else:
            replica.apply_input(FinishReads())

    def _start_round_if_due(self) -> None:
        context, committee = self._context, self._replica.anchor.child_acceptors
        round_id = self._replica.state.read_round_id
        is_new = self._reads[-1].arrival_id > round_id or committee != self._round_committee
        interval_s = timeouts.MIN_READ_ROUND_INTERVAL_S
        if not is_new:
            interval_s = min(read.retry_interval_s for read in self._reads)
        if context.get_time() - self._round_started_at >= interval_s:
            self._round_started_at, self._round_committee = context.get_time(), committee
            self._replica.apply_input(StartReadRound(context.create_id()))
        elif is_new and not self._is_round_scheduled:
            self._is_round_scheduled = True
            context.host.clock.call_later(interval_s, self._finish_round_delay)

    def _finish_round_delay(self) -> None:
        self._is_round_scheduled = False
        self._context.request_poll()
