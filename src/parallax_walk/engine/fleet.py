"""Asks every reachable member for its report. Nothing is sent or computed until someone asks."""

from collections.abc import Callable
from functools import partial

from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import FleetReply, FleetRequest
from parallax_walk.status import MemberReport

ATTEMPT_INTERVAL_S, ATTEMPT_COUNT = 2.0, 2
# Callers share one result for this long, so their rate does not reach the other sites.
RESULT_LIFETIME_S = 5.0

Reports = dict[int, MemberReport]
ReportCallback = Callable[[MemberReport], None]


class FleetSurvey:
    def __init__(self, context: Context) -> None:
        self._context = context
        # Set by the node, which knows the site's release and certificate.
        self.create_report: Callable[[ReportCallback], None] = lambda callback: None
        self._callbacks: list[Callable[[Reports], None]] = []
        self._reports: Reports = {}
        self._survey_id = 0
        self._expires_at = float("-inf")
        context.network.subscribe(FleetRequest, self._receive_request)
        context.network.subscribe(FleetReply, self._receive_reply)

    def collect_reports(self, callback: Callable[[Reports], None]) -> None:
        context = self._context
        if context.get_time() < self._expires_at:
            context.host.clock.call_later(0, partial(callback, self._reports))
            return
        self._callbacks.append(callback)
        if len(self._callbacks) == 1:
            self._survey_id, self._reports = context.create_id(), {}
            self._send_requests(self._survey_id, ATTEMPT_COUNT)

    def _send_requests(self, survey_id: int, attempt_count: int) -> None:
        context = self._context
        if survey_id != self._survey_id:
            return
        if not (attempt_count and (sites := self._list_awaited_sites())):
            return self._finish_survey()
        context.network.multicast(sites, FleetRequest(survey_id))
        repeat = partial(self._send_requests, survey_id, attempt_count - 1)
        context.host.clock.call_later(ATTEMPT_INTERVAL_S, repeat)

    def _list_awaited_sites(self) -> frozenset[int]:
        return self._context.topology.get_view().reachable.difference(self._reports)

    def _receive_request(self, origin: int, request: FleetRequest) -> None:
        send = self._context.network.send
        self.create_report(lambda report: send(origin, FleetReply(request.survey_id, report)))

    def _receive_reply(self, origin: int, reply: FleetReply) -> None:
        if reply.survey_id == self._survey_id:
            self._reports[origin] = reply.report
            if not self._list_awaited_sites():
                self._finish_survey()

    def _finish_survey(self) -> None:
        self._survey_id, self._expires_at = 0, self._context.get_time() + RESULT_LIFETIME_S
        callbacks, self._callbacks = self._callbacks, []
        for callback in callbacks:
            callback(self._reports)
