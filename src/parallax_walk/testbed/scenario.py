"""The scenario file: sites, links, load and fault schedule of one testbed run."""

from collections import Counter
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from parallax_walk.errors import ConfigurationError

Positive = Annotated[float, msgspec.Meta(gt=0)]
NonNegative = Annotated[float, msgspec.Meta(ge=0)]
FaultKind = Literal[
    "kill",
    "reboot",
    "power_loss",
    "pause",
    "wipe",
    "restore",
    "disk_full",
    "partition",
    "link_down",
]
NETWORK_FAULT_KINDS = ("partition", "link_down")
ROLE_TARGETS = ("@holder", "@receiver", "@previous", "@holder_region", "@quorum", "@all")
REGION_PREFIX = "@region:"
MAX_SITE_COUNT = 50_000


class ScenarioSite(msgspec.Struct, frozen=True):
    id: str
    region: str
    note_count: Annotated[int, msgspec.Meta(ge=1)]
    uplink_mbit_s: Positive | None = None
    slowdown: Positive = 1.0


class ScenarioLink(msgspec.Struct, frozen=True):
    a: str
    b: str
    mbit_s: Positive | None = None
    rtt_ms: NonNegative = 0.0


class Readers(msgspec.Struct, frozen=True):
    count: Annotated[int, msgspec.Meta(ge=0)] = 0
    requests_per_s: NonNegative = 0.0
    zipf_s: NonNegative = 1.1
    switch_probability: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.2


class Fault(msgspec.Struct, frozen=True):
    at_s: NonNegative
    kind: FaultKind
    targets: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    duration_s: NonNegative | None = None
    snapshot_at_s: NonNegative | None = None
    one_way: bool = False


class Scenario(msgspec.Struct, frozen=True):
    duration_s: Positive
    adapter_mb: Positive
    train_ms: NonNegative
    sites: Annotated[
        tuple[ScenarioSite, ...], msgspec.Meta(min_length=1, max_length=MAX_SITE_COUNT)
    ]
    links: tuple[ScenarioLink, ...]
    name: str = "scenario"
    private: bool = False
    seed: Annotated[int, msgspec.Meta(ge=0)] = 0
    data_skew_alpha: Positive = 0.1
    publish_interval_s: Positive = 120.0
    readers: Readers = Readers()
    faults: tuple[Fault, ...] = ()

    def get_visit_s(self, site: ScenarioSite) -> float:
        return self.train_ms * site.slowdown / 1000

    def get_region_sites(self, region: str) -> list[str]:
        return [site.id for site in self.sites if site.region == region]


def load_scenario(path: Path, duration_s: float | None = None) -> Scenario:
    try:
        scenario = msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=Scenario)
        validate_scenario(scenario)
    except (msgspec.DecodeError, UnicodeDecodeError, ConfigurationError) as error:
        raise ConfigurationError(f"invalid scenario {path}: {error}") from error
    return msgspec.structs.replace(scenario, duration_s=duration_s or scenario.duration_s)


def validate_scenario(scenario: Scenario) -> None:
    site_ids = Counter(site.id for site in scenario.sites)
    for site_id, count in site_ids.items():
        if count > 1:
            raise ConfigurationError(f"site id {site_id!r} occurs {count} times")
    pairs: set[frozenset[str]] = set()
    for link in scenario.links:
        pair = frozenset((link.a, link.b))
        if len(pair) != 2 or not pair <= site_ids.keys():
            raise ConfigurationError(f"link {link.a}-{link.b} must join two listed sites")
        if pair in pairs:
            raise ConfigurationError(f"link {link.a}-{link.b} is listed twice")
        pairs.add(pair)
    component_count = len(find_components(list(site_ids), [(x.a, x.b) for x in scenario.links]))
    if component_count > 1:
        raise ConfigurationError(f"links leave the sites in {component_count} components")
    targets = {*site_ids, *ROLE_TARGETS, *(REGION_PREFIX + site.region for site in scenario.sites)}
    for index, fault in enumerate(scenario.faults):
        for target in fault.targets:
            if target not in targets:
                raise ConfigurationError(f"faults[{index}] has the unknown target {target!r}")
        if fault.kind == "link_down" and len(fault.targets) != 2:
            raise ConfigurationError(f"faults[{index}]: link_down needs exactly two targets")
        if fault.kind == "restore" and (
            fault.snapshot_at_s is None or fault.snapshot_at_s > fault.at_s
        ):
            raise ConfigurationError(f"faults[{index}]: restore needs snapshot_at_s <= at_s")


def find_components(site_ids: list[str], pairs: list[tuple[str, str]]) -> list[set[str]]:
    """Return the connected components, largest first. Pairs with other sites are ignored."""
    components = {site_id: {site_id} for site_id in site_ids}
    for a, b in pairs:
        if a in components and b in components and components[a] is not components[b]:
            smaller, larger = sorted((components[a], components[b]), key=len)
            larger |= smaller
            components.update(dict.fromkeys(smaller, larger))
    distinct = {id(component): component for component in components.values()}
    return sorted(distinct.values(), key=len, reverse=True)


def create_scenario(site_count: int = 8, region_count: int = 4, **overrides: Any) -> Scenario:
    """Return a scenario without link caps. Each site links to those 1 and 3 indexes away."""
    sites = tuple(
        ScenarioSite(f"s{index:03}", f"r{index % region_count}", note_count=20_000)
        for index in range(site_count)
    )
    pairs = {
        tuple(sorted((index, (index + offset) % site_count)))
        for index in range(site_count)
        for offset in (1, 3)
    }
    links = tuple(ScenarioLink(sites[a].id, sites[b].id) for a, b in sorted(pairs) if a != b)
    scenario = Scenario(
        name="local",
        duration_s=30.0,
        adapter_mb=0.1,
        train_ms=50.0,
        publish_interval_s=1.0,
        sites=sites,
        links=links,
    )
    return msgspec.structs.replace(scenario, **overrides)
