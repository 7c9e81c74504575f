"""Telling every site why the walk is paused, where only a candidate can know it."""

from collections.abc import Iterable

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import PauseNotice
from parallax_walk.status import PauseCause


class Notices:
    def __init__(self, context: Context, replica: Replica) -> None:
        self._context = context
        self._replica = replica
        self._sent_at = self._received_at = float("-inf")
        self._received: PauseNotice | None = None
        context.network.subscribe(PauseNotice, self._receive_notice)

    def announce(self, cause: PauseCause, restored_sites: Iterable[int] = ()) -> None:
        """Send the notice to all sites. The caller repeats this for as long as it holds."""
        context, now = self._context, self._context.get_time()
        if now - self._sent_at >= timeouts.NOTICE_INTERVAL_S:
            self._sent_at = now
            notice = PauseNotice(self._replica.anchor.rank, cause, sorted(restored_sites))
            context.network.multicast(context.topology.get_view().reachable, notice)

    def get_notice(self) -> PauseNotice | None:
        notice, age_s = self._received, self._context.get_time() - self._received_at
        is_current = notice is not None and notice.rank >= self._replica.anchor.rank
        return notice if is_current and age_s < timeouts.NOTICE_LIFETIME_S else None

    def _receive_notice(self, origin: int, notice: PauseNotice) -> None:
        site_count = len(self._context.manifest.sites)
        if all(0 <= site < site_count for site in notice.restored_sites):
            self._received, self._received_at = notice, self._context.get_time()
