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
    conflicting = [
        other
        for other in sorted(others, key=lambda manifest: manifest.serial)
        if other.identifier != merged.identifier and not is_descendant(merged, other)
    ]
    if not conflicting:
        raise ConfigurationError(f"manifest {merged.serial} already replaces these; push it")
    for incoming in conflicting:
        # A copy that is merely out of date has no changes of its own to keep.
        merged = incoming if is_descendant(incoming, merged) else merge_manifests(merged, incoming)
    warnings = [
        warning for incoming in conflicting for warning in _describe_undone(merged, incoming)
    ]
    return authority.sign_successor(merged, conflicting), warnings


def _describe_undone(merged: Manifest, incoming: Manifest) -> Iterator[str]:
    kept_settings, incoming_settings = (
        list(format_assignments(msgspec.to_builtins(get_settings(item))))
        for item in (merged, incoming)
    )
    for setting in incoming_settings:
        if setting not in kept_settings:
            yield f"{setting} of manifest {incoming.identifier} is dropped"
    for kept, other in zip(merged.sites, incoming.sites, strict=False):
        if kept.site_id != other.site_id:
            yield f"{kept.site_id} and {other.site_id} were added at one index; enrol both again"
        elif replace(other, public_keys=kept.public_keys, removed=kept.removed) != kept:
            yield f"manifest {incoming.identifier} describes {kept.site_id} differently"
    for name in ("links", "evaluation_texts", "rollback"):
        if getattr(merged, name) != getattr(incoming, name):
            yield f"manifest {incoming.identifier} differs in its {name.replace('_', ' ')}"


def merge_manifests(kept: Manifest, incoming: Manifest) -> Manifest:
    """Return `kept` with the changes of `incoming` that no later manifest may undo.

    Those are revocations, removals, keys, added sites and recoveries. Settings stay as in `kept`.
    """
    sites = tuple(
        _merge_sites(own, other) if own and other else own or other
        for own, other in zip_longest(kept.sites, incoming.sites)
    )
    added_links = [link for link in incoming.links if max(link.a, link.b) >= len(kept.sites)]
    links = tuple(
        link
        for link in (*kept.links, *added_links)
        if not sites[link.a].removed and not sites[link.b].removed
    )
    recovered = max(kept, incoming, key=lambda manifest: manifest.started_generation)
    return replace(
        revoke_certificates(
            kept, incoming.revoked_certificate_serials, incoming.revoked_public_keys
        ),
        sites=sites,
        links=links,
        generation=max(kept.generation, incoming.generation),
        recovery=recovered.recovery,
        earlier_recovery_positions=recovered.earlier_recovery_positions,
    )


def _merge_sites(kept: Site, incoming: Site) -> Site:
    """An index that the two histories gave to different sites is retired."""
    is_incoming_newer = set(kept.public_keys) < set(incoming.public_keys)
    older, newer = (kept, incoming) if is_incoming_newer else (incoming, kept)
    retired_keys = [key for key in older.public_keys if key not in newer.public_keys]
    return replace(
        kept,
        public_keys=(*retired_keys, *newer.public_keys),
        removed=kept.removed or incoming.removed or kept.site_id != incoming.site_id,
    )
