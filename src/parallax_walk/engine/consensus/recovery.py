"""Planning a recovery from losses beyond the fault model."""

from collections.abc import Callable, Iterator

import msgspec

from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.surveys import Survey, Surveys
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import SurveyReply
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


class RecoveryPlanner:
    """Asks every reachable site what it still has, once a majority has stopped voting."""

    def __init__(self, context: Context, replica: Replica, surveys: Surveys) -> None:
        self._context = context
        self._replica = replica
        self._surveys = surveys
        # Each request is a survey, its deadline and the receiver of the plan.
        self._requests: list[tuple[Survey, float, PlanCallback]] = []

    def plan_recovery(self, callback: PlanCallback) -> None:
        survey = self._surveys.open_survey(self._context.manifest.generation)
        self._requests.append((survey, self._context.get_time() + SURVEY_TIMEOUT_S, callback))

    def poll(self) -> None:
        for request in list(self._requests):
            survey, deadline, callback = request
            is_complete = self._context.topology.get_view().reachable <= survey.replies.keys()
            if is_complete or self._context.get_time() >= deadline:
                self._requests.remove(request)
                self._surveys.close_survey(survey)
                replies = survey.replies.items()
                try:
                    plan = self._create_plan({Voter(s, item.store_id): item for s, item in replies})
                except ConfigurationError as error:
                    callback(error)
                else:
                    callback(plan)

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
        summary += loss or "No saved update is lost, unless acceptors were restored from backups."
        return RecoveryPlan(entry, loss is not None, summary)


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
