"""Choosing the version that answers a reader, so that no reader ever goes backwards."""

from collections.abc import Callable
from dataclasses import dataclass

from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import ReadIndexReply, ReadIndexRequest
from parallax_walk.engine.versions.publisher import Publisher
from parallax_walk.errors import ReadRefusedError
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.read_index import is_published_step_confirmed
from parallax_walk.protocol.records import Version, Voter

READ_TIMEOUT_S = 6.0
# Reads that arrive within this interval share one round trip.
MIN_ROUND_INTERVAL_S = 0.01
RETRY_INTERVAL_S = 0.25

ReadCallback = Callable[[Version | ReadRefusedError], None]


@dataclass(slots=True)
class Read:
    """Only replies to rounds after `arrival_id` count for this read."""

    min_step: int | None
    arrival_id: int
    deadline: float
    callback: ReadCallback


class Reads:
    def __init__(self, context: Context, replica: Replica, publisher: Publisher) -> None:
        self._context = context
        self._replica = replica
        self._publisher = publisher
        self._reads: list[Read] = []
        self._replies: dict[Voter, tuple[int, Chain]] = {}
        self._round_id = context.create_id()
        self._round_started_at = float("-inf")
        self._round_committee: object = None
        self._is_round_scheduled = False
        context.network.subscribe(ReadIndexReply, self._receive_reply)

    @property
    def is_busy(self) -> bool:
        return bool(self._reads)

    def resolve_version(self, min_step: int | None, callback: ReadCallback) -> None:
        """Find a version at or after `min_step`, or after the current published step if None."""
        deadline = self._context.get_time() + READ_TIMEOUT_S
        self._reads.append(Read(min_step, self._context.create_id(), deadline, callback))
        self._context.request_poll()

    def poll(self) -> None:
        if not self._reads:
            return
        reads, self._reads = self._reads, []
        versions, now = self._publisher.list_published(), self._context.get_time()
        for read in reads:
            if read.min_step is None and self._is_confirmed(read):
                read.min_step = self._replica.anchor.published.step
            if self._context.manifest_conflict is not None:
                read.callback(ReadRefusedError(self._context.manifest_conflict))
            elif (
                self._replica.is_caught_up
                and read.min_step is not None
                and versions
                and versions[-1].step >= read.min_step
            ):
                read.callback(versions[-1])
            elif now >= read.deadline:
                read.callback(ReadRefusedError(self._explain_refusal(read, versions)))
            else:
                self._reads.append(read)
        unconfirmed = [read for read in self._reads if read.min_step is None]
        if unconfirmed:
            self._start_round_if_due(unconfirmed[-1].arrival_id)
        else:
            self._replies.clear()

    def _is_confirmed(self, read: Read) -> bool:
        replies = {
            voter: chain
            for voter, (round_id, chain) in self._replies.items()
            if round_id > read.arrival_id
        }
        return self._replica.is_active and is_published_step_confirmed(
            self._replica.committed, replies
        )

    def _start_round_if_due(self, newest_arrival_id: int) -> None:
        context, committee = self._context, self._replica.anchor.child_acceptors
        is_new = newest_arrival_id > self._round_id or committee != self._round_committee
        interval_s = MIN_ROUND_INTERVAL_S if is_new else RETRY_INTERVAL_S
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
        voter = Voter(origin, reply.store_id)
        known_round_id = self._replies[voter][0] if voter in self._replies else 0
        is_needed = bool(self._reads) and known_round_id < reply.round_id <= self._round_id
        if is_needed and self._replica.learn(reply.accepted):
            self._replies[voter] = (reply.round_id, reply.accepted)
            self._context.request_poll()

    def _explain_refusal(self, read: Read, versions: list[Version]) -> str:
        if not self._replica.is_caught_up:
            return "this site has restarted and has not caught up with the network yet"
        if read.min_step is None:
            return (
                "a quorum of acceptors did not confirm the published step; "
                "send min_step to read from this site's own versions"
            )
        newest = f"step {versions[-1].step}" if versions else "no version"
        return f"the read needs step {read.min_step} or later, and this site has {newest}"
