"""Resolves the targets of a fault, such as `@holder`, to the sites that they name now."""

from collections.abc import Iterable, Sequence

from parallax_walk.testbed.cluster.events import EventLog
from parallax_walk.testbed.scenario import REGION_PREFIX, Scenario


def resolve_targets(
    scenario: Scenario, log: EventLog, targets: Iterable[str], quorum: Sequence[str] = ()
) -> list[str]:
    """Return the distinct site ids. A role that no site has had yet resolves to no site."""
    roles = {"@holder": log.holder, "@receiver": log.receiver, "@previous": log.previous}
    site_ids: list[str | None] = []
    for target in targets:
        if target == "@all":
            site_ids += [site.id for site in scenario.sites]
        elif target == "@quorum":
            site_ids += quorum
        elif target == "@holder_region":
            for site in scenario.sites:
                if site.id == log.holder:
                    site_ids += scenario.get_region_sites(site.region)
        elif target.startswith(REGION_PREFIX):
            site_ids += scenario.get_region_sites(target.removeprefix(REGION_PREFIX))
        else:
            site_ids.append(roles.get(target, target))
    return [site_id for site_id in dict.fromkeys(site_ids) if site_id is not None]
