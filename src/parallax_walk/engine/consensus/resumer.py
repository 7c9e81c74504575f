"""Gathering the evidence for a resumption, when too few acceptors have kept their voter ids."""

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.notices import Notices
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.surveys import Survey, Surveys
from parallax_walk.engine.context import Context
from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.resumption import Mandate, create_mandate, judge_reports
from parallax_walk.status import PauseCause


class Resumer:
    """Only the first acceptor site that can write surveys, because every site replies."""

    def __init__(
        self, context: Context, replica: Replica, surveys: Surveys, notices: Notices
    ) -> None:
        self._context = context
        self._replica = replica
        self.surveys = surveys
        self._notices = notices
        self._survey: Survey | None = None
        self._opened_at = self._refresh_at = 0.0
        self._judged_inputs: object = None
        self._pending_notice: tuple[PauseCause, frozenset[int], frozenset[int]] | None = None

    def is_responsible(self) -> bool:
        """Return whether the open term needs a resumption, and this site must lead it."""
        topology, anchor = self._context.topology, self._replica.anchor
        durable = topology.get_view().durable
        writable = [voter for voter in anchor.child_acceptors if voter.site in durable]
        if not writable or writable[0].site != self._context.site:
            return False
        continuous = [voter for voter in writable if topology.is_present(voter)]
        return len(continuous) < len(writable) and not has_quorum(anchor, continuous)

    def stop_survey(self) -> None:
        if self._survey is not None:
            self.surveys.close_survey(self._survey)
        self._survey = self._judged_inputs = self._pending_notice = None

    def request_mandate(self) -> Mandate | None:
        """Return the mandate once the reports allow it. Until then, announce what is missing."""
        view, anchor = self._context.topology.get_view(), self._replica.anchor
        if self._survey is None:
            self._survey = self.surveys.open_survey()
            self._opened_at = self._context.get_time()
            self._refresh_at = self._opened_at + timeouts.MIN_REPORT_LIFETIME_S
        survey, now = self._survey, self._context.get_time()
        if self._pending_notice and now >= self._refresh_at:
            # Reports go stale: a later vote, for one, would look like a forgotten vote.
            lifetime_s = max(now - self._opened_at, timeouts.MIN_REPORT_LIFETIME_S)
            self._refresh_at = now + min(lifetime_s, timeouts.MAX_REPORT_LIFETIME_S)
            survey.reports.clear()
        inputs = (view, dict(survey.reports), anchor)
        if inputs != self._judged_inputs:
            self._judged_inputs = inputs
            if mandate := self._judge_survey(survey):
                self.stop_survey()
                return mandate
        if self._pending_notice is not None:
            self._notices.announce(*self._pending_notice)
        return None

    def _judge_survey(self, survey: Survey) -> Mandate | None:
        topology, committed = self._context.topology, self._replica.committed
        view = topology.get_view()
        # A report describes one process. A site that has left or rebooted is asked again.
        reports = survey.reports = {
            site: report
            for site, report in survey.reports.items()
            if site in view.reachable
            and topology.get_voter(site).voter_id == report.identity.voter_id
        }
        if view.reachable - reports.keys():
            return None
        verdict = judge_reports(committed, reports, view.members, view.durable)
        self._pending_notice = None
        if verdict.rule is None:
            self._pending_notice = PauseCause.NEEDS_RECOVERY, frozenset(), verdict.restored_sites
        elif verdict.missing_sites:
            self._pending_notice = PauseCause.NO_EVIDENCE, *verdict[1:]
        else:
            return create_mandate(committed, verdict.rule, reports, view.members, view.durable)
        return None
