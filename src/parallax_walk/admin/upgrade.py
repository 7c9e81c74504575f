"""Which members would go on at a new protocol level."""

from collections.abc import Sequence

import msgspec

from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol import levels
from parallax_walk.status import SiteStatus


class Readiness(msgspec.Struct, frozen=True):
    member_count: int
    required_count: int
    capable_count: int
    # Running an older release, and left behind until they install the new one.
    lagging_sites: list[str]
    # Running the new release, but connected to the others only through lagging sites.
    disconnected_sites: list[str]
    unreachable_sites: list[str]

    def describe_sites(self, level: int) -> list[str]:
        groups = {
            "Left behind until they install the release": self.lagging_sites,
            "Cut off until a neighbor installs it": self.disconnected_sites,
            "Not reachable now": self.unreachable_sites,
        }
        return [
            f"{self.capable_count} of {self.member_count} members are connected and support level "
            f"{level}, which needs {self.required_count}.",
            *(f"{label}: {', '.join(sites)}" for label, sites in groups.items() if sites),
        ]


def check_readiness(sites: Sequence[SiteStatus], level: int) -> Readiness:
    """Raise ConfigurationError unless enough of `sites` could activate `level` now."""
    reachable = {site.site_id for site in sites if site.is_reachable}
    neighbors = {
        site.site_id: site.live_neighbors
        for site in sites
        if site.is_reachable and levels.LevelRange(*site.protocol_levels or (0, 0)).has_level(level)
    }
    capable = levels.find_largest_component(neighbors)
    readiness = Readiness(
        member_count=len(sites),
        required_count=levels.get_activation_quorum_size(len(sites)),
        capable_count=len(capable),
        lagging_sites=sorted(reachable - neighbors.keys()),
        disconnected_sites=sorted(neighbors.keys() - capable),
        unreachable_sites=sorted(site.site_id for site in sites if not site.is_reachable),
    )
    if readiness.capable_count < readiness.required_count:
        raise ConfigurationError(
            "\n".join(["nothing was signed.", *readiness.describe_sites(level)])
        )
    return readiness
