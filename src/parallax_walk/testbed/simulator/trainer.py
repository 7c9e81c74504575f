"""The stand-in for a site's training worker."""

from collections.abc import Callable
from functools import partial

import numpy as np
from blake3 import blake3

from parallax_walk.adapter.update import ChangedPages, Update
from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.model import ModelSpec
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import ParallaxError, PrivacyBudgetError, WorkerError
from parallax_walk.node.trainer import PrivateVisit
from parallax_walk.protocol.records import Visit
from parallax_walk.testbed.simulator.budgets import SimulatedBudgets, create_mechanism
from parallax_walk.testbed.simulator.host import SimulatedHost
from parallax_walk.testbed.simulator.machine import Machine
from parallax_walk.testbed.simulator.world import World
from parallax_walk.training.depth_control import Origin
from parallax_walk.training.privacy.history import Mechanism
from parallax_walk.training.privacy.plan import compute_run_allowance
from parallax_walk.training.stored_visit import StoredVisit
from parallax_walk.training.update import DeltasCallback, TrainedUpdate
from parallax_walk.workers.trainer_client import VisitCallback

TRAINER_RESTART_S = 2.0
# Maps a random byte to a change of -1, 0 or 1 grid steps, which codes to about 1.6 bits.
_CHANGE_BY_BYTE = (np.arange(256) % 3 - 1).astype(np.int8)


def create_update(weights: Weights, site: int, data_position: int) -> Update:
    """The stand-in for training: a pseudorandom change that depends on all three inputs."""
    key = b"%b %d %d" % (weights.paged_hash, site, data_position)
    stream = np.frombuffer(blake3(key).digest(length=weights.values.size), np.uint8)
    return Update(_CHANGE_BY_BYTE.take(stream), weights.grid_step)


def create_run_weights(model: ModelSpec, run_id: int) -> Weights:
    return Weights(np.full(model.parameter_count, run_id, np.int16))


