"""The stand-in for a site's evaluation of a version."""

from collections.abc import Callable

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Manifest
from parallax_walk.errors import ParallaxError, WorkerError
from parallax_walk.evaluation.types import EvaluationTask
from parallax_walk.protocol.versions import AbstentionCause, Comparison, Estimate, Measurement
from parallax_walk.testbed.simulator.budgets import SimulatedBudgets, create_mechanism
from parallax_walk.testbed.simulator.host import SimulatedHost
from parallax_walk.testbed.simulator.world import World
from parallax_walk.training.privacy.accountant import create_filter

DURATION_RANGE_S = (0.05, 0.5)
BASE_LOSS = 5.0
# A private report costs this share of what is left of the held-out budget.
REPORT_BUDGET_SHARE = 0.01


def compute_loss(weights: Weights, site: int) -> float:
    """Return a pseudorandom loss, which varies too little for a version to be held."""
    return BASE_LOSS - 1 + weights.weights_hash[0] / 2560


class SimulatedEvaluator:
    def __init__(self, simulation: World, host: SimulatedHost, budgets: SimulatedBudgets) -> None:
        self._budgets = budgets
        self._simulation = simulation
        self._host = host
        self._evaluation_id = 0

    def start_evaluation(
        self,
        manifest: Manifest,
        task: EvaluationTask,
        callback: Callable[[Measurement | ParallaxError], None],
    ) -> None:
        self.cancel_evaluation()
        evaluation_id = self._evaluation_id

        def finish_evaluation() -> None:
            if evaluation_id != self._evaluation_id:
                return
            if manifest.training.privacy.enabled and not manifest.evaluation_texts:
                self._release_report(self.measure_version(task), callback)
            else:
                callback(self.measure_version(task))

        self._host.call_later(self._simulation.random.uniform(*DURATION_RANGE_S), finish_evaluation)

    def cancel_evaluation(self) -> None:
        self._evaluation_id += 1

    def measure_version(self, task: EvaluationTask) -> Measurement | ParallaxError:
        loss = compute_loss(task.version, self._host.site)
        baseline_loss = compute_loss(task.baseline, self._host.site) if task.baseline else BASE_LOSS
        best_loss = compute_loss(task.best, self._host.site) if task.best else BASE_LOSS
        comparison = Comparison(
            Estimate(loss, 0.01),
            Estimate(loss - baseline_loss, 0.01),
            Estimate(BASE_LOSS, 0.01) if task.plan.measures_base_loss else None,
            best_change=Estimate(loss - best_loss, 0.01)
            if task.plan.measures_best_change
            else None,
        )
        return Measurement(comparison)

    def _release_report(
        self,
        result: Measurement | ParallaxError,
        callback: Callable[[Measurement | ParallaxError], None],
    ) -> None:
        host, backup, evaluation_id = self._host, self._host.budget_backup, self._evaluation_id
        settings = backup.manifest.training.privacy
        limit = create_filter(settings.epsilon, settings.delta).limit
        if backup.get_refusal():
            return callback(Measurement(abstention_cause=AbstentionCause.SPENDING_UNKNOWN))
        if not backup.is_verified:
            return callback(WorkerError("the site has not read its reservation"))
        if (remaining := limit - host.budget.get_spent_cost("held_out", settings)) <= 0:
            return callback(Measurement(abstention_cause=AbstentionCause.TOO_FEW_UNITS))
        mechanism = create_mechanism("held_out", settings, REPORT_BUDGET_SHARE * remaining)
        host.budget.charge_release(mechanism, settings)

        def finish_announcement(error: ParallaxError | None) -> None:
            if evaluation_id == self._evaluation_id:
                if error is None:
                    self._budgets.record_release(host, mechanism, settings)
                callback(error or result)

        return backup.announce_spending(backup.restore_count, finish_announcement)
