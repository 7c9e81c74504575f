"""Schedules in the mode of a large consortium: lookahead, backups and the default settings."""

from random import Random

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.config.model import LookaheadDepth
from parallax_walk.testbed.scenario import Readers, Scenario
from parallax_walk.testbed.simulator.schedule import (
    DELAY_TOLERANCES,
    FLEET_START_S,
    OVERLAPPING_KINDS,
    FaultKind,
    Schedule,
    SimulatedFault,
    draw_faults,
    draw_schedule,
    draw_topology,
)

LARGE_SCHEDULE_PROBABILITY = 0.4
# Above 16 members only the log gets every diff. A removal can take the smallest below that.
SITE_COUNTS = range(17, 27)
DEPTHS: tuple[LookaheadDepth, ...] = (2, 4, 8, 12, 16, "auto", "auto", "auto")
BACKUP_LOSS_KINDS: tuple[FaultKind, ...] = ("wipe", "restore", "remove_site", "disk_images")
LOG_LOSS_PROBABILITY = 0.7


def draw_sweep_schedule(seed: int, site_count: int | None = None) -> Schedule:
    """Return the schedule that `parallax simulate` runs for `seed`."""
    is_possible = site_count is None or site_count >= SITE_COUNTS.start
    if is_possible and Random(f"mode {seed}").random() < LARGE_SCHEDULE_PROBABILITY:
        return draw_large_schedule(seed, site_count)
    return draw_schedule(seed, site_count)


def draw_large_schedule(
    seed: int, site_count: int | None = None, kinds: tuple[FaultKind, ...] | None = None
) -> Schedule:
    """Backup sites lose their disks to faults of `kinds`. By default, other faults overlap."""
    random = Random(f"large schedule {seed}")
    site_count = site_count or random.choice(SITE_COUNTS)
    sites, links = draw_topology(random, site_count)
    duration_s = random.uniform(10, 30)
    scenario = Scenario(
        duration_s=duration_s,
        adapter_mb=1.0,
        train_ms=random.choice([900, 2000]),
        sites=sites,
        links=links,
        readers=Readers(count=4, requests_per_s=1),
    )
    faults = [
        SimulatedFault(
            random.uniform(FLEET_START_S, duration_s),
            random.choice(kinds or BACKUP_LOSS_KINDS),
            random.choice(("backup_site", "backup_sites")),
            random.choice([0.1, 2, 8]) * random.uniform(0.3, 1.2),
        )
        for _ in range(random.randint(1, 4))
    ]
    if kinds is None and random.random() < 0.6:
        others = draw_faults(random, tuple(random.sample(OVERLAPPING_KINDS, 4)), duration_s)
        faults += random.sample(others, random.choice([2, len(others)]))
    if kinds or random.random() < LOG_LOSS_PROBABILITY:
        faults.append(SimulatedFault(duration_s, "log_loss", "acceptors", None))
    return Schedule(
        seed,
        scenario,
        WalkSettings(),
        tuple(sorted(faults, key=lambda fault: fault.at_s)),
        max_clock_drift=random.choice([0.0, 0.0, 0.01, 0.3]),
        lookahead_depth=random.choice(DEPTHS),
        delay_tolerance=random.choice(DELAY_TOLERANCES[1:]),
    )
