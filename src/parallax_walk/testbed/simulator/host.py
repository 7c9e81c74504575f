"""One simulated process: the `Host` on which the shipped engine runs."""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any

from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.compute_queue import ComputeQueue
from parallax_walk.engine.events import Event
from parallax_walk.engine.host import Evaluator, Trainer
from parallax_walk.errors import ParallaxError
from parallax_walk.node.budget_backup import BudgetBackup
from parallax_walk.protocol.steps import EPOCH_UNIX_TIME
from parallax_walk.testbed.simulator.cpu import MAX_CORE_COUNT, Cpu
from parallax_walk.testbed.simulator.event_loop import ProcessCrash
from parallax_walk.testbed.simulator.links import LinkedProcess
from parallax_walk.testbed.simulator.machine import Machine
from parallax_walk.testbed.simulator.world import World
from parallax_walk.training.privacy.budget import PrivacyBudget

DISK_LATENCY_RANGE_S = (0.0002, 0.003)
COMPUTE_S_PER_PARAMETER = 2e-9
# What a node's scheduler returns for a job that runs out of memory.
COMPUTE_ERROR_MESSAGE = "unexpected MemoryError"


def _call_function(function: Callable[[], Any]) -> Any:
    try:
        return function()
    except ParallaxError as error:
        return error


