"""A schedule: the network, settings and faults of one simulation, all drawn from one seed."""

from random import Random
from typing import Literal, get_args

import msgspec
from msgspec.structs import replace

from parallax_walk.config.manifest import Placement, Policy, WalkSettings
from parallax_walk.config.model import LookaheadDepth, TrainingSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.protocol.environment import DEFAULT_BACKUP_DESIGN, BackupDesign
from parallax_walk.testbed.scenario import Readers, Scenario, ScenarioLink, ScenarioSite

# Small networks are drawn more often: their committees overlap every fault, and they cost less.
SITE_COUNT_WEIGHTS = {(5, 6): 14, (7, 7): 18, (8, 12): 52, (13, 20): 13, (21, 40): 3}
# Only from 14 members on can the others replace four absent acceptors.
FLEET_SITE_COUNT_WEIGHTS = {(3, 4): 6, (5, 7): 14, (8, 13): 25, (14, 20): 50, (21, 30): 5}
LARGE_SITE_COUNT = 100
# "auto" is drawn about as often as all fixed depths together.
LOOKAHEAD_DEPTHS: tuple[LookaheadDepth, ...] = (*range(25), *("auto",) * 14)
# Schedules with every kind of fault and any size have lookahead more often, and some a deep one.
LOOKAHEAD_PROBABILITY, MIXED_LOOKAHEAD_PROBABILITY, DEEP_PROBABILITY = 0.25, 0.5, 0.05
DEEP_DEPTHS, DEEP_SITE_COUNTS = (32, 64, 256), range(28, 45)
# With the default rate and steps, "auto" starts at a depth of 0, 3 or 23.
DELAY_TOLERANCES = (0.0047, 0.016, 0.08)
# In bytes. 600 sites have a manifest of about 300 kB, and 2,000 sites one of 1 MB.
LARGE_MANIFEST_SIZE = 300_000
MANIFEST_SIZES = (0, 0, 30_000, LARGE_MANIFEST_SIZE, 1_000_000)
# A large adapter makes diffs of several chunks, which a fault can interrupt.
LARGE_PARAMETER_COUNT, LARGE_DIFF_MBIT = 60_000, 0.1
# Acceptors get every diff, so only larger networks have sites that do without.
SLOW_LINK_SITE_COUNTS = range(9, 21)
MIN_SLOW_UPLINK_MBIT_S = 1.0
# With few planned visits, the sites of a fast schedule spend their whole budgets.
PRIVACY_WEIGHTS = {
    PrivacySettings(): 6,
    PrivacySettings(planned_visit_count=40): 2,
    PrivacySettings(enabled=False): 2,
}

FaultKind = Literal[
    "kill",
    "power_loss",
    "crash_point",
    "terminate",
    "pause",
    "wipe",
    "restore",
    "corrupt_database",
    "corrupt_blobs",
    "disk_full",
    "slow_disk",
    "message_faults",
    "partition",
    "one_way_partition",
    "partial_partition",
    "flapping_partition",
    "clock_jump",
    "hung_trainer",
    "crash_on_token",
    "pause_walk",
    "remove_site",
    "add_site",
    "rollback",
    "recover",
    "blackout",
    "outage",
    "permanent_loss",
    "restore_all",
    "patch_night",
    "committee_loss",
    "disk_images",
    "absence",
    "log_loss",
    "read_errors",
    "compute_errors",
    "cpu_limit",
    "slow_link",
]
Target = Literal[
    "holder",
    "receiver",
    "previous",
    "route",
    "acceptor",
    "acceptors",
    "three_acceptors",
    "quorum",
    "two_regions",
    "site",
    "sites",
    "region",
    "all",
    "backup_site",
    "backup_sites",
]
FAULT_KINDS: tuple[FaultKind, ...] = get_args(FaultKind)
FLEET_KINDS: tuple[FaultKind, ...] = ("patch_night", "committee_loss", "disk_images", "absence")
FLEET_PROBABILITY, RUN_PROBABILITY = 0.4, 0.15
# The fleet's faults spare the first start, which the others hit often enough.
FLEET_START_S = 2.0
# These overlap with no other fault: they follow the recovery from all of them.
FINAL_KINDS: tuple[FaultKind, ...] = ("restore_all", "log_loss")
# Only `draw_sweep_schedule` mixes these with the others.
RESOURCE_KINDS: tuple[FaultKind, ...] = ("read_errors", "compute_errors", "cpu_limit", "slow_link")
OVERLAPPING_KINDS = tuple(
    kind for kind in FAULT_KINDS if kind not in (*FINAL_KINDS, *FLEET_KINDS, *RESOURCE_KINDS)
)
# These stop their sites for good, and have targets of their own.
LOSS_TARGETS: dict[str, tuple[Target, ...]] = {
    "permanent_loss": ("three_acceptors", "two_regions"),
    "committee_loss": ("quorum",),
    "absence": ("site", "acceptor"),
}
RESTORE_ALL_PROBABILITY = 0.2
PERMANENT_KINDS = (
    *("kill", "power_loss", "pause", "disk_full", "hung_trainer", "crash_on_token"),
    *("partition", "one_way_partition", "partial_partition"),
)
# Every schedule includes two of these, so that its other faults meet regenerations.
TOKEN_LOSS_KINDS: tuple[FaultKind, ...] = ("kill", "crash_point", "partition", "message_faults")
RESTORE_KINDS: tuple[FaultKind, ...] = ("restore", "blackout", "outage")
TARGET_WEIGHTS: dict[Target, int] = {
    "holder": 5,
    "receiver": 2,
    "previous": 1,
    "route": 3,
    "acceptor": 3,
    "acceptors": 3,
    "site": 1,
    "sites": 2,
    "region": 2,
    "all": 1,
}
TRIGGERS = (
    "visit_started",
    "proposed",
    "closing_proposed",
    "saved",
    "regeneration_started",
    "regenerated",
)


