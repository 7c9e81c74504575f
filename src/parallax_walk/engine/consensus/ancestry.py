"""Comparing a starting site's newest record with the ledgers of neighbors that are ahead.

A certificate cannot show its ancestry beyond its newest election. A site that adopted one from
another history would lose its own, before the copying of the ledger revealed the fork.
"""

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import LedgerRequest, LedgerRows
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.protocol.forks import is_conflict
from parallax_walk.protocol.records import LedgerRow


class AncestryCheck:
    """If no neighbor has the rows, as after their retention, the site catches up regardless."""

    def __init__(self, context: Context, replica: Replica, neighbors: Neighbors) -> None:
        self._context = context
        self._replica = replica
        self._neighbors = neighbors
        self._deadline: float | None = None
        self._sent_at = float("-inf")
        context.network.subscribe(LedgerRows, self._receive_rows)

    def poll(self) -> None:
        if self._replica.is_caught_up or not (neighbors := self._list_neighbors_ahead()):
            return
        now, slot = self._context.get_time(), self._replica.anchor.slot
        if self._deadline is None:
            self._deadline = now + timeouts.ANCESTRY_TIMEOUT_S
        if now >= self._deadline:
            self._replica.finish_ancestry_check()
        elif now - self._sent_at >= timeouts.SURVEY_RESEND_INTERVAL_S:
            self._sent_at = now
            self._context.network.send_to_neighbors(neighbors, LedgerRequest([(slot, slot + 2)]))

    def _list_neighbors_ahead(self) -> list[int]:
        return [
            site
            for site, status in self._neighbors.list_statuses()
            if self._replica.awaits_ancestry_check(status.committed.anchor)
        ]

    def _receive_rows(self, origin: int, message: LedgerRows) -> None:
        replica, anchor = self._replica, self._replica.anchor
        if replica.is_caught_up or origin not in self._list_neighbors_ahead():
            return
        for row in message.rows:
            if anchor.hash in (row.record.hash, row.record.parent_hash):
                replica.finish_ancestry_check()
            elif row.certificate is not None and is_conflict(anchor, row.record):
                self._context.verify_certificate(row.record, row.certificate)
                replica.report_fork(LedgerRow(anchor, replica.committed.certificate), row)
