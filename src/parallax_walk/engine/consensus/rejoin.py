"""Confirming after a start that this site's certificate is current, before it votes.

A process cannot tell whether its disk was restored from a backup, and its neighbors may be as
stale as the backup. Only replies to requests of this process count: see journal/rejoin.md.
"""

from parallax_walk.engine import events
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.surveys import Survey, Surveys
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import ReadIndexReply, ReadIndexRequest
from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.read_index import is_published_step_confirmed
from parallax_walk.protocol.records import Voter

# Between quorum reads at an acceptor, and at any other site.
ACCEPTOR_RETRY_INTERVAL_S, IDLE_RETRY_INTERVAL_S = 0.25, 10.0


class Rejoin:
    """Sets `replica.has_rejoined`. Every site tries a quorum read, which costs seven replies.

    Only rejoined acceptors answer that, so an acceptor that gets no quorum surveys all sites.
    """

    def __init__(self, context: Context, replica: Replica, surveys: Surveys) -> None:
        self._context = context
        self._replica = replica
        self._surveys = surveys
        self._round_id = context.create_id()
        self._requested_at = float("-inf")
        self._has_requested_as_acceptor = False
        self._replies: dict[Voter, Chain] = {}
        self._survey: Survey | None = None
        context.network.subscribe(ReadIndexReply, self._receive_reply)

    def poll(self) -> None:
        replica = self._replica
        if replica.has_rejoined or not replica.is_caught_up:
            return
        if is_published_step_confirmed(replica.committed, self._replies):
            self._finish_rejoin("quorum")
        elif self._survey is not None and self._is_complete(self._survey):
            self._finish_rejoin("majority")
        elif replica.is_active:
            self._send_requests_if_due()

    def _send_requests_if_due(self) -> None:
        context, anchor, now = self._context, self._replica.anchor, self._context.get_time()
        is_acceptor = context.voter in anchor.child_acceptors
        interval_s = ACCEPTOR_RETRY_INTERVAL_S if is_acceptor else IDLE_RETRY_INTERVAL_S
        voters = list(filter(context.topology.is_present, anchor.child_acceptors))
        if now - self._requested_at < interval_s or not has_quorum(anchor, voters):
            return
        if is_acceptor and self._has_requested_as_acceptor and self._survey is None:
            self._survey = self._surveys.open_survey()
        self._requested_at, self._has_requested_as_acceptor = now, is_acceptor
        sites = [voter.site for voter in voters]
        context.network.multicast(sites, ReadIndexRequest(self._round_id))

    def _is_complete(self, survey: Survey) -> bool:
        """Return whether a majority has replied, with all sites likely to know the most."""
        view = self._context.topology.get_view()
        if len(view.members.intersection(survey.replies)) < view.majority_size:
            return False
        acceptors = {voter.site for voter in self._replica.anchor.child_acceptors}
        return (acceptors | survey.newer_sites) & view.durable <= survey.replies.keys()

    def _finish_rejoin(self, source: str) -> None:
        if self._survey is not None:
            self._surveys.close_survey(self._survey)
        self._survey, self._replies = None, {}
        self._replica.has_rejoined = True
        self._context.log_event(events.Rejoined(slot=self._replica.anchor.slot, source=source))
        self._context.request_poll()

    def _receive_reply(self, origin: int, reply: ReadIndexReply) -> None:
        is_needed = reply.round_id == self._round_id and not self._replica.has_rejoined
        if is_needed and self._replica.learn(reply.accepted):
            self._replies[Voter(origin, reply.store_id)] = reply.accepted
            self._context.request_poll()
