"""One simulated process: the `Host` on which the shipped engine runs."""

from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

import numpy as np
from blake3 import blake3

from parallax_walk.adapter.codec import encode_weights
from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.host import TrainedUpdate
from parallax_walk.engine.site import Site
from parallax_walk.errors import ParallaxError, WorkerError
from parallax_walk.protocol.records import Visit
from parallax_walk.storage.store import Store
from parallax_walk.testbed.simulator.event_loop import Process, ProcessCrash

if TYPE_CHECKING:
    from parallax_walk.testbed.simulator.simulation import Machine, Simulation

DISK_LATENCY_RANGE_S = (0.0002, 0.003)
COMPUTE_S_PER_PARAMETER = 2e-9
TRAINER_RESTART_S = 2.0
# Maps a random byte to a change of -1, 0 or 1 grid steps, which codes to about 1.6 bits.
_CHANGE_BY_BYTE = (np.arange(256) % 3 - 1).astype(np.int16)


def train_weights(weights: Weights, site: int, data_position: int) -> Weights:
    """The stand-in for training: a pseudorandom change that depends on all three inputs."""
    key = b"%b %d %d" % (weights.weights_hash, site, data_position)
    stream = np.frombuffer(blake3(key).digest(length=weights.values.size), np.uint8)
    return Weights(weights.values + _CHANGE_BY_BYTE.take(stream))


def _call_function(function: Callable[[], Any]) -> Any:
    try:
        return function()
    except ParallaxError as error:
        return error


