"""Planning a recovery from losses beyond the fault model."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import msgspec

from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import SurveyReply, SurveyRequest
from parallax_walk.engine.replica import Replica
from parallax_walk.engine.weight_files import WeightFiles
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.candidate import select_chain
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.handoff import create_child
from parallax_walk.protocol.records import Entry, Kind, Version, Voter, get_quorum_size
from parallax_walk.walk.placement import choose_initial_acceptors

SURVEY_TIMEOUT_S = 5.0


class RecoveryPlan(msgspec.Struct, frozen=True):
    entry: Entry
    may_have_lost_saved_updates: bool
    explanation: str


PlanCallback = Callable[[RecoveryPlan | ConfigurationError], None]


@dataclass(slots=True)
class Survey:
    deadline: float
    callback: PlanCallback
    replies: dict[Voter, SurveyReply] = field(default_factory=dict)


class RecoveryPlanner:
    """Asks every reachable site what it still has, once a majority has stopped voting."""

    def __init__(self, context: Context, replica: Replica, files: WeightFiles) -> None:
        self._context = context
        self._replica = replica
        self._files = files
        self._surveys: dict[int, Survey] = {}
        context.network.subscribe(SurveyRequest, self._receive_request)
        context.network.subscribe(SurveyReply, self._receive_reply)

    def plan_recovery(self, callback: PlanCallback) -> None:
        context, survey_id = self._context, self._context.create_id()
        self._surveys[survey_id] = Survey(context.get_time() + SURVEY_TIMEOUT_S, callback)
        context.network.multicast(context.topology.get_view().reachable, SurveyRequest(survey_id))

    def poll(self) -> None:
        for survey_id, survey in list(self._surveys.items()):
            is_complete = len(survey.replies) >= len(self._context.topology.get_view().reachable)
            if is_complete or self._context.get_time() >= survey.deadline:
                del self._surveys[survey_id]
                try:
                    plan = self._create_plan(survey.replies)
                except ConfigurationError as error:
                    survey.callback(error)
                else:
                    survey.callback(plan)

    def _receive_request(self, origin: int, request: SurveyRequest) -> None:
        context = self._context
        reply = SurveyReply(
            request.survey_id,
            context.voter.store_id,
            context.manifest.generation,
            self._replica.state,
            self._files.list_hashes(),
        )
        self._replica.call_when_stored(lambda: context.network.send(origin, reply))

    def _receive_reply(self, origin: int, reply: SurveyReply) -> None:
        survey = self._surveys.get(reply.survey_id)
        is_fenced = reply.manifest_generation >= self._context.manifest.generation
        if survey is not None and self._replica.learn(reply.state.chain) and is_fenced:
            survey.replies[Voter(origin, reply.store_id)] = reply
            self._context.request_poll()

    def _create_plan(self, replies: dict[Voter, SurveyReply]) -> RecoveryPlan:
        context, committed = self._context, self._replica.committed
        manifest, view = context.manifest, context.topology.get_view()
        if manifest.generation <= committed.anchor.generation:
            raise ConfigurationError(f"generation {manifest.generation} has already started")
        if len(replies) < view.majority_size:
            raise ConfigurationError(
                f"{len(replies)} of {len(view.members)} sites have stored generation "
                f"{manifest.generation} and answered; a recovery needs a majority"
            )
        newest = select_chain(committed, {voter: item.state for voter, item in replies.items()})
        sources = {
            weights_hash: voter.site
            for voter, reply in sorted(replies.items(), key=lambda item: item[0])
            for weights_hash in reply.stored_weights_hashes
        }
        found = next(
            (item for item in _list_candidates(newest) if item[1].weights_hash in sources), None
        )
        if found is None:
            raise ConfigurationError(
                "no reachable site has the newest weights or a published version"
            )
        parent_entry, weights = found
        parent = parent_entry.record
        step = parent.step + (weights.weights_hash != parent.weights_hash)
        version = Version(step, weights.weights_hash, parent.walk_time_ms, parent.recent_loss)
        published = parent.published
        acceptors = tuple(map(context.topology.get_voter, choose_initial_acceptors(view)))
        entry = create_child(
            parent,
            Kind.RECOVER,
            sources[weights.weights_hash],
            parent_entry.walk_state,
            generation=manifest.generation,
            step=step,
            next_acceptors=acceptors,
            next_holder=None,
            weights_hash=weights.weights_hash,
            manifest_serial=manifest.serial,
            staged=version if step > published.step else published,
        )
        loss = _explain_loss(newest, weights, set(replies))
        summary = f"Resumes after slot {parent.slot} with the weights of step {weights.step}. "
        return RecoveryPlan(entry, loss is not None, summary + (loss or "No saved update is lost."))


def _list_candidates(chain: Chain) -> Iterator[tuple[Entry, Version]]:
    """Yield parents for the recovery record, each with weights to resume from, best first."""
    for entry in reversed(chain.entries):
        yield entry, Version(entry.record.step, entry.record.weights_hash, 0)
    yield chain.entries[0], chain.anchor.staged
    yield chain.entries[0], chain.anchor.published


def _explain_loss(newest: Chain, weights: Version, responders: set[Voter]) -> str | None:
    if weights.weights_hash != newest.tail.weights_hash:
        return f"The weights of step {newest.tail.step} are on no reachable site."
    for committee in {newest.anchor.child_acceptors, newest.tail.child_acceptors}:
        missing_count = len(set(committee) - responders)
        if missing_count >= get_quorum_size(len(committee)):
            return (
                f"{missing_count} of {len(committee)} acceptors are gone, "
                "enough to have saved later updates among themselves."
            )
    return None
