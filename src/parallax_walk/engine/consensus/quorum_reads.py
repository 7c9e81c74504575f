"""Collecting the acceptors' replies that confirm this site's certificate."""

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import ReadIndexReply, ReadIndexRequest
from parallax_walk.engine.replica_view import QuorumRead
from parallax_walk.protocol.reads import Reply, is_read_confirmed
from parallax_walk.protocol.records import Voter


class QuorumReads:
    """Open reads share rounds. A read is closed when it is confirmed, or by `cancel_read`."""

    def __init__(self, context: Context, replica: Replica) -> None:
        self._context = context
        self._replica = replica
        self._reads: list[QuorumRead] = []
        self._replies: dict[Voter, Reply] = {}
        self._round_id = context.create_id()
        self._round_started_at = float("-inf")
        self._round_committee: object = None
        self._is_round_scheduled = False
        context.network.subscribe(ReadIndexReply, self._receive_reply)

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
        # A reply that counts for a read counts for all earlier ones.
        while self._reads and is_read_confirmed(
            replica.state, self._reads[0].arrival_id, self._replies
        ):
            self._reads.pop(0).confirmed_step = replica.anchor.published.step
        if self._reads:
            self._start_round_if_due()
        else:
            self._replies.clear()

    def _start_round_if_due(self) -> None:
        context, committee = self._context, self._replica.anchor.child_acceptors
        is_new = self._reads[-1].arrival_id > self._round_id or committee != self._round_committee
        interval_s = timeouts.MIN_READ_ROUND_INTERVAL_S
        if not is_new:
            interval_s = min(read.retry_interval_s for read in self._reads)
        if context.get_time() - self._round_started_at >= interval_s:
            self._round_id, self._round_started_at = context.create_id(), context.get_time()
            self._round_committee = committee
            sites = [voter.site for voter in committee]
            context.network.multicast(sites, ReadIndexRequest(self._round_id))
        elif is_new and not self._is_round_scheduled:
            self._is_round_scheduled = True
            context.host.clock.call_later(interval_s, self._finish_round_delay)

    def _finish_round_delay(self) -> None:
        self._is_round_scheduled = False
        self._context.request_poll()

    def _receive_reply(self, origin: int, reply: ReadIndexReply) -> None:
        voter = Voter(origin, reply.voter_id)
        known_round_id = self._replies[voter].round_id if voter in self._replies else 0
        is_needed = bool(self._reads) and known_round_id < reply.round_id <= self._round_id
        if is_needed and self._replica.learn_chain(reply.accepted):
            self._replies[voter] = Reply(reply.round_id, reply.accepted)
            self._context.request_poll()