class SimulatedFault(msgspec.Struct, frozen=True):
    """`duration_s` None is permanent.

    With `trigger`, the fault fires just after the first such event from `at_s` on, and the site
    that logged the event takes the role of "holder". It then fires `repeat_count` more times.
    """

    at_s: float
    kind: FaultKind
    target: Target
    duration_s: float | None
    trigger: str | None = None
    repeat_count: int = 0


class Schedule(msgspec.Struct, frozen=True):
    """Faults that are not permanent end by `scenario.duration_s`."""

    seed: int
    scenario: Scenario
    walk: WalkSettings
    faults: tuple[SimulatedFault, ...] = ()
    parameter_count: int = 16
    max_clock_drift: float = 0.0
    # The CPU time of each callback of a process.
    callback_s: float = 0.0
    ledger_retention_slots: int | None = None
    retained_version_count: int = 4
    # The bytes that a signed manifest occupies on a link.
    manifest_size: int = 0
    lookahead_depth: LookaheadDepth = 0
    delay_tolerance: float = DELAY_TOLERANCES[0]
    # The times at which the authority sets another depth, and those depths.
    lookahead_changes: tuple[tuple[float, LookaheadDepth], ...] = ()
    # The sites that get a new container at every restart, which looks like a reboot.
    container_sites: frozenset[int] = frozenset()
    privacy: PrivacySettings = PrivacySettings()
    # The times at which the authority sets another epsilon, and those values.
    epsilon_changes: tuple[tuple[float, float], ...] = ()
    # The times at which the authority starts another run, and the sizes of those adapters.
    run_changes: tuple[tuple[float, int], ...] = ()
    backup_design: BackupDesign = DEFAULT_BACKUP_DESIGN

    @property
    def training(self) -> TrainingSettings:
        return TrainingSettings(
            # The stand-in's changes of up to 1 per weight are then within an update's limit.
            grid_ratio=2.0**17,
            lookahead_depth=self.lookahead_depth,
            delay_tolerance=self.delay_tolerance,
            privacy=self.privacy,
        )

    @property
    def spare_site_count(self) -> int:
        """The number of the scenario's last sites that only "add_site" faults enrol."""
        addition_count = sum(fault.kind == "add_site" for fault in self.faults)
        site_count = len(self.scenario.sites)
        return min(addition_count, site_count // 2, max(0, site_count - 3))


def draw_schedule(
    seed: int, site_count: int | None = None, kinds: tuple[FaultKind, ...] | None = None
) -> Schedule:
    """Return the schedule of `seed`. By default it has a random subset of the fault kinds."""
    random = Random(f"schedule {seed}")
    fleet = Random(f"fleet {seed}")
    has_fleet_faults = kinds is None and fleet.random() < FLEET_PROBABILITY
    weights = FLEET_SITE_COUNT_WEIGHTS if has_fleet_faults else SITE_COUNT_WEIGHTS
    [(min_count, max_count)] = random.choices(list(weights), list(weights.values()))
    is_mixed, deep = kinds is None and site_count is None, Random(f"deep {seed}")
    deep_depth = deep.choice(DEEP_DEPTHS) if is_mixed and deep.random() < DEEP_PROBABILITY else 0
    if deep_depth:
        site_count = deep.choice(DEEP_SITE_COUNTS)
    site_count = site_count or Random(f"size {seed}").randint(min_count, max_count)
    sites, links = draw_topology(random, site_count)
    train_ms = random.choice(
        [20, 40] if site_count >= LARGE_SITE_COUNT else [15, 120, 250, 500, 900]
    )
    duration_s = (
        random.uniform(3, 6)
        if train_ms < 50 and site_count < LARGE_SITE_COUNT
        else random.uniform(8, 25)
    )
    scenario = Scenario(
        duration_s=duration_s,
        adapter_mb=1.0,
        train_ms=train_ms,
        sites=sites,
        links=links,
        readers=Readers(count=4, requests_per_s=random.choice([1, 3, 8])),
    )
    walk = WalkSettings(
        policy=random.choices(get_args(Policy), [18, 1, 1])[0],
        placement=random.choices(get_args(Placement), [2, 1])[0],
        publish_interval_s=random.choice([1.0, 3.0, 10.0]) * (1 + site_count // LARGE_SITE_COUNT),
        visit_deadline_s=random.choice([2.0, 6.0]),
        max_slots_in_flight=random.choice([1, 4, 16, 16]),
    )
    is_large = site_count < LARGE_SITE_COUNT and random.random() < 0.04
    drift = random.choice([0.0, 0.0, 0.01, 0.3])
    has_short_retention = Random(f"retention {seed}").random() < 0.3
    lookahead = Random(f"lookahead {seed}")
    probability = MIXED_LOOKAHEAD_PROBABILITY if is_mixed else LOOKAHEAD_PROBABILITY
    has_lookahead = lookahead.random() < probability
    # A generator of their own keeps the network of a seed stable when the faults change.
    faults = draw_faults(Random(f"faults {seed}"), kinds, duration_s)
    if has_fleet_faults:
        faults = _add_fleet_faults(fleet, faults, duration_s)
    container_share = 0 if kinds else fleet.choice([0, 0, 0, 0.3, 1])
    privacy = Random(f"privacy {seed}")
    schedule = Schedule(
        seed,
        scenario,
        walk,
        faults,
        parameter_count=LARGE_PARAMETER_COUNT if is_large else 16,
        max_clock_drift=drift,
        ledger_retention_slots=random.choice([8, 40]) if has_short_retention else None,
        retained_version_count=1 if has_short_retention else 4,
        manifest_size=Random(f"manifest {seed}").choice(MANIFEST_SIZES),
        lookahead_depth=deep_depth or (lookahead.choice(LOOKAHEAD_DEPTHS) if has_lookahead else 0),
        delay_tolerance=Random(f"tolerance {seed}").choice(DELAY_TOLERANCES),
        lookahead_changes=tuple(
            (lookahead.uniform(0, duration_s), lookahead.choice(LOOKAHEAD_DEPTHS))
            for _ in range(lookahead.randrange(3) if has_lookahead else 0)
        ),
        container_sites=frozenset(s for s in range(site_count) if fleet.random() < container_share),
        epsilon_changes=tuple(
            (privacy.uniform(0, duration_s), privacy.choice([7.0, 12.0]))
            for _ in range(privacy.random() < 0.1)
        ),
    )
    if is_mixed and (runs := Random(f"runs {seed}")).random() < RUN_PROBABILITY:
        at_s, count = runs.uniform(0, duration_s), schedule.parameter_count
        times_s = [at_s, min(duration_s, at_s + runs.choice([0.01, 0.5, 5]))][: runs.randint(1, 2)]
        sizes = (count, count // 2, count + 8)
        schedule = replace(schedule, run_changes=tuple((t, runs.choice(sizes)) for t in times_s))
    [settings] = privacy.choices(list(PRIVACY_WEIGHTS), list(PRIVACY_WEIGHTS.values()))
    depths = schedule.lookahead_depth, *dict(schedule.lookahead_changes).values()
    if settings.enabled or "auto" not in depths:
        schedule = replace(schedule, privacy=settings)
    if (
        schedule.lookahead_depth
        and site_count in SLOW_LINK_SITE_COUNTS
        and lookahead.random() < 0.2
    ):
        return _add_slow_links(lookahead, schedule)
    return schedule


def _add_slow_links(random: Random, schedule: Schedule) -> Schedule:
    """Make the uplinks of two to four sites too slow for the diffs that lookahead produces."""
    scenario = schedule.scenario
    period_s = scenario.train_ms / 1000 / (schedule.training.get_lookahead_depth(0) + 1)
    sites = list(scenario.sites)
    for index in random.sample(range(len(sites)), random.randint(2, 4)):
        rate = max(LARGE_DIFF_MBIT / period_s / random.uniform(1.1, 3), MIN_SLOW_UPLINK_MBIT_S)
        sites[index] = replace(sites[index], uplink_mbit_s=rate)
    scenario = replace(scenario, sites=tuple(sites))
    return replace(schedule, scenario=scenario, parameter_count=LARGE_PARAMETER_COUNT)


def draw_topology(
    random: Random, site_count: int
) -> tuple[tuple[ScenarioSite, ...], tuple[ScenarioLink, ...]]:
    """Return a ring of all sites with random chords, most of which stay within a region."""
    region_count = 6 if site_count >= LARGE_SITE_COUNT else random.choice([1, 3, 4, 4, 6])
    regions = [index * region_count // site_count for index in range(site_count)]
    sites = tuple(
        ScenarioSite(
            f"s{index:03}",
            f"r{region}",
            note_count=20_000,
            uplink_mbit_s=random.choice([20, 50, 100, 300, 1000]),
            slowdown=random.choices([1.0, 2.0, 10.0], [20, 3, 1])[0],
        )
        for index, region in enumerate(regions)
    )
    pairs = [(index, (index + 1) % site_count) for index in range(site_count)]
    for index, region in enumerate(regions):
        local = [other for other in range(site_count) if regions[other] == region]
        pairs.append((index, random.choice(local)))
        if random.random() < max(0.15, 8 / site_count):
            pairs.append((index, random.randrange(site_count)))
    links = tuple(
        ScenarioLink(
            sites[a].id,
            sites[b].id,
            rtt_ms=random.uniform(4, 20) if regions[a] == regions[b] else random.uniform(30, 70),
        )
        for a, b in sorted({(min(pair), max(pair)) for pair in pairs if pair[0] != pair[1]})
    )
    return sites, links


def _add_fleet_faults(
    random: Random, faults: tuple[SimulatedFault, ...], duration_s: float
) -> tuple[SimulatedFault, ...]:
    """Mix outages of the fleet with changes of membership, and with all or a few of `faults`."""
    kinds: tuple[FaultKind, ...] = (*FLEET_KINDS, "blackout", "add_site", "remove_site", "wipe")
    kinds = tuple(random.sample(kinds, random.randint(2, 6)))
    drawn = draw_faults(random, kinds, duration_s - FLEET_START_S)
    # Further permanent losses mostly end in a pause, during which the later faults test little.
    losses = [replace(item, repeat_count=0) for item in drawn if item.kind in LOSS_TARGETS]
    others = [item for item in drawn if item.kind not in LOSS_TARGETS]
    others = random.sample(others, min(len(others), random.choice([2, 4, 16])))
    added = [
        replace(item, at_s=item.at_s + FLEET_START_S)
        for item in (*losses[: random.choice([1, 1, 2])], *others)
    ]
    kept = random.sample(faults, random.choice([0, 3, len(faults)]))
    return tuple(sorted((*kept, *added), key=lambda fault: fault.at_s))


def draw_faults(
    random: Random, kinds: tuple[FaultKind, ...] | None, duration_s: float
) -> tuple[SimulatedFault, ...]:
    is_mixed = kinds is None
    kinds = kinds or (
        *random.sample(OVERLAPPING_KINDS, random.randint(2, 8)),
        *random.sample(TOKEN_LOSS_KINDS, 2),
        *random.sample(RESTORE_KINDS, random.choice([0, 0, 1, 2])),
    )
    faults: list[SimulatedFault] = []
    for _ in range(random.randint(3, 16)):
        kind = random.choice(kinds)
        target = random.choices(list(TARGET_WEIGHTS), list(TARGET_WEIGHTS.values()))[0]
        if kind in ("wipe", "corrupt_database") and random.random() < 0.6:
            # Larger targets mostly end in a pause, during which the later faults test little.
            target = random.choice(("holder", "receiver", "acceptor", "three_acceptors"))
        elif kind in LOSS_TARGETS:
            target = random.choice(LOSS_TARGETS[kind])
        at_s = random.uniform(0, duration_s * (0.4 if kind == "outage" else 1))
        if faults and random.random() < 0.4:
            # Bursts put a fault into the recovery from the previous one.
            at_s = min(
                duration_s, faults[-1].at_s + random.choice([0.05, 0.5, 3]) * random.random()
            )
        is_permanent = kind in LOSS_TARGETS or (kind in PERMANENT_KINDS and random.random() < 0.08)
        length_s = random.choice([0.1, 0.5, 2, 4, 8]) * random.uniform(0.3, 1.2)
        trigger = random.choice(TRIGGERS) if random.random() < 0.5 else None
        if trigger is not None:
            at_s *= 0.7
        is_repeatable = trigger is not None and length_s < 6 and kind not in ("recover", "outage")
        repeat_count = random.choice([0, 0, 2, 6]) if is_repeatable else 0
        faults.append(
            SimulatedFault(
                at_s, kind, target, None if is_permanent else length_s, trigger, repeat_count
            )
        )
    if is_mixed and random.random() < RESTORE_ALL_PROBABILITY:
        faults.append(SimulatedFault(duration_s, "restore_all", "all", None))
    return tuple(sorted(faults, key=lambda fault: fault.at_s))
