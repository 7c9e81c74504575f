"""The stand-in for a site's training worker."""

from collections.abc import Callable
from typing import TYPE_CHECKING

import numpy as np
from blake3 import blake3

from parallax_walk.adapter.update import ChangedPages, Update
from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Manifest
from parallax_walk.errors import ParallaxError, WorkerError
from parallax_walk.protocol.records import Visit
from parallax_walk.training.update import DeltasCallback, TrainedUpdate

if TYPE_CHECKING:
    from parallax_walk.testbed.simulator.host import SimulatedHost
    from parallax_walk.testbed.simulator.machine import Machine
    from parallax_walk.testbed.simulator.simulation import Simulation

TRAINER_RESTART_S = 2.0
# Maps a random byte to a change of -1, 0 or 1 grid steps, which codes to about 1.6 bits.
_CHANGE_BY_BYTE = (np.arange(256) % 3 - 1).astype(np.int8)


def create_update(weights: Weights, site: int, data_position: int) -> Update:
    """The stand-in for training: a pseudorandom change that depends on all three inputs."""
    key = b"%b %d %d" % (weights.paged_hash, site, data_position)
    stream = np.frombuffer(blake3(key).digest(length=weights.values.size), np.uint8)
    return Update(_CHANGE_BY_BYTE.take(stream), weights.grid_step)


class SimulatedTrainer:
    def __init__(self, simulation: "Simulation", machine: "Machine", host: "SimulatedHost") -> None:
        self._simulation = simulation
        self._machine = machine
        self._host = host
        self._loop = simulation.loop
        self._random = simulation.random
        self._visit_id = 0
        self._ready_at = self._loop.now + self._random.uniform(0, TRAINER_RESTART_S / 2)

    def create_initial_weights(self, manifest: Manifest) -> Weights:
        return self._simulation.initial_weights

    def is_ready(self) -> bool:
        return self._loop.now >= self._ready_at

    def has_removed_notes(self) -> bool:
        return False

    def get_contribution(self) -> None:
        return None

    def get_error(self) -> str | None:
        return None if self.is_ready() else "the trainer is starting"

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
        callback: Callable[[TrainedUpdate | ParallaxError], None],
        report_deltas: DeltasCallback | None = None,
        age: int = 0,
    ) -> None:
        if self._machine.crashes_on_token:
            self._host.crash(self._random.uniform(0.1, 1.5))
        self._visit_id += 1
        visit_id, is_hung = self._visit_id, self._machine.is_trainer_hung
        deadline_s, planned_count = (
            manifest.walk.visit_deadline_s,
            manifest.training.steps_per_visit,
        )
        full_s = self._simulation.get_visit_s(self._host.site)
        train_s = deadline_s if is_hung else min(full_s, deadline_s)
        step_count = planned_count if full_s <= deadline_s else max(1, planned_count // 2)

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

        self._loop.call_later(train_s, self._host, finish_visit)
