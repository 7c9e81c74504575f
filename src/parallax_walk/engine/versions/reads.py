"""Choosing the version that answers a reader, so that no reader ever goes backwards."""

from collections.abc import Callable
from dataclasses import dataclass

from parallax_walk.engine import timeouts
from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import QuorumRead, QuorumReader, ReplicaView
from parallax_walk.engine.versions.explanations import explain_withdrawal
from parallax_walk.engine.versions.publisher import Publisher
from parallax_walk.errors import ReadRefusedError
from parallax_walk.protocol.versions import Version

ReadCallback = Callable[[Version | ReadRefusedError], None]
# A download of step 0 that ends within this time makes its derivation unnecessary.
DERIVATION_DELAY_S = 1.0


@dataclass(slots=True)
class Read:
    """`bound` is the reader's `min_step`, or the quorum read that supplies one."""

    bound: int | QuorumRead
    deadline: float
    callback: ReadCallback

    @property
    def min_step(self) -> int | None:
        return self.bound.confirmed_step if isinstance(self.bound, QuorumRead) else self.bound


class Reads:
    def __init__(
        self,
        context: Context,
        replica: ReplicaView,
        publisher: Publisher,
        quorum_reads: QuorumReader,
    ) -> None:
        self._context = context
        self._replica = replica
        self._publisher = publisher
        self._quorum_reads = quorum_reads
        self._reads: list[Read] = []

    @property
    def is_busy(self) -> bool:
        return bool(self._reads)

    def resolve_version(self, min_step: int | None, callback: ReadCallback) -> None:
        """Find a version at or after `min_step`, or after the current published step if None."""
        deadline = self._context.get_time() + timeouts.READ_TIMEOUT_S
        bound: int | QuorumRead | None = min_step
        if bound is None:
            bound = self._quorum_reads.open_read(timeouts.READ_RETRY_INTERVAL_S)
        self._reads.append(Read(bound, deadline, callback))
        self._context.request_poll()

    def poll(self) -> None:
        if not self._reads:
            return
        reads, self._reads = self._reads, []
        versions, now = self._publisher.list_published(), self._context.get_time()
        alarm = self._replica.alarm
        # A site that is left behind never catches up.
        is_caught_up = self._replica.is_caught_up or self._context.upgrades.is_outdated
        is_current = is_caught_up and not self._publisher.may_lack_withdrawals()
        can_serve = is_current and alarm is None and bool(versions)
        waited_s = now - reads[0].deadline + timeouts.READ_TIMEOUT_S
        if is_current and not versions and waited_s >= DERIVATION_DELAY_S:
            self._publisher.archive.require_base_version()
        for read in reads:
            if can_serve and read.min_step is not None and versions[-1].step >= read.min_step:
                read.callback(versions[-1])
            elif alarm is not None or now >= read.deadline:
                if isinstance(read.bound, QuorumRead):
                    self._quorum_reads.cancel_read(read.bound)
                read.callback(ReadRefusedError(alarm or self._explain_refusal(read, versions)))
            else:
                self._reads.append(read)

    def _explain_refusal(self, read: Read, versions: list[Version]) -> str:
        manifest = self._publisher.archive.get_manifest()
        if notice := self._context.upgrades.describe_outdated_release():
            return notice
        if not self._replica.is_caught_up:
            return "this site has restarted and has not caught up with the network yet"
        if self._publisher.may_lack_withdrawals():
            return f"this site has not received the successor of manifest {manifest.serial} yet"
        if read.min_step is None:
            return (
                "a quorum of acceptors did not confirm the published step; "
                "send min_step to read from this site's own versions"
            )
        if notice := explain_withdrawal(manifest, self._replica.anchor.published):
            return notice
        newest = f"step {versions[-1].step}" if versions else "no version"
        return f"the read needs step {read.min_step} or later, and this site has {newest}"
