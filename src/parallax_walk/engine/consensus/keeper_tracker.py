"""The newest weights that each site has reported on its disk, however late the report was.

Weights contain all earlier updates, so the fifth newest report protects every save up to its step.
See journal/late-keepers.md.
"""

from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.messages import BackupStored
from parallax_walk.engine.messages import WeightsKept
from parallax_walk.protocol.backups import MAX_STEP_COUNT, needs_backups
from parallax_walk.protocol.messages import BackupsRevoked
from parallax_walk.protocol.records import Holder, Record
from parallax_walk.protocol.saves import WEIGHT_COPY_COUNT


class KeeperTracker:
    """A report counts only while its process is a running member, like the receipt of a backup."""

    def __init__(self, context: Context, replica: Replica) -> None:
        self._context = context
        self._replica = replica
        self._configuration = replica.anchor.rank[:2]
        # The steps of the recent committed weights, oldest first.
        self._steps: dict[bytes, int] = {}
        # By site, the reporting process and the step of its newest weights.
        self._reports: dict[int, tuple[Holder, int]] = {}
        replica.add_commit_listener(self._record_commits)
        context.network.subscribe(WeightsKept, self._receive_keeper)
        context.network.subscribe(BackupStored, self._receive_receipt)
        context.network.subscribe(BackupsRevoked, self._receive_revocation)

    def find_kept_step(self, record: Record) -> int:
        """Return the last step up to `record` whose update enough disks have, or 0."""
        replica, topology = self._replica, self._context.topology
        if record.rank[:2] != self._configuration or not needs_backups(
            replica.state, replica.environment
        ):
            return 0
        steps = sorted(
            step
            for holder, step in self._reports.values()
            if step <= record.step
            and holder.site in topology.get_view().durable
            and topology.is_running(holder)
        )
        return steps[-WEIGHT_COPY_COUNT] if len(steps) >= WEIGHT_COPY_COUNT else 0

    def _record_commits(self, records: list[Record]) -> None:
        # A replacement or a recovery can abandon updates, and use their steps again.
        if records[-1].rank[:2] != self._configuration or not self._replica.is_acceptor_site:
            self._configuration, self._steps, self._reports = records[-1].rank[:2], {}, {}
        self._steps.update((record.weights_hash, record.step) for record in records)
        while len(self._steps) > MAX_STEP_COUNT:
            del self._steps[next(iter(self._steps))]

    def _receive_keeper(self, origin: int, message: WeightsKept) -> None:
        self._add_report(origin, None, message.weights_hash)

    def _receive_receipt(self, origin: int, receipt: BackupStored) -> None:
        """Complete weights outside the log count too, so one receiver's download serves all."""
        if receipt.base_hash is None:
            site = origin if receipt.site is None else receipt.site
            self._add_report(site, receipt.boot_id, receipt.weights_hash)

    def _receive_revocation(self, origin: int, message: BackupsRevoked) -> None:
        self._reports.pop(origin, None)

    def _add_report(self, site: int, boot_id: int | None, weights_hash: bytes) -> None:
        topology, step = self._context.topology, self._steps.get(weights_hash)
        if step is None or site not in topology.advertisements:
            return
        holder = topology.get_holder(site) if boot_id is None else Holder(site, boot_id)
        old_holder, old_step = self._reports.get(site, (None, 0))
        if holder != old_holder or step > old_step:
            self._reports[site] = holder, step