class SimulatedHost(Process):
    def __init__(self, simulation: "Simulation", machine: "Machine") -> None:
        super().__init__()
        self.site = machine.site
        self.disk = machine.disk
        self.store: Store = machine.disk
        self.boot_id = simulation.random.getrandbits(53)
        self.clock_offset_s = simulation.random.uniform(0, 1e5)
        self._simulation = simulation
        self._machine = machine
        self._loop = simulation.loop
        self._random = simulation.random
        self._io_jobs: deque[tuple[Callable[[], Any], Callable[[Any], None]]] = deque()
        self._visit_id = 0
        self._trainer_ready_at = self._loop.now + self._random.uniform(0, TRAINER_RESTART_S / 2)
        self.engine = Site(
            self,
            simulation.get_site_id(self.site),
            machine.signed_manifest,
            simulation.schedule.retained_version_count,
        )
        self._set_permitted_neighbors(self.engine.context.manifest)

    def get_time(self) -> float:
        return self._loop.now * self._machine.clock_rate + self.clock_offset_s

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self._loop.call_later(delay_s / self._machine.clock_rate, self, callback)

    def send_frame(self, neighbor: int, frame: bytes, priority: int) -> None:
        if self._machine.crash_point is not None:
            self._pass_crash_point("send")
        self._simulation.links.send_frame(self.site, neighbor, frame, priority)

    def run_io(self, function: Callable[[], Any], callback: Callable[[Any], None]) -> None:
        self._io_jobs.append((function, callback))
        if len(self._io_jobs) == 1:
            self._loop.call_later(self._draw_disk_latency_s(), self, self._write_to_disk)

    def run_compute(self, function: Callable[[], Any], callback: Callable[[Any], None]) -> None:
        parameter_count = self._simulation.schedule.parameter_count
        delay_s = self._random.uniform(0.0001, 0.001) + COMPUTE_S_PER_PARAMETER * parameter_count
        self._loop.call_later(delay_s, self, lambda: callback(_call_function(function)))

    def log_event(self, event: str, **fields: object) -> None:
        self._simulation.record_event(self.site, event, fields)

    def sign(self, data: bytes) -> bytes:
        self._simulation.checker.check_vote(self, data)
        return self._compute_signature(
            self._simulation.manifest.sites[self.site].public_keys[-1], data
        )

    def verify_signature(self, public_key: bytes, signature: bytes, data: bytes) -> bool:
        return signature == self._compute_signature(public_key, data)

    def verify_manifest(self, signed_manifest: bytes) -> Manifest:
        return self._simulation.manifests[signed_manifest]

    def apply_manifest(self, manifest: Manifest) -> None:
        self._set_permitted_neighbors(manifest)
        self._simulation.links.update_site(self.site)

    def create_initial_weights(self, manifest: Manifest) -> Weights:
        return self._simulation.initial_weights

    def is_trainer_ready(self) -> bool:
        return self._loop.now >= self._trainer_ready_at

    def get_trainer_error(self) -> str | None:
        return None if self.is_trainer_ready() else "the trainer is starting"

    def prepare_visit(self, manifest: Manifest, data_position: int) -> None:
        """The simulated trainer has no batches to prepare."""

    def start_visit(
        self,
        manifest: Manifest,
        weights: Weights,
        step: int,
        data_position: int,
        callback: Callable[[TrainedUpdate | ParallaxError], None],
    ) -> None:
        if self._machine.crashes_on_token:
            self._crash(self._random.uniform(0.1, 1.5))
        self._visit_id += 1
        visit_id, is_hung = self._visit_id, self._machine.is_trainer_hung
        deadline_s, planned_count = (
            manifest.walk.visit_deadline_s,
            manifest.training.steps_per_visit,
        )
        full_s = self._simulation.get_visit_s(self.site)
        train_s = deadline_s if is_hung else min(full_s, deadline_s)
        step_count = planned_count if full_s <= deadline_s else max(1, planned_count // 2)

        def finish_visit() -> None:
            if visit_id != self._visit_id:
                return
            if is_hung:
                self._trainer_ready_at = self._loop.now + TRAINER_RESTART_S
                callback(WorkerError("the trainer did not answer by visit_deadline_s"))
                return
            trained, loss = train_weights(weights, self.site, data_position), self._random.random()
            visit = Visit(data_position, step_count, planned_count, train_s, loss, loss)
            callback(TrainedUpdate(trained, encode_weights(trained, weights), visit))

        self._loop.call_later(train_s, self, finish_visit)

    @staticmethod
    def _compute_signature(public_key: bytes, data: bytes) -> bytes:
        """Return a stand-in of the size of an Ed25519 signature."""
        return public_key + data[-60:]

    def _set_permitted_neighbors(self, manifest: Manifest) -> None:
        self.permitted_neighbors = {
            neighbor
            for neighbor in self._simulation.links.endpoints[self.site]
            if neighbor < len(manifest.sites)
            and not manifest.sites[neighbor].removed
            and not manifest.sites[self.site].removed
        }

    def _draw_disk_latency_s(self) -> float:
        return self._random.uniform(*DISK_LATENCY_RANGE_S) * self._machine.disk_slowdown

    def _write_to_disk(self) -> None:
        self._pass_crash_point("write")
        result = _call_function(self._io_jobs[0][0])
        self._loop.call_later(self._draw_disk_latency_s(), self, self._sync_disk, result)

    def _sync_disk(self, result: Any) -> None:
        self._pass_crash_point("sync")
        self.disk.sync()
        self._pass_crash_point("synced")
        _, callback = self._io_jobs.popleft()
        if self._io_jobs:
            self._loop.call_later(self._draw_disk_latency_s(), self, self._write_to_disk)
        callback(result)

    def _pass_crash_point(self, operation: str) -> None:
        point = self._machine.crash_point
        if point is not None and point.operation == operation:
            point.remaining_count -= 1
            if point.remaining_count <= 0:
                self._machine.crash_point = point.successor
                self._crash(point.downtime_s)

    def _crash(self, downtime_s: float) -> None:
        self._simulation.stop_site(self.site, is_silent=self._random.random() < 0.3)
        self._loop.call_later(downtime_s, None, self._simulation.start_site, self.site)
        raise ProcessCrash
