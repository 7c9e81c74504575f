"""Merges the manifests that two copies of the authority directory signed."""

from collections.abc import Iterator, Sequence
from itertools import zip_longest

import msgspec
from msgspec.structs import replace

from parallax_walk.admin.authority import Authority
from parallax_walk.admin.changes import format_assignments, get_settings, revoke_certificates
from parallax_walk.config.manifest import Manifest, Site
from parallax_walk.config.manifest_lineage import is_descendant
from parallax_walk.errors import ConfigurationError


def sign_reconciliation(
    authority: Authority, others: Sequence[Manifest]
) -> tuple[Manifest, list[str]]:
    """Sign a descendant of `others`. Return it, and a warning for each change that it undoes."""
    merged = authority.load_manifest()
    rivals = [
        other
        for other in sorted(others, key=lambda manifest: manifest.serial)
        if other.identifier != merged.identifier and not is_descendant(merged, other)
    ]
    if not rivals:
        raise ConfigurationError(f"manifest {merged.serial} already replaces these; push it")
    for rival in rivals:
        # A copy that is merely out of date has no changes of its own to keep.
        merged = rival if is_descendant(rival, merged) else merge_manifests(merged, rival)
    warnings = [warning for rival in rivals for warning in _describe_undone(merged, rival)]
    return authority.sign_successor(merged, rivals), warnings


def _describe_undone(merged: Manifest, rival: Manifest) -> Iterator[str]:
    kept_settings, rival_settings = (
        list(format_assignments(msgspec.to_builtins(get_settings(item))))
        for item in (merged, rival)
    )
    for setting in rival_settings:
        if setting not in kept_settings:
            yield f"{setting} of manifest {rival.identifier} is dropped"
    for kept, other in zip(merged.sites, rival.sites, strict=False):
        if kept.site_id != other.site_id:
            yield f"{kept.site_id} and {other.site_id} were added at one index; enrol both again"
        elif replace(other, public_keys=kept.public_keys, removed=kept.removed) != kept:
            yield f"manifest {rival.identifier} describes {kept.site_id} differently"
    for name in ("links", "evaluation_texts", "rollback"):
        if getattr(merged, name) != getattr(rival, name):
            yield f"manifest {rival.identifier} differs in its {name.replace('_', ' ')}"


def merge_manifests(kept: Manifest, rival: Manifest) -> Manifest:
    """Return `kept` with the changes of `rival` that no later manifest may undo.

    Those are revocations, removals, keys, added sites and recoveries. Settings stay as in `kept`.
    """
    sites = tuple(
        _merge_sites(own, other) if own and other else own or other
        for own, other in zip_longest(kept.sites, rival.sites)
    )
    added_links = [link for link in rival.links if max(link.a, link.b) >= len(kept.sites)]
    links = tuple(
        link
        for link in (*kept.links, *added_links)
        if not sites[link.a].removed and not sites[link.b].removed
    )
    recoveries = [item.recovery for item in (kept, rival) if item.recovery is not None]
    return replace(
        revoke_certificates(kept, rival.revoked_certificate_serials, rival.revoked_public_keys),
        sites=sites,
        links=links,
        generation=max(kept.generation, rival.generation),
        recovery=max(recoveries, key=lambda entry: entry.record.generation, default=None),
    )


def _merge_sites(kept: Site, rival: Site) -> Site:
    """An index that the two histories gave to different sites is retired."""
    is_rival_newer = set(kept.public_keys) < set(rival.public_keys)
    older, newer = (kept, rival) if is_rival_newer else (rival, kept)
    retired_keys = [key for key in older.public_keys if key not in newer.public_keys]
    return replace(
        kept,
        public_keys=(*retired_keys, *newer.public_keys),
        removed=kept.removed or rival.removed or kept.site_id != rival.site_id,
    )