class SimulatedTrainer:
    def __init__(
        self, simulation: World, machine: Machine, host: SimulatedHost, budgets: SimulatedBudgets
    ) -> None:
        self._budgets = budgets
        self._simulation = simulation
        self._machine = machine
        self._host = host
        self._loop = simulation.loop
        self._random = simulation.random
        self._visit_id = 0
        self._stored_visit = host.store.stored_visit
        self._private_visit: PrivateVisit | None = None
        # The settings under which the budget was found to be spent.
        self._spent_settings: PrivacySettings | None = None
        self._ready_at = self._loop.now + self._random.uniform(0, TRAINER_RESTART_S / 2)

    def create_initial_weights(self, manifest: Manifest) -> Weights:
        model = manifest.model
        return (
            create_run_weights(model, model.seed)
            if model.seed
            else self._simulation.initial_weights
        )

    def is_ready(self) -> bool:
        return self.get_error() is None

    def has_removed_notes(self) -> bool:
        return False

    def get_contribution(self) -> None:
        return None

    def get_error(self) -> str | None:
        backup = self._host.budget_backup
        if self._loop.now < self._ready_at:
            return "the trainer is starting"
        if self._spent_settings == backup.manifest.training.privacy:
            return "the privacy budget is spent"
        return backup.get_refusal()

    def prepare_visit(self, manifest: Manifest, data_position: int) -> None:
        """The simulated trainer has no batches to prepare."""

    def preload_weights(self, weights: Weights) -> None:
        """The simulated trainer has no model to load."""

    def preload_pages(self, changed: ChangedPages) -> None:
        """The simulated trainer has no model to load."""

    def start_visit(
        self,
        manifest: Manifest,
        weights: Weights,
        step: int,
        data_position: int,
        callback: VisitCallback,
        report_deltas: DeltasCallback | None = None,
        age: int = 0,
        origin: Origin | None = None,
    ) -> None:
        is_early = origin is not None
        self._simulation.check_weights_run(self._host.site, weights, manifest.run.run_id, is_early)
        if self._machine.crashes_on_token:
            self._host.crash(self._random.uniform(0.1, 1.5))
        self._visit_id = visit_id = self._visit_id + 1
        if self._private_visit is not None:
            self._private_visit.stop_visit()
        self.delete_stored_visit()
        host, settings = self._host, manifest.training.privacy
        run_passes = partial(self._run_passes, manifest, weights, data_position)
        unreleased: list[Mechanism] = []

        def record_release() -> None:
            if unreleased:
                self._budgets.record_release(host, unreleased.pop(), settings)

        def release_deltas(update: Update, ready_count: int) -> None:
            if report_deltas is not None:
                record_release()
                report_deltas(update, ready_count)

        def release_result(result: TrainedUpdate | ParallaxError) -> None:
            self._private_visit = None
            if not isinstance(result, ParallaxError):
                record_release()
            callback(result)

        def start_private_visit() -> None:
            if visit_id != self._visit_id:
                return
            try:
                unreleased.append(self._charge_visit(settings, data_position))
            except ParallaxError as error:
                host.call_later(0, partial(callback, error))
                return
            visit = PrivateVisit(host.budget_backup, release_result, release_deltas)
            self._private_visit = visit
            host.budget_backup.request_exchange()
            run_passes(visit.finish_visit, visit.report_deltas)

        if settings.enabled:
            host.budget_backup.call_when_chargeable(data_position, start_private_visit)
        else:
            run_passes(callback, report_deltas)

    def store_visit(self, stored: StoredVisit, result: TrainedUpdate) -> None:
        self._host.store.write_visit((stored, result), self._loop.now)

    def delete_stored_visit(self) -> None:
        self._stored_visit = None
        self._host.store.write_visit(None, self._loop.now)

    def get_stored_visit(self) -> StoredVisit | None:
        return self._stored_visit[0] if self._stored_visit else None

    def resume_visit(self, callback: Callable[[TrainedUpdate | None], None]) -> None:
        assert self._stored_visit is not None
        (stored, result), self._stored_visit, host = self._stored_visit, None, self._host

        def report_result() -> None:
            host.call_later(0, partial(callback, None if self.get_error() else result))

        host.budget_backup.call_when_chargeable(stored.data_position, report_result)

    def _charge_visit(self, settings: PrivacySettings, data_position: int) -> Mechanism:
        budget = self._host.budget
        if refusal := self._host.budget_backup.get_refusal():
            raise WorkerError(refusal)
        visit_count = budget.verify_history(data_position)
        try:
            spent = budget.get_spent_cost("training", settings)
            run = budget.get_run_budget("training", settings)
            allowance = compute_run_allowance(settings, run, spent, 1, visit_count)
            mechanism = create_mechanism("training", settings, allowance)
            budget.charge_release(mechanism, settings, data_position + 1)
        except PrivacyBudgetError:
            self._spent_settings = settings
            raise
        return mechanism

    def _run_passes(
        self,
        manifest: Manifest,
        weights: Weights,
        data_position: int,
        callback: VisitCallback,
        report_deltas: DeltasCallback | None,
    ) -> None:
        visit_id, is_hung = self._visit_id, self._machine.is_trainer_hung
        deadline_s, planned_count = (
            manifest.walk.visit_deadline_s,
            manifest.training.steps_per_visit,
        )
        full_s = self._simulation.get_visit_s(self._host.site)
        train_s = deadline_s if is_hung else min(full_s, deadline_s)
        step_count = planned_count if full_s <= deadline_s else max(1, planned_count // 2)
        if is_hung:
            self._host.trainer_hung_until = self._loop.now + train_s / self._machine.clock_rate

        def finish_visit() -> None:
            if visit_id != self._visit_id:
                return
            if is_hung:
                self._ready_at = self._loop.now + TRAINER_RESTART_S
                callback(WorkerError("the trainer did not answer by visit_deadline_s"))
                return
            update = create_update(weights, self._host.site, data_position)
            loss = self._random.random()
            visit = Visit(data_position, step_count, planned_count, train_s, loss, loss)
            if report_deltas is not None:
                report_deltas(update, update.deltas.size // 2)
            callback(TrainedUpdate(update, visit))

        # A real trainer measures `train_s` on the same clock as its engine.
        self._host.call_later(train_s, finish_visit)
