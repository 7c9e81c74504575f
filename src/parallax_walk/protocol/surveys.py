"""Asking every reachable site for its protocol state, and answering such requests."""

from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.inventory import Inventory
from parallax_walk.protocol.learning import is_descent_hidden, learn_chain
from parallax_walk.protocol.messages import SurveyReply, SurveyRequest
from parallax_walk.protocol.outputs import Ready
from parallax_walk.protocol.reports import SiteReport
from parallax_walk.protocol.state import ReplicaState, Survey


def get_reports(state: ReplicaState, survey_id: int) -> dict[int, SiteReport]:
    return {site: reply.report for site, reply in state.surveys[survey_id].replies.items()}


def open_survey(ready: Ready, survey_id: int, min_generation: int) -> None:
    _set_survey(ready, survey_id, Survey(min_generation, {}))


def close_survey(ready: Ready, survey_id: int) -> None:
    surveys = ready.state.surveys.items()
    ready.update_state(surveys={key: survey for key, survey in surveys if key != survey_id})


def request_reports(ready: Ready, environment: Environment, survey_id: int) -> None:
    replies = ready.state.surveys[survey_id].replies
    ready.send_now(
        environment.get_membership().reachable - replies.keys(), SurveyRequest(survey_id)
    )


def receive_request(
    ready: Ready, environment: Environment, origin: int, request: SurveyRequest
) -> None:
    state = ready.state
    # A recovery relies on the reported generation to fence this site, also after a restart.
    if state.min_generation > max(state.anchor.generation, environment.stored_generation):
        return
    recent_hashes = [entry.record.weights_hash for entry in state.latest.chain.entries]
    weights_hashes = environment.list_available_weights(recent_hashes)
    report = SiteReport(
        state.identity,
        state.acceptor,
        state.latest,
        weights_hashes,
        state.promised_configuration,
        environment.list_detached_diffs(),
        environment.count_unreadable_files(),
    )
    awaits_recovery = state.min_generation > state.anchor.generation
    inventory = environment.get_inventory() if awaits_recovery else Inventory()
    reply = SurveyReply(
        request.survey_id,
        environment.manifest_serial,
        state.min_generation,
        report,
        inventory,
    )
    ready.send_now([origin], reply)


def receive_reply(ready: Ready, environment: Environment, origin: int, reply: SurveyReply) -> None:
    survey, report = ready.state.surveys.get(reply.survey_id), reply.report
    if survey is None:
        return
    chains = report.acceptor.chain, report.latest.chain
    results = [learn_chain(ready, environment, chain) for chain in chains]
    # A recovery must hear both histories of a fork, and those of conflicting recoveries.
    state = ready.state
    has_other_recovery = report.acceptor.chain.anchor.generation > state.anchor.generation
    is_usable = all(results) or state.fork is not None or (has_other_recovery and state.is_fenced)
    # A site whose reply needs a manifest that has not arrived yet is asked again.
    has_manifest = reply.manifest_serial <= environment.manifest_serial
    if is_usable and has_manifest and reply.manifest_generation >= survey.min_generation:
        replies = {**survey.replies, origin: reply}
        _set_survey(ready, reply.survey_id, survey._replace(replies=replies))
    elif is_descent_hidden(ready.state, report.acceptor.chain.anchor):
        anchors = {**survey.unverified_anchors, origin: report.acceptor.chain.anchor}
        _set_survey(ready, reply.survey_id, survey._replace(unverified_anchors=anchors))


def _set_survey(ready: Ready, survey_id: int, survey: Survey) -> None:
    ready.update_state(surveys={**ready.state.surveys, survey_id: survey})
