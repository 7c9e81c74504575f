"""Asking every site for weights that an election needs and its usual sources lack.

If no site has them, they are rebuilt from the diffs that the sites report.
"""

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.notices import Notices
from parallax_walk.engine.consensus.rebuilder import Rebuilder
from parallax_walk.engine.consensus.surveys import Survey, Surveys
from parallax_walk.engine.context import Context
from parallax_walk.protocol.reports import SiteReport
from parallax_walk.status import PauseCause


class WeightSearch:
    """The survey is repeated, because a site lists a damaged file until it has read it."""

    def __init__(
        self, context: Context, surveys: Surveys, notices: Notices, rebuilder: Rebuilder
    ) -> None:
        self._context = context
        self._surveys = surveys
        self._notices = notices
        self._rebuilder = rebuilder
        self._survey: Survey | None = None
        self._started_at = self._opened_at = 0.0
        # The reports of the newest survey that is complete.
        self._reports: dict[int, SiteReport] | None = None
        # The weights without which no election can succeed.
        self.required_hash: bytes | None = None

    def start_search(self) -> None:
        if self._survey is None:
            self._survey = self._surveys.open_survey()
            self._started_at = self._opened_at = self._context.get_time()

    def stop_search(self) -> None:
        if self._survey is not None:
            self._surveys.close_survey(self._survey)
        self._survey = self._reports = self.required_hash = None

    def list_sources(self, weights_hash: bytes) -> list[int]:
        reports = self._reports or {}
        return [site for site, report in reports.items() if weights_hash in report.weights_hashes]

    def is_missing(self, weights_hash: bytes) -> bool:
        return self._reports is not None and not self.list_sources(weights_hash)

    def poll(self) -> None:
        if self._survey is None:
            return
        reports, now = self._surveys.get_reports(self._survey), self._context.get_time()
        has_all_reports = self._context.topology.get_view().reachable <= reports.keys()
        if has_all_reports or now - self._opened_at > timeouts.SURVEY_TIMEOUT_S:
            self._reports = reports
            lifetime_s = max((now - self._started_at) / 4, timeouts.MIN_REPORT_LIFETIME_S)
            if now - self._opened_at > min(lifetime_s, timeouts.MAX_REPORT_LIFETIME_S):
                self._surveys.close_survey(self._survey)
                self._survey, self._opened_at = self._surveys.open_survey(), now
        required_hash = self.required_hash
        if required_hash is None or not self.is_missing(required_hash):
            return
        is_started = self._rebuilder.start_rebuild(required_hash, self._reports or {})
        if not is_started or self._rebuilder.is_base_overdue:
            self._notices.announce(PauseCause.NO_WEIGHTS)
