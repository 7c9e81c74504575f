"""Asking every reachable site for its protocol state, and answering such requests."""

from dataclasses import dataclass, field

from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import SurveyReply, SurveyRequest
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.storage.layout import MANIFEST_KEY

RESEND_INTERVAL_S = 0.5


@dataclass(slots=True)
class Survey:
    """The certificates in `replies` have been learned. Both collections are by site."""

    survey_id: int
    min_generation: int
    replies: dict[int, SurveyReply] = field(default_factory=dict)
    # Sites whose reply needs a manifest that has not arrived yet. They are asked again.
    newer_sites: set[int] = field(default_factory=set)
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
        """Collect replies from the sites that have stored `min_generation`, until it is closed."""
        survey = Survey(self._context.create_id(), min_generation)
        self._open_surveys[survey.survey_id] = survey
        self._context.request_poll()
        return survey

    def close_survey(self, survey: Survey) -> None:
        del self._open_surveys[survey.survey_id]

    def poll(self) -> None:
        context, now = self._context, self._context.get_time()
        for survey in self._open_surveys.values():
            if now - survey.sent_at >= RESEND_INTERVAL_S:
                survey.sent_at = now
                sites = context.topology.get_view().reachable.difference(survey.replies)
                context.network.multicast(sites, SurveyRequest(survey.survey_id))

    def _receive_request(self, origin: int, request: SurveyRequest) -> None:
        context, replica = self._context, self._replica
        reply = SurveyReply(
            request.survey_id,
            context.voter.store_id,
            context.manifest.generation,
            replica.state,
            self._weights.list_file_hashes(),
        )
        # A recovery relies on the reported generation to fence this site, also after a restart.
        is_fencing = context.manifest.generation > replica.anchor.generation
        if not is_fencing or replica.is_value_stored(MANIFEST_KEY):
            context.network.send(origin, reply)

    def _receive_reply(self, origin: int, reply: SurveyReply) -> None:
        survey = self._open_surveys.get(reply.survey_id)
        if survey is None:
            return
        generation = reply.manifest_generation
        is_learned = self._replica.learn(reply.state.chain)
        if not is_learned or generation > self._context.manifest.generation:
            survey.newer_sites.add(origin)
        elif generation >= survey.min_generation:
            survey.replies[origin] = reply
            self._context.request_poll()
