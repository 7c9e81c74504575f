"""The engine's Trainer on a real training worker."""

import asyncio
import contextlib
import sys
from functools import partial

from msgspec.structs import replace

from parallax_walk.adapter.update import ChangedPages, Update
from parallax_walk.adapter.weights import Weights, create_initial_weights
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import ParallaxError, StorageError, WorkerError
from parallax_walk.node.budget_backup import BudgetBackup
from parallax_walk.node.budget_monitor import BudgetMonitor
from parallax_walk.node.consent import Consent
from parallax_walk.node.scheduler import Scheduler
from parallax_walk.training.contribution import BudgetStatus, Contribution
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.update import DeltasCallback, TrainedUpdate
from parallax_walk.workers.trainer_client import TrainerClient, VisitCallback

# A step is charged while its passes run, so announcing the charge need not delay the handoff.
CHARGE_POLL_INTERVAL_S = 0.1


class PrivateVisit:
    """Passes on no part of a visit's update before its cost has been announced."""

    def __init__(
        self,
        backup: BudgetBackup,
        settings: PrivacySettings,
        callback: VisitCallback,
        report_deltas: DeltasCallback | None,
    ) -> None:
        self._announce_spending = partial(backup.announce_spending, settings, backup.restore_count)
        self._callback = callback
        self._report_deltas = report_deltas
        self._error: ParallaxError | None = None
        self.is_running = True

    def check_spending(self) -> None:
        self._error = self._error or self._announce_spending()

    def report_deltas(self, update: Update, ready_count: int) -> None:
        self.check_spending()
        if self._error is None and self._report_deltas is not None:
            self._report_deltas(update, ready_count)

    def finish_visit(self, result: TrainedUpdate | ParallaxError) -> None:
        self.is_running = False
        self.check_spending()
        self._callback(self._error or result)


class WorkerTrainer:
    """Nothing reaches the worker without the site's consent."""

    def __init__(
        self,
        client: TrainerClient,
        scheduler: Scheduler,
        consent: Consent,
        manifest: Manifest,
        budget: PrivacyBudget,
        backup: BudgetBackup,
    ) -> None:
        self.consent = consent
        self._manifest = manifest
        self._client = client
        self._scheduler = scheduler
        self._budget = budget
        self._budget_monitor = BudgetMonitor(budget)
        self._backup = backup
        self._private_visit: PrivateVisit | None = None

    async def start(self) -> None:
        if self.consent.has_notes:
            await self._client.start()

    async def close(self) -> None:
        self._client.cancel_visit()
        await self._client.close()

    def apply_manifest(self, manifest: Manifest) -> None:
        self._manifest = manifest
        self._client.update_settings(manifest.training)

    def is_ready(self) -> bool:
        return self._client.is_ready and self.consent.get_refusal(self._manifest) is None

    def get_error(self) -> str | None:
        return self.consent.get_privacy_objection(self._manifest) or self._client.error

    def get_contribution(self) -> Contribution | None:
        contribution, budget = self._client.contribution, self.get_budget_status()
        if contribution is None or contribution.epsilon is None or budget is None:
            return contribution
        return replace(contribution, epsilon=budget.epsilon, spent_share=budget.spent_share)

    def get_budget_status(self) -> BudgetStatus | None:
        if not self.consent.has_notes:
            return None
        return self._budget_monitor.get_status(self._manifest.training.privacy)

    def create_initial_weights(self, manifest: Manifest) -> Weights:
        return create_initial_weights(manifest.model, manifest.training)

    def prepare_visit(self, manifest: Manifest, data_position: int) -> None:
        # A preparation can charge a survey.
        if self._backup.has_started() and self.consent.get_refusal(manifest) is None:
            self._client.prepare(manifest.training, data_position, manifest.walk.visit_deadline_s)

    def preload_weights(self, weights: Weights) -> None:
        self._client.preload_weights(weights)

    def preload_pages(self, changed: ChangedPages) -> None:
        self._client.preload_pages(changed)

    def start_visit(
        self,
        manifest: Manifest,
        weights: Weights,
        step: int,
        data_position: int,
        callback: VisitCallback,
        report_deltas: DeltasCallback | None = None,
        age: int = 0,
    ) -> None:
        self._private_visit = None
        if objection := self.consent.get_privacy_objection(manifest):
            self._client.cancel_visit()
            self._scheduler.call_later(0, partial(callback, WorkerError(objection)))
            return
        settings, deadline_s = manifest.training, manifest.walk.visit_deadline_s
        if settings.privacy.enabled:
            visit = PrivateVisit(self._backup, settings.privacy, callback, report_deltas)
            self._private_visit, callback = visit, visit.finish_visit
            report_deltas = visit.report_deltas if report_deltas else None
            self._scheduler.call_later(CHARGE_POLL_INTERVAL_S, partial(self._poll_charge, visit))
        finish_visit = partial(self._scheduler.invoke_callback, callback)
        if report_deltas is not None:
            report_deltas = partial(self._scheduler.invoke_callback, report_deltas)
        self._client.start_visit(
            weights, settings, step, data_position, deadline_s, finish_visit, report_deltas, age
        )
        if not settings.privacy.enabled:
            end_position = data_position + settings.get_planned_step_count(sys.maxsize)
            asyncio.get_running_loop().run_in_executor(None, self._record_plain_steps, end_position)

    def _poll_charge(self, visit: PrivateVisit) -> None:
        if visit is not self._private_visit:
            return
        if visit.is_running:
            visit.check_spending()
            self._scheduler.call_later(CHARGE_POLL_INTERVAL_S, partial(self._poll_charge, visit))
        else:
            # Its callbacks would keep the parent's and the child's weights until the next visit.
            self._private_visit = None

    def _record_plain_steps(self, end_position: int) -> None:
        # A visit without privacy needs no budget file. The next one tries again.
        with contextlib.suppress(StorageError):
            self._budget.record_plain_steps(end_position)