class SimulatedHost(LinkedProcess):
    """Also its own clock, disk and signer, which share the process's crash points."""

    # These and the engine need the host, so `Simulation.start_site` adds them.
    trainer: Trainer
    evaluator: Evaluator
    budget: PrivacyBudget
    budget_backup: BudgetBackup

    def __init__(self, simulation: World, machine: Machine) -> None:
        super().__init__()
        self.site = machine.site
        self.store = machine.disk
        self.continuity_at_start = machine.disk.continuity
        self.clock = self.disk = self.signer = self
        self.boot_id = simulation.random.getrandbits(53)
        self.clock_offset_s = simulation.random.uniform(0, 1e5)
        self._simulation = simulation
        self._machine = machine
        self._loop = simulation.loop
        self._random = simulation.random
        self.disk_slow_until = self.trainer_hung_until = float("-inf")
        # When a read or a compute job last failed, or the process last lacked CPU time.
        self.impaired_at = float("-inf")
        self._compute_queue = ComputeQueue(self, self._start_job)
        self.cpu: Cpu | None = None
        self.update_cpu_time()
        self._io_jobs: deque[tuple[Callable[[], Any], Callable[[Any], None]]] = deque()

    def update_cpu_time(self) -> None:
        """Apply the machine's `cpu_delay_s`, `cpu_costs` and `core_count`."""
        if self.cpu is None and self._machine.cpu_costs is not None:
            self.cpu = Cpu(self._machine.cpu_costs, self._loop, self)
            # A new process has no engine yet.
            self._loop.call_later(0, self, self._charge_engine_calls, self.cpu)
        if self.cpu is not None:
            self.cpu.core_count = self._machine.core_count
        if self._machine.cpu_delay_s or self.callback_s > self._simulation.schedule.callback_s:
            self.impaired_at = self._loop.now
        self.callback_s = self._simulation.schedule.callback_s + self._machine.cpu_delay_s

    def _charge_engine_calls(self, cpu: Cpu) -> None:
        engine, costs = self.engine, cpu.costs
        receive_frame, poll, propose = engine.receive_frame, engine._poll, engine._proposer.propose

        def charge_frame(neighbor: int, frame: bytes) -> None:
            cpu.charge_loop("frames", costs.received_frame_s + len(frame) * costs.frame_byte_s)
            receive_frame(neighbor, frame)

        def charge_poll() -> None:
            cpu.charge_loop("polls", costs.poll_s + costs.log_poll_s * engine.diff_log.is_following)
            if cpu.core_count < MAX_CORE_COUNT:
                self.impaired_at = self._loop.now
            poll()

        def charge_proposal(*arguments: Any, **keywords: Any) -> None:
            cpu.charge_loop("proposals", costs.proposal_s)
            propose(*arguments, **keywords)

        vars(engine).update(receive_frame=charge_frame, _poll=charge_poll)
        vars(engine._proposer).update(propose=charge_proposal)

    def get_time(self) -> float:
        return self._loop.now * self._machine.clock_rate + self.clock_offset_s

    def get_unix_time(self) -> float:
        return EPOCH_UNIX_TIME + 365 * 86_400 + self._loop.now

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self._loop.call_later(delay_s / self._machine.clock_rate, self, callback)

    def send_frame(self, neighbor: int, frame: bytes, priority: int) -> None:
        if self._machine.crash_point is not None:
            self._pass_crash_point("send")
        send_frame = self._simulation.links.send_frame
        if (cpu := self.cpu) is None:
            send_frame(self.site, neighbor, frame, priority)
        else:
            sent_at = cpu.charge_loop("frames", cpu.costs.sent_frame_s)
            arguments = self.site, neighbor, frame, priority
            self._loop.call_at(sent_at, None, send_frame, *arguments)

    def run_io(self, function: Callable[[], Any], callback: Callable[[Any], None]) -> None:
        if self.cpu is not None:
            self.cpu.charge_loop("disk", self.cpu.costs.disk_job_s)
        self._io_jobs.append((function, callback))
        if len(self._io_jobs) == 1:
            self._schedule_disk_step(self._write_to_disk)

    def run_compute(self, function: Callable[[], Any], callback: Callable[[Any], None]) -> None:
        self._compute_queue.submit_job(function, callback)

    def _start_job(self, function: Callable[[], Any], callback: Callable[[Any], None]) -> None:
        parameter_count = self._simulation.schedule.parameter_count
        delay_s = self._random.uniform(0.0001, 0.001) + COMPUTE_S_PER_PARAMETER * parameter_count
        if self._draw_failure(self._machine.compute_error_share):
            self._loop.call_later(delay_s, self, callback, ParallaxError(COMPUTE_ERROR_MESSAGE))
        elif self.cpu is not None:
            self.cpu.submit_job(function, partial(_call_function, function), callback)
        else:
            self._loop.call_later(delay_s, self, lambda: callback(_call_function(function)))

    def _draw_failure(self, share: float) -> bool:
        is_failing = share > 0 and self._random.random() < share
        if is_failing:
            self.impaired_at = self._loop.now
        return is_failing

    def log_event(self, event: Event) -> None:
        self._simulation.record_event(self.site, event.name, event.get_fields())

    def sign(self, data: bytes) -> bytes:
        self._simulation.record_signature(self.site, data)
        return self._compute_signature(
            self._simulation.manifest.sites[self.site].public_keys[-1], data
        )

    def verify_signature(self, public_key: bytes, signature: bytes, data: bytes) -> bool:
        return signature == self._compute_signature(public_key, data)

    def verify_manifest(self, signed_manifest: bytes) -> Manifest:
        return self._simulation.manifests[signed_manifest]

    def apply_manifest(self, manifest: Manifest) -> None:
        self.set_permitted_neighbors(manifest)
        self._simulation.links.update_site(self.site)

    @staticmethod
    def _compute_signature(public_key: bytes, data: bytes) -> bytes:
        """Return a stand-in of the size of an Ed25519 signature."""
        return public_key + data[-60:]

    def set_permitted_neighbors(self, manifest: Manifest) -> None:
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
        self.store.is_read_failing = self._draw_failure(self._machine.read_error_share)
        result = _call_function(self._io_jobs[0][0])
        self.store.is_read_failing = False
        self._schedule_disk_step(self._sync_disk, result)

    def _schedule_disk_step(self, function: Callable[..., None], *arguments: Any) -> None:
        latency_s = self._draw_disk_latency_s()
        if latency_s > DISK_LATENCY_RANGE_S[1]:
            self.disk_slow_until = self._loop.now + latency_s
        self._loop.call_later(latency_s, self, function, *arguments)

    def _sync_disk(self, result: Any) -> None:
        self._pass_crash_point("sync")
        self.store.sync()
        self._pass_crash_point("synced")
        _, callback = self._io_jobs.popleft()
        if self._io_jobs:
            self._schedule_disk_step(self._write_to_disk)
        callback(result)

    def _pass_crash_point(self, operation: str) -> None:
        point = self._machine.crash_point
        if point is not None and point.operation == operation:
            point.remaining_count -= 1
            if point.remaining_count <= 0:
                self._machine.crash_point = point.successor
                self.crash(point.downtime_s)

    def crash(self, downtime_s: float) -> None:
        self._simulation.stop_site(self.site, is_silent=self._random.random() < 0.3)
        self._loop.call_later(downtime_s, None, self._simulation.start_site, self.site)
        raise ProcessCrash
