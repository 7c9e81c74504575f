"""The network as the manifest declares it, with every member and link up."""

from parallax_walk.config.manifest import Manifest
from parallax_walk.walk.link_rates import find_too_slow_sites
from parallax_walk.walk.view import Edge, NetworkView

UNDECLARED_RATE_MBIT_S = 10_000.0


def convert_to_bytes_per_s(mbit_s: float | None) -> float:
    return (UNDECLARED_RATE_MBIT_S if mbit_s is None else mbit_s) * 1e6 / 8


def create_static_view(manifest: Manifest) -> NetworkView:
    """Return the view of a network without faults. Removed sites have no edges."""
    members = frozenset(index for index, site in enumerate(manifest.sites) if not site.removed)
    uplinks = tuple(convert_to_bytes_per_s(site.uplink_mbit_s) for site in manifest.sites)
    edges: list[list[Edge]] = [[] for _ in manifest.sites]
    for link in manifest.links:
        if link.a in members and link.b in members:
            bytes_per_s = min(convert_to_bytes_per_s(link.mbit_s), uplinks[link.a], uplinks[link.b])
            delay_s = link.rtt_ms / 2000
            edges[link.a].append(Edge(link.b, delay_s, bytes_per_s))
            edges[link.b].append(Edge(link.a, delay_s, bytes_per_s))
    fast_members = members - find_too_slow_sites(manifest, edges)
    return NetworkView(
        regions=tuple(site.region for site in manifest.sites),
        uplink_bytes_per_s=uplinks,
        edges=tuple(tuple(site_edges) for site_edges in edges),
        members=members,
        reachable=members,
        trainable=fast_members,
        durable=members,
        snapshot_size=manifest.model.parameter_count,
    )
