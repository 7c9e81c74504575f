"""Bringing the news of a finished visit to the token, through an acceptor that knows where it is.

Nothing here can affect safety. See journal/ready-sites-first.md.
"""

import math
from dataclasses import replace

from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.visits.messages import ReadyNotice, ReadySites
from parallax_walk.engine.visits.schedule import Schedule
from parallax_walk.walk.ready_sites import get_next_round
from parallax_walk.walk.state import WalkState

# A site repeats its notice, to the next acceptor, until a record shows it. The interval doubles.
MIN_REPEAT_INTERVAL_S, MAX_REPEAT_INTERVAL_S = 2.0, 16.0
# An acceptor writes to the holder that is this many turns ahead, which the token reaches later.
LEAD_TURN_COUNT = 6
# A site also writes to this many sites before it on the tour. They are few links away, so that a
# fast token does not leave the tour for want of a notice.
PREDECESSOR_COUNT = 2
# While the turns keep the tour's order, only the next holder writes, and only to a holder that has
# kept the token for this share of a turnaround.
ORDERED_DELAY_SHARE = 0.1
# An acceptor sends the same notices to the same site again after this time.
RESEND_INTERVAL_S = 1.0


class ReadyNotices:
    """Has the three roles: the site with a result, the acceptor, and the holder."""

    def __init__(self, context: Context, replica: ReplicaView) -> None:
        self._context = context
        self._replica = replica
        # The round of this site's last notice, and when it is repeated.
        self._own_round: int | None = None
        self._repeat_at, self._repeat_count = -math.inf, 0
        # As an acceptor: the rounds by site that no record shows yet, and where they were sent.
        self._undelivered: dict[int, int] = {}
        self._recipients: list[int] = []
        self._resend_at = -math.inf
        self._examined: Schedule | None = None
        # As an upcoming holder: the rounds by site.
        self._received: dict[int, int] = {}
        context.network.subscribe(ReadyNotice, self._receive_notice)
        context.network.subscribe(ReadySites, self._receive_sites)

    @property
    def has_undelivered(self) -> bool:
        return bool(self._undelivered)

    def announce_result(self, schedule: Schedule) -> None:
        """Call this in each poll while this site has a result, and does not hold the token."""
        context, now = self._context, self._context.get_time()
        if not schedule.has_ready_notices:
            return
        is_ordered = not schedule.prefers_ready_sites
        if is_ordered and schedule.get_distance(context.site) != 1:
            return
        if (walk_round := get_next_round(schedule.walk, context.site)) != self._own_round:
            self._own_round, self._repeat_count = walk_round, 0
            self._repeat_at = now + is_ordered * ORDERED_DELAY_SHARE * schedule.turnaround_s
        if now < self._repeat_at or schedule.walk.ready_sites >> context.site & 1:
            return
        message = ReadySites({context.site: walk_round})
        if is_ordered:
            context.network.send(schedule.walk.route[0], message)
            self._repeat_at = math.inf
            return
        if not self._repeat_count:
            for site in schedule.list_predecessors(context.site, PREDECESSOR_COUNT):
                context.network.send(site, message)
        if acceptors := self._rank_acceptors(schedule):
            acceptor = acceptors[self._repeat_count % len(acceptors)]
            context.network.send(acceptor, ReadyNotice(walk_round))
            interval_s = MIN_REPEAT_INTERVAL_S * 2 ** min(self._repeat_count, 8)
            self._repeat_at = now + min(interval_s, MAX_REPEAT_INTERVAL_S)
            self._repeat_count += 1

    def forward_notices(self, schedule: Schedule) -> None:
        """Send the notices to a site that the token will reach, until a record shows them."""
        context, walk, now = self._context, schedule.walk, self._context.get_time()
        if schedule is self._examined and now < self._resend_at:
            return
        self._examined = schedule
        is_acceptor = context.site in dict(schedule.record.child_acceptors)
        self._undelivered = {
            site: walk_round
            for site, walk_round in self._undelivered.items()
            if walk_round >= get_next_round(walk, site)
            and not (walk.ready_sites >> site & 1 and walk_round == get_next_round(walk, site))
            and site in schedule.view.trainable
            and schedule.has_ready_notices
        }
        if not self._undelivered or not walk.route:
            return
        holder, upcoming = walk.route[0], schedule.list_ready_successors(LEAD_TURN_COUNT)
        # The token stays at a holder that has no result, or no successor with one.
        recipients = [holder] if not (upcoming and walk.ready_sites >> holder & 1) else []
        if now >= self._resend_at:
            self._recipients, self._resend_at = [], now + RESEND_INTERVAL_S
        self._recipients = [site for site in self._recipients if site in (holder, *upcoming)]
        if not self._recipients:
            recipients += upcoming[-1:]
        for site in recipients:
            if site not in self._recipients:
                self._recipients.append(site)
                context.network.send(site, ReadySites(self._undelivered))
        if not is_acceptor:
            # This site gets no more records. The senders repeat their notices.
            self._undelivered = {}

    def add_ready_sites(self, walk: WalkState) -> WalkState:
        """Return the holder's `walk` with the notices that have reached this site."""
        received, self._received = self._received, {}
        mask = sum(
            1 << site for site, item in received.items() if item == get_next_round(walk, site)
        )
        return replace(walk, ready_sites=walk.ready_sites | mask) if mask else walk

    def _rank_acceptors(self, schedule: Schedule) -> list[int]:
        context, topology = self._context, self._context.topology
        sites = schedule.view.reachable.intersection(dict(schedule.record.child_acceptors))
        return sorted(
            sites,
            key=lambda site: (
                topology.is_impaired(site),
                context.network.get_cost_s(site, 0),
                site,
            ),
        )

    def _receive_notice(self, origin: int, notice: ReadyNotice) -> None:
        self._undelivered = self._undelivered | {origin: notice.walk_round}
        self._resend_at = -math.inf
        self._context.request_poll()

    def _receive_sites(self, origin: int, message: ReadySites) -> None:
        site_count = len(self._context.manifest.sites)
        for site, walk_round in message.walk_rounds.items():
            if 0 <= site < site_count:
                self._received[site] = max(walk_round, self._received.get(site, 0))
        if self._replica.latest.chain.tail.next_holder == self._context.holder:
            self._context.request_poll()
