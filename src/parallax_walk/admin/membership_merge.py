"""Merges the sites and links of two manifests. Sites are matched by id, not by index."""

from collections.abc import Sequence
from itertools import zip_longest

from msgspec.structs import asdict, replace

from parallax_walk.admin.topology import list_disconnected_sites, propose_neighbors
from parallax_walk.config.manifest import Link, Manifest, Site
from parallax_walk.config.manifest_validation import RETIRED_INDEX_PREFIX, is_retired_index


def get_sites_by_id(manifest: Manifest | None) -> dict[str, Site]:
    sites = manifest.sites if manifest else ()
    return {site.site_id: site for site in sites if not is_retired_index(site)}


def merge_sites(kept: Manifest, incoming: Manifest, base: Manifest | None) -> tuple[Site, ...]:
    """An index that the histories gave to different sites is retired, and both get new ones."""
    merged, originals = get_sites_by_id(kept), get_sites_by_id(base)
    for site_id, site in get_sites_by_id(incoming).items():
        merged[site_id] = _merge_site(merged.get(site_id, site), site, originals.get(site_id))
    sites = []
    for index, (own, other) in enumerate(zip_longest(kept.sites, incoming.sites)):
        own, other = own or other, other or own
        if own.site_id == other.site_id and not is_retired_index(own):
            sites.append(merged.pop(own.site_id))
        else:
            site = _merge_site(own, other, None)
            sites.append(replace(site, site_id=f"{RETIRED_INDEX_PREFIX}{index}", removed=True))
    return tuple(
        _count_move(site, index, (kept, incoming))
        for index, site in enumerate((*sites, *merged.values()))
    )


def _count_move(site: Site, index: int, parents: Sequence[Manifest]) -> Site:
    is_moved = any(
        other.site_id == site.site_id and other_index != index
        for parent in parents
        for other_index, other in enumerate(parent.sites)
    )
    return replace(site, move_count=site.move_count + is_moved)


def _merge_site(kept: Site, incoming: Site, original: Site | None) -> Site:
    is_incoming_newer = set(kept.public_keys) < set(incoming.public_keys)
    older, newer = (kept, incoming) if is_incoming_newer else (incoming, kept)
    retired_keys = [key for key in older.public_keys if key not in newer.public_keys]
    # `kept` wins only in the fields that it has changed itself.
    adopted = {
        name: value
        for name, value in asdict(incoming).items()
        if original and getattr(kept, name) == getattr(original, name)
    }
    return replace(
        replace(kept, **adopted),
        public_keys=(*retired_keys, *newer.public_keys),
        removed=kept.removed or incoming.removed,
        move_count=max(kept.move_count, incoming.move_count),
    )


def has_same_description(first: Site, second: Site) -> bool:
    return second == replace(
        first, public_keys=second.public_keys, removed=second.removed, move_count=second.move_count
    )


def merge_links(kept: Manifest, incoming: Manifest, sites: Sequence[Site]) -> tuple[Link, ...]:
    """Return the links of `kept` and of added sites, and others where a member would be cut off."""
    links, others = _renumber_links(kept, sites), _renumber_links(incoming, sites)
    disconnected = list_disconnected_sites(sites, list(links.values()))
    links |= {
        ends: link for ends, link in others.items() if ends & disconnected and ends not in links
    }
    while disconnected := list_disconnected_sites(sites, list(links.values())):
        # A site with an address can be linked to any other.
        index = min(disconnected, key=lambda index: (sites[index].address is None, index))
        candidates = [
            replace(site, removed=True) if other in disconnected - {index} else site
            for other, site in enumerate(sites)
        ]
        neighbors = propose_neighbors(candidates, list(links.values()), index)
        if not neighbors:
            break
        links |= {frozenset((other, index)): Link(other, index) for other in neighbors}
    return tuple(links.values())


def _renumber_links(manifest: Manifest, sites: Sequence[Site]) -> dict[frozenset[int], Link]:
    """Return the links of `manifest` that the members of `sites` can use, by their ends."""
    indexes = {site.site_id: index for index, site in enumerate(sites) if not site.removed}
    links = {}
    for link in manifest.links:
        a, b = (indexes.get(manifest.sites[end].site_id) for end in (link.a, link.b))
        if a is not None and b is not None and (sites[a].address or sites[b].address):
            links[frozenset((a, b))] = replace(link, a=a, b=b)
    return links
