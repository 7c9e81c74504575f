"""Telling a process of an update that named it as the receiver, after an election took its token.

The process may never have got that record, and only it can acknowledge the update as saved.
"""

from dataclasses import dataclass

from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.forks import is_on_line
from parallax_walk.protocol.messages import MissedToken
from parallax_walk.protocol.records import Holder, Kind
from parallax_walk.protocol.saves import MAX_PENDING_SLOT_COUNT


@dataclass(slots=True)
class _Notice:
    # Its tail is the update.
    chain: Chain
    receiver: Holder
    # Whether it was sent since the receiver last became reachable.
    is_sent: bool = False


class MissedTokens:
    """Every acceptor sends the notice. A record lists few elections, which bounds their number."""

    def __init__(self, context: Context, replica: Replica) -> None:
        self._context = context
        self._replica = replica
        self._chain = replica.latest.chain
        self._notices: list[_Notice] = []

    def poll(self) -> None:
        old, self._chain = self._chain, self._replica.latest.chain
        if (
            self._chain.tail.epoch > old.tail.epoch
            and old.tail.kind is Kind.UPDATE
            and old.tail.next_holder is not None
            and old.has_voter_site(self._context.site)
        ):
            self._notices.append(_Notice(old, old.tail.next_holder))
        if self._notices:
            self._notices = list(filter(self._is_needed, self._notices))
            for notice in self._notices:
                self._send_notice(notice)

    def _is_needed(self, notice: _Notice) -> bool:
        record, tail, topology = notice.chain.tail, self._chain.tail, self._context.topology
        return (
            is_on_line(record, tail)
            and tail.slot <= record.slot + MAX_PENDING_SLOT_COUNT
            and notice.receiver.site in topology.advertisements
            and topology.get_holder(notice.receiver.site) == notice.receiver
        )

    def _send_notice(self, notice: _Notice) -> None:
        replica, record = self._replica, notice.chain.tail
        if not self._context.topology.is_running(notice.receiver):
            notice.is_sent = False
        elif not notice.is_sent and replica.anchor.epoch > record.epoch:
            notice.is_sent = True
            *earlier, entry = notice.chain.entries
            parent = earlier[-1].record if earlier else None
            message = MissedToken(replica.committed, entry, record.hash, parent)
            self._context.network.send(notice.receiver.site, message)
