"""The structural rules that a manifest must satisfy before it is signed."""

import math
import re
from collections.abc import Sequence

from parallax_walk.config.addresses import parse_address
from parallax_walk.config.evaluation import validate_evaluation_texts
from parallax_walk.config.manifest import Link, Manifest, Site, WalkSettings
from parallax_walk.errors import ConfigurationError

MIN_MEMBER_COUNT = 3
# Names an index that two copies of the authority gave to different sites.
RETIRED_INDEX_PREFIX = "retired-index-"

# A site id is a certificate's common name, which is limited to 64 characters, and a file name.
_SITE_ID_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")


def validate_manifest(manifest: Manifest) -> None:
    validate_sites(manifest.sites)
    validate_links(manifest.sites, manifest.links)
    _validate_walk_settings(manifest.walk, len(manifest.sites))
    validate_evaluation_texts(manifest.evaluation_texts)
    if manifest.training.privacy.run_id != manifest.run.run_id:
        raise ConfigurationError(
            "training.privacy.run_id is set only by `parallax consortium start-run`"
        )
    owners: dict[bytes, str] = {}
    for site in manifest.sites:
        if is_retired_index(site):
            continue
        if not site.public_keys:
            raise ConfigurationError(f"site {site.site_id} has no public key")
        for key in site.public_keys:
            if owners.setdefault(key, site.site_id) != site.site_id:
                raise ConfigurationError(f"sites {owners[key]} and {site.site_id} share a key")


def is_retired_index(site: Site) -> bool:
    """Such an entry only verifies old votes. Its sites have other indexes, with the same keys."""
    return site.removed and site.site_id.startswith(RETIRED_INDEX_PREFIX)


def validate_site_id(site_id: str) -> None:
    if not _SITE_ID_PATTERN.fullmatch(site_id):
        raise ConfigurationError(
            f"site id {site_id!r} must have 1 to 64 ASCII letters, digits, '.', '_' or '-', "
            "and start with a letter or digit"
        )


def validate_sites(sites: Sequence[Site]) -> None:
    site_ids: set[str] = set()
    for site in sites:
        validate_site_id(site.site_id)
        if site.site_id.lower() in site_ids:
            raise ConfigurationError(f"site id {site.site_id} is listed twice")
        site_ids.add(site.site_id.lower())
        if not site.region:
            raise ConfigurationError(f"site {site.site_id} has no region")
        if site.address is not None:
            parse_address(site.address)
        _check_positive(f"uplink_mbit_s of {site.site_id}", site.uplink_mbit_s)
    member_count = sum(not site.removed for site in sites)
    if member_count < MIN_MEMBER_COUNT:
        raise ConfigurationError(
            f"a consortium needs at least {MIN_MEMBER_COUNT} members, got {member_count}"
        )


def validate_links(sites: Sequence[Site], links: Sequence[Link]) -> None:
    pairs: set[frozenset[int]] = set()
    for link in links:
        if not (0 <= link.a < len(sites) and 0 <= link.b < len(sites)):
            raise ConfigurationError(f"link ({link.a}, {link.b}) names an unknown site index")
        name = f"link between {sites[link.a].site_id} and {sites[link.b].site_id}"
        pair = frozenset((link.a, link.b))
        if link.a == link.b:
            raise ConfigurationError(f"the {name} connects a site to itself")
        if pair in pairs:
            raise ConfigurationError(f"the {name} is listed twice")
        pairs.add(pair)
        _check_positive(f"mbit_s of the {name}", link.mbit_s)
        if not 0 <= link.rtt_ms < math.inf:
            raise ConfigurationError(f"rtt_ms of the {name} must be at least 0, got {link.rtt_ms}")


def _validate_walk_settings(walk: WalkSettings, site_count: int) -> None:
    for name in (
        "publish_interval_s",
        "visit_deadline_s",
        "start_site_count",
        "max_slots_in_flight",
    ):
        _check_positive(f"walk.{name}", getattr(walk, name))
    if walk.max_prefetch_depth < 0:
        raise ConfigurationError(
            f"walk.max_prefetch_depth must be at least 0, got {walk.max_prefetch_depth}"
        )
    if walk.start_site_count is not None and walk.start_site_count > site_count:
        raise ConfigurationError(
            f"walk.start_site_count is {walk.start_site_count}, above the {site_count} sites"
        )


def _check_positive(name: str, value: float | None) -> None:
    if value is not None and not 0 < value < math.inf:
        raise ConfigurationError(f"{name} must be a positive finite number, got {value}")
