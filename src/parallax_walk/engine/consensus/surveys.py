"""Asking every reachable site for its protocol state, and answering such requests."""

from dataclasses import dataclass, field

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import SurveyReply, SurveyRequest
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.protocol.resumption import SiteReport
from parallax_walk.storage.layout import MANIFEST_KEY


@dataclass(slots=True)
class Survey:
    """`reports` is by site. Their certificates have been learned, unless there is a fork."""

    survey_id: int
    min_generation: int
    reports: dict[int, SiteReport] = field(default_factory=dict)
    sent_at: float = float("-inf")


class Surveys:
    def __init__(self, context: Context, replica: Replica, weights: WeightStore) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._open_surveys: dict[int, Survey] = {}
        context.network.subscribe(SurveyRequest, self._receive_request)
        context.network.subscribe(SurveyReply, self._receive_reply)

    def open_survey(self, min_generation: int = 0) -> Survey:
        """Collect reports from the sites that have stored `min_generation`, until it is closed."""
        survey = Survey(self._context.create_id(), min_generation)
        self._open_surveys[survey.survey_id] = survey
        self._context.request_poll()
        return survey

    def close_survey(self, survey: Survey) -> None:
        del self._open_surveys[survey.survey_id]

    def poll(self) -> None:
        context, now = self._context, self._context.get_time()
        for survey in self._open_surveys.values():
            if now - survey.sent_at >= timeouts.SURVEY_RESEND_INTERVAL_S:
                survey.sent_at = now
                sites = context.topology.get_view().reachable.difference(survey.reports)
                context.network.multicast(sites, SurveyRequest(survey.survey_id))

    def _receive_request(self, origin: int, request: SurveyRequest) -> None:
        manifest, replica, state = self._context.manifest, self._replica, self._replica.state
        # A recovery relies on the reported generation to fence this site, also after a restart.
        is_fencing = manifest.generation > state.anchor.generation
        if is_fencing and not replica.writer.is_value_stored(MANIFEST_KEY):
            return
        recent_hashes = [entry.record.weights_hash for entry in state.latest.chain.entries]
        report = SiteReport(
            state.identity,
            state.acceptor,
            state.latest,
            [*self._weights.list_file_hashes(), *filter(self._weights.get, recent_hashes)],
        )
        reply = SurveyReply(request.survey_id, manifest.serial, manifest.generation, report)
        self._context.network.send(origin, reply)

    def _receive_reply(self, origin: int, reply: SurveyReply) -> None:
        survey, replica, report = (
            self._open_surveys.get(reply.survey_id),
            self._replica,
            reply.report,
        )
        if survey is None:
            return
        is_learned = replica.learn_chain(report.acceptor.chain) and replica.learn_chain(
            report.latest.chain
        )
        is_usable = is_learned or (replica.state.fork and report.acceptor.chain.entries)
        # A site whose reply needs a manifest that has not arrived yet is asked again.
        has_manifest = reply.manifest_serial <= self._context.manifest.serial
        if is_usable and has_manifest and reply.manifest_generation >= survey.min_generation:
            survey.reports[origin] = report
            self._context.request_poll()
