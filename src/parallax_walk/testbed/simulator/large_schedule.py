"""The schedules of a sweep. Many are in the mode of a large consortium."""

from random import Random

from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.config.model import LookaheadDepth
from parallax_walk.protocol.environment import BackupDesign
from parallax_walk.testbed.scenario import Readers, Scenario
from parallax_walk.testbed.simulator.schedule import (
    DELAY_TOLERANCES,
    FLEET_START_S,
    OVERLAPPING_KINDS,
    RESOURCE_KINDS,
    FaultKind,
    Schedule,
    SimulatedFault,
    draw_faults,
    draw_schedule,
    draw_topology,
)

LARGE_SCHEDULE_PROBABILITY, LONG_SCHEDULE_PROBABILITY, RESOURCE_FAULT_PROBABILITY = 0.4, 0.08, 0.35
# A real node takes about this long for a message or a poll.
CALLBACK_S, CALLBACK_PROBABILITY = 0.0002, 0.3
# The engine's timers last 120 to 600 s.
LONG_FAULT_DURATIONS_S = (160.0, 160.0, 320.0, 780.0)
LONG_FAULT_KINDS: tuple[FaultKind, ...] = (
    *("kill", "power_loss", "pause", "wipe", "restore", "disk_full", "slow_disk", "hung_trainer"),
    *("partition", "one_way_partition", "flapping_partition", "message_faults", "pause_walk"),
    *RESOURCE_KINDS,
)
# Above 16 members only the log gets every diff. A removal can take the smallest below that.
SITE_COUNTS = range(17, 27)
DEPTHS: tuple[LookaheadDepth, ...] = (2, 4, 8, 12, 16, "auto", "auto", "auto")
BACKUP_LOSS_KINDS: tuple[FaultKind, ...] = ("wipe", "restore", "remove_site", "disk_images")
LOG_LOSS_PROBABILITY = 0.7
# These weights are so small that snapshots are always quick, so DIFFS stands for slow ones too.
BACKUP_DESIGNS = (*BackupDesign, BackupDesign.SNAPSHOTS, BackupDesign.SNAPSHOTS, BackupDesign.DIFFS)


def draw_sweep_schedule(seed: int, site_count: int | None = None) -> Schedule:
    """Return the schedule that `parallax simulate` runs for `seed`."""
    random = Random(f"mode {seed}")
    is_large = random.random() < LARGE_SCHEDULE_PROBABILITY
    is_large &= site_count is None or site_count >= SITE_COUNTS.start
    schedule = (draw_large_schedule if is_large else draw_schedule)(seed, site_count)
    if random.random() < RESOURCE_FAULT_PROBABILITY:
        kinds = tuple(random.sample(RESOURCE_KINDS, random.randint(1, 2)))
        schedule = _add_faults(schedule, draw_faults(random, kinds, schedule.scenario.duration_s))
    if random.random() < CALLBACK_PROBABILITY:
        schedule = replace(schedule, callback_s=CALLBACK_S)
    if site_count is None and random.random() < LONG_SCHEDULE_PROBABILITY:
        return add_long_faults(schedule)
    return schedule


def add_long_faults(
    schedule: Schedule, kinds: tuple[FaultKind, ...] = LONG_FAULT_KINDS
) -> Schedule:
    """Add faults that outlast the engine's timers, and spread the others over that time."""
    random = Random(f"long faults {schedule.seed}")
    length_s = random.choice(LONG_FAULT_DURATIONS_S)
    # Visits of a realistic length keep the number of updates low.
    scenario = replace(schedule.scenario, duration_s=length_s + 20, train_ms=length_s * 15)
    ratio = scenario.duration_s / schedule.scenario.duration_s
    spread = tuple(replace(item, at_s=item.at_s * ratio) for item in schedule.faults)
    faults = tuple(
        SimulatedFault(
            random.uniform(FLEET_START_S, 20),
            random.choice(kinds),
            random.choice(("holder", "acceptor", "three_acceptors", "backup_site", "region")),
            length_s,
        )
        for _ in range(random.randint(1, 2))
    )
    walk = WalkSettings(policy=schedule.walk.policy, placement=schedule.walk.placement)
    return _add_faults(replace(schedule, scenario=scenario, walk=walk, faults=spread), faults)


def _add_faults(schedule: Schedule, faults: tuple[SimulatedFault, ...]) -> Schedule:
    merged = sorted((*schedule.faults, *faults), key=lambda fault: fault.at_s)
    return replace(schedule, faults=tuple(merged))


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
        backup_design=Random(f"backups {seed}").choice(BACKUP_DESIGNS),
    )
