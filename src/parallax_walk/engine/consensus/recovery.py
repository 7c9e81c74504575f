"""Planning a recovery, for a walk that cannot resume by itself."""

from collections.abc import Callable
from functools import partial

from parallax_walk.adapter.linear_hash import is_linear_hash
from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.surveys import Survey, Surveys
from parallax_walk.engine.context import Context
from parallax_walk.engine.versions.archive import Archive
from parallax_walk.engine.visits.record_builder import create_committee
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.leases import RECOVERY_DELAY_S
from parallax_walk.protocol.recovery import (
    create_recovery_entry,
    explain_loss,
    list_candidates,
    may_have_unfenced_quorum,
    select_recovered_chain,
)
from parallax_walk.protocol.resumption import SiteReport
from parallax_walk.status import RecoveryPlan
from parallax_walk.walk.placement import choose_initial_acceptors

PlanCallback = Callable[[RecoveryPlan | ConfigurationError], None]


class RecoveryPlanner:
    """Asks every reachable site what it still has, once a majority has stopped voting."""

    def __init__(
        self, context: Context, replica: Replica, surveys: Surveys, archive: Archive
    ) -> None:
        self._context = context
        self._replica = replica
        self._surveys = surveys
        self._archive = archive
        # Each request is a survey, its deadline and the receiver of the plan.
        self._requests: list[tuple[Survey, float, PlanCallback]] = []
        # By generation, the time by which the majority leases of all earlier ones have expired.
        self._lease_expiry_times: dict[int, float] = {}

    def plan_recovery(self, callback: PlanCallback) -> None:
        survey = self._surveys.open_survey(self._context.manifest.generation)
        self._requests.append(
            (survey, self._context.get_time() + timeouts.SURVEY_TIMEOUT_S, callback)
        )

    def poll(self) -> None:
        for request in list(self._requests):
            survey, deadline, callback = request
            reports = self._surveys.get_reports(survey)
            is_complete = self._context.topology.get_view().reachable <= reports.keys()
            if is_complete or self._context.get_time() >= deadline:
                self._requests.remove(request)
                self._surveys.close_survey(survey)
                self._finish_request(survey, reports, callback)

    def _finish_request(
        self, survey: Survey, reports: dict[int, SiteReport], callback: PlanCallback
    ) -> None:
        """Deliver the plan, or survey again once no acceptor can have a lease any more."""
        context = self._context
        try:
            members = context.topology.get_view().members
            newest = select_recovered_chain(
                self._replica.state, survey.min_generation, reports, members
            )
            plan = self._create_plan(newest, reports)
        except ConfigurationError as error:
            callback(error)
            return
        now, site_count = context.get_time(), len(context.manifest.sites)
        expiry = self._lease_expiry_times.setdefault(survey.min_generation, now + RECOVERY_DELAY_S)
        if now < expiry and may_have_unfenced_quorum(
            self._replica.state, newest, reports, site_count
        ):
            context.host.clock.call_later(expiry - now, partial(self.plan_recovery, callback))
        else:
            callback(plan)

    def _create_plan(self, newest: Chain, reports: dict[int, SiteReport]) -> RecoveryPlan:
        context = self._context
        manifest, view = context.manifest, context.topology.get_view()
        sources = {
            weights_hash: site
            for site in sorted(reports)
            for weights_hash in reports[site].weights_hashes
        }
        candidates = list_candidates(newest, [manifest.genesis.published, *self._archive.versions])
        found = next((item for item in candidates if item[1].weights_hash in sources), None)
        if found is None:
            raise ConfigurationError(
                "no reachable site has the newest weights or any retained version"
            )
        parent, weights = found
        acceptors = create_committee(context, choose_initial_acceptors(view), parent.record)
        is_linear = is_linear_hash(weights.weights_hash)
        entry = create_recovery_entry(
            parent, weights, sources, acceptors, manifest.generation, manifest.serial, is_linear
        )
        loss = explain_loss(self._replica.state, newest, weights, reports)
        slot = parent.record.slot
        summary = f"Resumes after slot {slot} with the weights of step {weights.step}. "
        summary += loss or "No saved update is lost."
        return RecoveryPlan(entry, loss is not None, summary)
