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

from parallax_walk.testbed.simulator.coverage import Coverage
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.faults import FaultInjector
from parallax_walk.testbed.simulator.full_restore import restore_all_sites
from parallax_walk.testbed.simulator.interventions import resolve_pauses
from parallax_walk.testbed.simulator.large_schedule import draw_sweep_schedule
from parallax_walk.testbed.simulator.log_loss import lose_log_disks
from parallax_walk.testbed.simulator.schedule import LARGE_MANIFEST_SIZE, Schedule
from parallax_walk.testbed.simulator.simulation import EventListener, Simulation

# Every site's advertisement reaches every other site first, so the faults wait for it.
STARTUP_S_PER_SITE = 0.01
GC_THRESHOLD = 200_000


class SimulationResult(msgspec.Struct, frozen=True):
    """`pause_causes` are the true pauses that the simulated operator had to end, in order.

    `is_exempt` means that the documented number of unnoticed rollbacks caused a conflict.
    """

    seed: int
    site_count: int
    violation: str | None
    is_exempt: bool
    pause_causes: list[str]
    recovery_counts: dict[str, int]
    head_hash: str
    update_count: int
    regeneration_count: int
    replacement_count: int
    read_count: int
    private_release_count: int
    declaration_count: int
    fault_counts: dict[str, int]
    # The values of `lookahead_depth` under which an update was proposed.
    lookahead_depths: list[str]
    # Whether a manifest of at least `LARGE_MANIFEST_SIZE` was installed during the run.
    has_large_manifest: bool
    # Whether a site whose link is too slow for the diffs proposed an update.
    has_slow_link_update: bool
    simulated_s: float
    cpu_s: float


def run_schedule(schedule: Schedule, listener: EventListener | None = None) -> SimulationResult:
    started_at = time.process_time()
    simulation = Simulation(schedule)
    if listener is not None:
        simulation.listeners.append(listener)
    injector, coverage = FaultInjector(simulation), Coverage(simulation)
    violation, pause_causes = None, list[str]()
    try:
        simulation.start()
        simulation.loop.run_for(STARTUP_S_PER_SITE * len(simulation.machines))
        injector.start()
        simulation.loop.run_for(schedule.scenario.duration_s)
        injector.end_faults()
        pause_causes.extend(resolve_pauses(simulation, injector))
        if any(fault.kind == "log_loss" for fault in schedule.faults):
            pause_causes.extend(lose_log_disks(simulation, injector))
        if any(fault.kind == "restore_all" for fault in schedule.faults):
            pause_causes.extend(restore_all_sites(simulation, injector))
    except ViolationError as error:
        violation = str(error)
    except Exception:
        violation = f"crash: {traceback.format_exc(limit=-4)}"
    head = simulation.checker.chosen[-1]
    return SimulationResult(
        seed=schedule.seed,
        site_count=len(simulation.machines),
        violation=violation,
        is_exempt=simulation.checker.exemption_count + simulation.budgets.exemption_count > 0,
        pause_causes=pause_causes,
        recovery_counts=dict(injector.authority.recovery_counts),
        head_hash=head.hash.hex(),
        update_count=head.total_update_count,
        regeneration_count=head.epoch,
        replacement_count=simulation.event_counts["committee_replaced"],
        read_count=simulation.event_counts["read"],
        private_release_count=sum(item.total() for item in simulation.budgets.releases.values()),
        declaration_count=simulation.budgets.declaration_count,
        fault_counts=dict(injector.fired_counts),
        lookahead_depths=sorted(map(str, coverage.lookahead_depths)),
        has_large_manifest=schedule.manifest_size >= LARGE_MANIFEST_SIZE
        and simulation.event_counts["manifest_installed"] > 0,
        has_slow_link_update=coverage.has_slow_link_update,
        simulated_s=simulation.loop.now,
        cpu_s=time.process_time() - started_at,
    )


def run_seeds(seeds: range, site_count: int | None, job_count: int) -> Iterator[SimulationResult]:
    with ProcessPoolExecutor(job_count, initializer=_configure_garbage_collection) as pool:
        yield from pool.map(partial(_run_seed, site_count), seeds)


def _configure_garbage_collection() -> None:
    """Exclude the imported modules from the collection that follows each schedule."""
    gc.freeze()
    gc.set_threshold(GC_THRESHOLD)


def _run_seed(site_count: int | None, seed: int) -> SimulationResult:
    result = run_schedule(draw_sweep_schedule(seed, site_count))
    # A simulation is one reference cycle.
    gc.collect()
    return result


def summarize_results(results: Iterable[SimulationResult]) -> dict[str, Any]:
    totals: Counter[str] = Counter()
    counts: dict[str, Counter[str]] = {
        name: Counter() for name in ("faults", "pauses", "recoveries", "lookahead_depths")
    }
    violations = []
    for result in results:
        totals.update(
            schedules=1,
            paused_schedules=int(bool(result.pause_causes)),
            exempt_schedules=int(result.is_exempt),
            large_manifest_schedules=int(result.has_large_manifest),
            slow_link_schedules=int(result.has_slow_link_update),
            updates=result.update_count,
            regenerations=result.regeneration_count,
            replacements=result.replacement_count,
            reads=result.read_count,
            private_releases=result.private_release_count,
            declarations=result.declaration_count,
            simulated_s=round(result.simulated_s),
            cpu_ms=round(1000 * result.cpu_s),
        )
        counts["faults"].update(result.fault_counts)
        counts["pauses"].update(result.pause_causes)
        counts["recoveries"].update(result.recovery_counts)
        counts["lookahead_depths"].update(result.lookahead_depths)
        if result.violation is not None:
            violations.append({"seed": result.seed, "violation": result.violation})
    sorted_counts = {name: dict(sorted(items.items())) for name, items in counts.items()}
    return {**totals, **sorted_counts, "violations": violations}
