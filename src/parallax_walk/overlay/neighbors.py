"""A site's neighbors, as the manifest and its own configuration define them."""

from typing import NamedTuple

from parallax_walk.config.manifest import Manifest
from parallax_walk.config.node_config import NodeConfig


class NeighborSpec(NamedTuple):
    """`address` is None if the neighbor cannot be dialed. `mbit_s` includes its uplink's cap."""

    site: int
    site_id: str
    address: str | None
    mbit_s: float | None
    rtt_s: float
    proxy_url: str | None = None


def list_neighbors(config: NodeConfig, manifest: Manifest, site: int) -> list[NeighborSpec]:
    """Return the neighbors of `site` that are members. A removed site has none."""
    neighbors = []
    for link in manifest.links:
        if site not in (link.a, link.b):
            continue
        index = link.a + link.b - site
        peer = manifest.sites[index]
        if not (peer.removed or manifest.sites[site].removed):
            address = config.neighbor_addresses.get(peer.site_id, peer.address)
            mbit_s = min(filter(None, (link.mbit_s, peer.uplink_mbit_s)), default=None)
            proxy_url = None if peer.site_id in config.direct_neighbors else config.proxy_url
            neighbors.append(
                NeighborSpec(index, peer.site_id, address, mbit_s, link.rtt_ms / 1000, proxy_url)
            )
    return neighbors
