"""Asking every site for weights that an election needs and its usual sources lack."""

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.notices import Notices
from parallax_walk.engine.consensus.surveys import Survey, Surveys
from parallax_walk.engine.context import Context
from parallax_walk.status import PauseCause


class WeightSearch:
    def __init__(self, context: Context, surveys: Surveys, notices: Notices) -> None:
        self._context = context
        self._surveys = surveys
        self._notices = notices
        self._weights_hash = b""
        self._survey: Survey | None = None
        self._started_at = 0.0
        self._is_missing = False

    def start_search(self, weights_hash: bytes) -> None:
        """Start again after each failed election, because a listed file may have been damaged."""
        is_missing = self._is_missing and weights_hash == self._weights_hash
        self.stop_search()
        self._weights_hash, self._is_missing = weights_hash, is_missing
        self._survey, self._started_at = self._surveys.open_survey(), self._context.get_time()

    def stop_search(self) -> None:
        if self._survey is not None:
            self._surveys.close_survey(self._survey)
        self._survey, self._is_missing = None, False

    def list_sources(self, weights_hash: bytes) -> list[int]:
        reports = self._surveys.get_reports(self._survey) if self._survey else {}
        return [site for site, report in reports.items() if weights_hash in report.weights_hashes]

    def poll(self) -> None:
        if self._survey is None:
            return
        reports = self._surveys.get_reports(self._survey)
        has_all_reports = self._context.topology.get_view().reachable <= reports.keys()
        age_s = self._context.get_time() - self._started_at
        if has_all_reports or age_s > timeouts.SURVEY_TIMEOUT_S:
            self._is_missing = not self.list_sources(self._weights_hash)
        if self._is_missing:
            self._notices.announce(PauseCause.NO_WEIGHTS, (), ())
