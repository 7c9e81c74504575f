"""Telling a returning neighbor which ledger rows its disk had, so that it notices a disk image."""

from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import NeighborStatus
from parallax_walk.protocol.leases import RECOVERY_DELAY_S
from parallax_walk.protocol.messages import RowsSeen
from parallax_walk.protocol.quorums import can_committee_admit, list_memberships
from parallax_walk.protocol.records import Record

# A recovery that misses a quorum of acceptors leaves them without a witness for far longer.
MIN_STALL_S = RECOVERY_DELAY_S / 4


class RollbackEvidence:
    """A disk image may have forgotten a recovery, and so revive the generation before it.

    Where no recovery can have passed this site by, an image is tolerated, and counting it as a
    restore would only cost availability. See journal/ended-generations.md.
    """

    def __init__(self, context: Context, replica: Replica) -> None:
        self._context = context
        self._witnessed_at = context.get_time()
        # By neighbor, the first report of the newest witnessed position that it has stored.
        self._reports: dict[int, RowsSeen] = {}
        context.network.subscribe(NeighborStatus, self._receive_status)
        replica.add_witness_listener(self._record_progress)

    def send_to_neighbor(self, neighbor: int) -> None:
        """Call this first on a new link, so that no witness round precedes the message."""
        context, report = self._context, self._reports.get(neighbor)
        if report is None or context.get_time() - self._witnessed_at < MIN_STALL_S:
            return
        memberships = list_memberships(context.witnessed, context.member_list)
        if not can_committee_admit(memberships, is_restored=True):
            context.network.send_to_neighbors([neighbor], report)

    def _record_progress(self, records: list[Record]) -> None:
        self._witnessed_at = self._context.get_time()

    def _receive_status(self, origin: int, status: NeighborStatus) -> None:
        if entries := (status.witnessed or status.committed).entries:
            record = entries[0].record
            position = record.generation, min(record.slot, status.ledger_end)
            report = self._reports.get(origin)
            if report is None or (report.generation, report.slot) < position:
                self._reports[origin] = RowsSeen(*position, status.boot_id)
