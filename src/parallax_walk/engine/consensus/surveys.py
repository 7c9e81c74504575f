"""Repeating the requests of open surveys."""

from dataclasses import dataclass

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.protocol.inputs import CloseSurvey, OpenSurvey, RequestReports
from parallax_walk.protocol.reports import SiteReport
from parallax_walk.protocol.surveys import get_reports


@dataclass(slots=True, eq=False)
class Survey:
    survey_id: int
    min_generation: int
    sent_at: float = float("-inf")


class Surveys:
    def __init__(self, context: Context, replica: Replica) -> None:
        self._context = context
        self._replica = replica
        self._open_surveys: list[Survey] = []

    def open_survey(self, min_generation: int = 0) -> Survey:
        """Collect reports from the sites that have stored `min_generation`, until it is closed."""
        self._open_surveys.append(survey := Survey(self._context.create_id(), min_generation))
        self._replica.apply_input(OpenSurvey(survey.survey_id, min_generation))
        return survey

    def get_reports(self, survey: Survey) -> dict[int, SiteReport]:
        return get_reports(self._replica.state, survey.survey_id)

    def close_survey(self, survey: Survey) -> None:
        self._open_surveys.remove(survey)
        self._replica.apply_input(CloseSurvey(survey.survey_id))

    def poll(self) -> None:
        now = self._context.get_time()
        for survey in self._open_surveys:
            if now - survey.sent_at >= timeouts.SURVEY_RESEND_INTERVAL_S:
                survey.sent_at = now
                self._replica.apply_input(RequestReports(survey.survey_id))
