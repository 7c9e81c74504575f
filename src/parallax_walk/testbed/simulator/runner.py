"""Runs schedules, alone or in parallel, and summarizes the results."""

import gc
import time
import traceback
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Any

import msgspec

from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.faults import FaultInjector
from parallax_walk.testbed.simulator.liveness import check_liveness
from parallax_walk.testbed.simulator.schedule import Schedule, draw_schedule
from parallax_walk.testbed.simulator.simulation import EventListener, Simulation

# Every site's advertisement reaches every other site first, so the faults wait for it.
STARTUP_S_PER_SITE = 0.01
GC_THRESHOLD = 200_000


class SimulationResult(msgspec.Struct, frozen=True):
    """`is_paused` means that the permanent faults left no quorum or no majority."""

    seed: int
    site_count: int
    violation: str | None
    is_paused: bool
    head_hash: str
    update_count: int
    regeneration_count: int
    read_count: int
    fault_counts: dict[str, int]
    simulated_s: float
    cpu_s: float


def run_schedule(schedule: Schedule, listener: EventListener | None = None) -> SimulationResult:
    started_at = time.process_time()
    simulation = Simulation(schedule)
    if listener is not None:
        simulation.listeners.append(listener)
    injector = FaultInjector(simulation)
    violation, is_paused = None, False
    try:
        simulation.start()
        simulation.loop.run_for(STARTUP_S_PER_SITE * len(simulation.machines))
        injector.start()
        simulation.loop.run_for(schedule.scenario.duration_s)
        injector.end_faults()
        is_paused = not check_liveness(simulation, injector.failed_sites)
    except ViolationError as error:
        violation = str(error)
    except Exception:
        violation = f"crash: {traceback.format_exc(limit=-4)}"
    head = simulation.checker.chosen[-1]
    return SimulationResult(
        seed=schedule.seed,
        site_count=len(simulation.machines),
        violation=violation,
        is_paused=is_paused,
        head_hash=head.hash.hex(),
        update_count=head.step,
        regeneration_count=head.epoch,
        read_count=simulation.event_counts["read"],
        fault_counts=dict(injector.fired_counts),
        simulated_s=simulation.loop.now,
        cpu_s=time.process_time() - started_at,
    )


def run_seeds(seeds: range, site_count: int | None, job_count: int) -> Iterator[SimulationResult]:
    with ProcessPoolExecutor(
        job_count, initializer=partial(gc.set_threshold, GC_THRESHOLD)
    ) as pool:
        yield from pool.map(partial(_run_seed, site_count), seeds)


def _run_seed(site_count: int | None, seed: int) -> SimulationResult:
    result = run_schedule(draw_schedule(seed, site_count))
    # A simulation is one reference cycle.
    gc.collect()
    return result


def summarize_results(results: Iterable[SimulationResult]) -> dict[str, Any]:
    totals: Counter[str] = Counter()
    fault_counts: Counter[str] = Counter()
    violations = []
    for result in results:
        totals.update(
            schedules=1,
            paused_schedules=int(result.is_paused),
            updates=result.update_count,
            regenerations=result.regeneration_count,
            reads=result.read_count,
            simulated_s=round(result.simulated_s),
            cpu_ms=round(1000 * result.cpu_s),
        )
        fault_counts.update(result.fault_counts)
        if result.violation is not None:
            violations.append({"seed": result.seed, "violation": result.violation})
    return {**totals, "faults": dict(sorted(fault_counts.items())), "violations": violations}
