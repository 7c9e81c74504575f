"""Ends a conflict with a manifest of a retired CA key, without adopting any of its changes."""

from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from parallax_walk.admin.membership_merge import get_sites_by_id, has_same_description
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.manifest_validation import RETIRED_INDEX_PREFIX

# Their differences are described site by site, or follow from other fields.
_DERIVED_FIELDS = frozenset(
    ("sites", "certificates", "earlier_recovery_positions", "conflicting_recoveries")
)


def describe_changes(kept: Manifest, merged: Manifest) -> Iterator[str]:
    """Yield each way in which `merged`, the result of a reconciliation, differs from `kept`."""
    kept_sites = get_sites_by_id(kept)
    for site_id, site in get_sites_by_id(merged).items():
        if (own := kept_sites.get(site_id)) is None:
            yield f"adds {site_id}"
            continue
        if site.removed != own.removed:
            yield f"removes {site_id}"
        if site.public_keys != own.public_keys:
            yield f"gives {site_id} another key"
        if not has_same_description(own, site):
            yield f"changes the address, region or uplink of {site_id}"
    for name, value in msgspec.structs.asdict(merged).items():
        if name not in _DERIVED_FIELDS and value != getattr(kept, name):
            yield f"changes the {name.replace('_', ' ')}"


def retire_added_indexes(kept: Manifest, discarded: Manifest) -> Manifest:
    """Return `kept` with the further site indexes of `discarded`, which no site gets again."""
    retired = (
        replace(site, site_id=f"{RETIRED_INDEX_PREFIX}{index}", removed=True)
        for index, site in enumerate(discarded.sites)
        if index >= len(kept.sites)
    )
    return replace(kept, sites=(*kept.sites, *retired))
