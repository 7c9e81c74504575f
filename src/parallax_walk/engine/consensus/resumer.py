"""Timing the survey for a resumption, when too few acceptors have kept their voter ids."""

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.notices import Notices
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.surveys import Survey, Surveys
from parallax_walk.engine.context import Context
from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.inputs import OpenResumption, OpenSurvey
from parallax_walk.protocol.outputs import ReportSurvey
from parallax_walk.status import PauseCause


class Resumer:
    """At most two acceptor sites survey at a time, because every site replies."""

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
        replica.subscribe(ReportSurvey, self._record_decision)

    def is_responsible(self, rank: int) -> bool:
        """Return whether the open term needs a resumption, and this site is first or has `rank`."""
        topology, anchor = self._context.topology, self._replica.anchor
        durable = topology.get_view().durable
        writable = [voter for voter in anchor.child_acceptors if voter.site in durable]
        if not writable or self._context.site not in (
            writable[0].site,
            writable[rank % len(writable)].site,
        ):
            return False
        continuous = [voter for voter in writable if topology.is_present(voter)]
        return len(continuous) < len(writable) and not has_quorum(anchor, continuous)

    def stop_survey(self) -> None:
        if self._survey is not None:
            self.surveys.close_survey(self._survey)
        self._survey = self._judged_inputs = self._pending_notice = None

    def open_resumption(self) -> bool:
        """Return True once the reports have opened a ballot. Until then, announce the cause."""
        replica, topology, now = self._replica, self._context.topology, self._context.get_time()
        if self._survey is None:
            self._survey = self.surveys.open_survey()
            self._opened_at, self._refresh_at = now, now + timeouts.MIN_REPORT_LIFETIME_S
        survey_id, old_ballot = self._survey.survey_id, replica.state.own_ballot
        if self._pending_notice and now >= self._refresh_at:
            # Reports go stale: a later vote, for one, would look like a forgotten vote.
            lifetime_s = max(now - self._opened_at, timeouts.MIN_REPORT_LIFETIME_S)
            self._refresh_at = now + min(lifetime_s, timeouts.MAX_REPORT_LIFETIME_S)
            replica.apply_input(OpenSurvey(survey_id, self._survey.min_generation))
        survey = replica.state.surveys[survey_id]
        inputs = (topology.digest, topology.get_view(), survey, replica.anchor)
        if inputs != self._judged_inputs:
            self._judged_inputs = inputs
            if replica.apply_input(OpenResumption(survey_id)).state.own_ballot != old_ballot:
                self.stop_survey()
                return True
        if self._pending_notice is not None:
            self._notices.announce(*self._pending_notice)
        return False

    def _record_decision(self, output: ReportSurvey) -> None:
        rule, missing_sites, restored_sites = output.decision
        self._pending_notice = None
        if rule is None:
            self._pending_notice = PauseCause.NEEDS_RECOVERY, frozenset(), restored_sites
        elif missing_sites:
            self._pending_notice = PauseCause.NO_EVIDENCE, missing_sites, restored_sites
