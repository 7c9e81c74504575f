"""Which upcoming sites have finished their early visit. A lost notice costs only time."""

from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import VisitReady
from parallax_walk.walk.state import WalkState

# A site reports to the holder from this many sites away, not counting late ones.
MAX_NOTICE_DISTANCE = 6
# The sites that hear from a late site. The token passes some of them while the notice travels.
LATE_NOTICE_SITE_COUNT = 4


class ReadySites:
    def __init__(self, context: Context) -> None:
        self._context = context
        # By site, the newest round for which it has reported a result.
        self._rounds: dict[int, int] = {}
        self._notified_round = 0
        self._notified_sites: set[int] = set()
        context.network.subscribe(VisitReady, self._receive_notice)

    def list_ready(self, walk: WalkState) -> set[int]:
        """Return the sites after the holder that are ready for the current round."""
        return {site for site in walk.route if self._rounds.get(site) == walk.round}

    def announce_result(self, walk: WalkState) -> None:
        """Tell the sites that may pass the token to this one. Callers repeat the call."""
        site = self._context.site
        if site not in walk.route[1:] or walk.route_rounds[walk.route.index(site)] != walk.round:
            return
        late = {item.site for item in walk.late_sites}
        on_time = [item for item in walk.route if item not in late]
        if site in late:
            recipients = {walk.route[0], *on_time[:LATE_NOTICE_SITE_COUNT]}
        elif site in on_time[: MAX_NOTICE_DISTANCE + 1]:
            recipients = set(on_time[: on_time.index(site)])
        else:
            return
        if self._notified_round != walk.round:
            self._notified_round, self._notified_sites = walk.round, {site}
        if recipients := recipients - self._notified_sites:
            self._notified_sites |= recipients
            self._context.network.multicast(recipients, VisitReady(walk.round))

    def _receive_notice(self, origin: int, notice: VisitReady) -> None:
        self._rounds[origin] = notice.round
        self._context.request_poll()
