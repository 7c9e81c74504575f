"""Proposes links for a site list, and reports the weaknesses of a topology."""

import itertools
import math
import random
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

import msgspec
import networkx
from networkx.algorithms import approximation, connectivity, flow

from parallax_walk.config.addresses import parse_address
from parallax_walk.config.manifest import Link, Site
from parallax_walk.errors import ConfigurationError

MIN_DEGREE = 4
MAX_DEGREE = 12
# Seven acceptors with at most two per region survive the loss of any one region.
MIN_MBIT_S = 1
MIN_REGION_COUNT = 4


class TopologyReport(msgspec.Struct, frozen=True):
    """A topology with `errors` is never signed. One with `warnings` works with less margin."""

    member_count: int
    link_count: int
    region_count: int
    min_degree: int
    max_degree: int
    errors: list[str]
    warnings: list[str]

    def raise_for_errors(self) -> None:
        if self.errors:
            raise ConfigurationError(f"invalid topology: {'; '.join(self.errors)}")


def propose_links(sites: Sequence[Site]) -> list[Link]:
    """Return the same links for the same `sites`.

    Sites that have an address form a ring, ordered by region, in which each links to the next
    two. That graph stays connected without any three sites. Random links between regions then
    shorten the paths, and each outbound-only site attaches to sites that it can dial.
    """
    ring = sorted(
        (index for index, site in enumerate(sites) if site.address is not None),
        key=lambda index: sites[index].region,
    )
    if not ring:
        raise ConfigurationError("no site has an address, so no site can be dialed")
    graph = networkx.empty_graph(len(sites))
    for position, index in enumerate(ring):
        for offset in range(1, min(MIN_DEGREE // 2 + 1, len(ring))):
            graph.add_edge(index, ring[(position + offset) % len(ring)])
    for index, site in enumerate(sites):
        if site.address is None:
            graph.add_edges_from((index, other) for other in _select_neighbors(sites, graph, index))
    shuffled = random.Random(0).sample(ring, len(ring))
    for a, b in zip(shuffled[::2], shuffled[1::2], strict=False):
        if max(graph.degree[a], graph.degree[b]) < MAX_DEGREE:
            graph.add_edge(a, b)
    return [Link(a, b) for a, b in sorted(map(sorted, graph.edges))]


def propose_neighbors(sites: Sequence[Site], links: Sequence[Link], index: int) -> list[int]:
    """Return neighbors for the site at `index`, which has no links yet."""
    return _select_neighbors(sites, _create_graph(sites, links), index)


def list_disconnected_sites(sites: Sequence[Site], links: Sequence[Link]) -> set[int]:
    return _find_disconnected_sites(_create_graph(sites, links))


def check_topology(sites: Sequence[Site], links: Sequence[Link]) -> TopologyReport:
    graph = _create_graph(sites, links)
    degrees = dict(graph.degree)
    region_sizes = Counter(sites[index].region for index in graph)
    errors = [
        f"neither {sites[a].site_id} nor {sites[b].site_id} has an address, so their link "
        "cannot be dialed"
        for a, b in graph.edges
        if sites[a].address is None and sites[b].address is None
    ]
    warnings = _describe_site_list_mistakes(sites, graph)
    min_degree = min(MIN_DEGREE, len(graph) - 1)
    if sparse := [index for index, degree in degrees.items() if degree < min_degree]:
        warnings.append(f"fewer than {min_degree} neighbors: {_format_sites(sites, sparse)}")
    if dense := [index for index, degree in degrees.items() if degree > MAX_DEGREE]:
        warnings.append(f"more than {MAX_DEGREE} neighbors: {_format_sites(sites, dense)}")
    if slow := [index for index in graph if (sites[index].uplink_mbit_s or math.inf) < MIN_MBIT_S]:
        warnings.append(
            f"an uplink below {MIN_MBIT_S} Mb/s may not carry the token in time: "
            f"{_format_sites(sites, slow)}"
        )
    if len(region_sizes) < MIN_REGION_COUNT:
        warnings.append(
            f"the region count is {len(region_sizes)}; with fewer than {MIN_REGION_COUNT} regions, "
            "the loss of one region can pause the walk and destroy saved updates"
        )
    if disconnected := _find_disconnected_sites(graph):
        errors.append(f"no path to the other sites from {_format_sites(sites, disconnected)}")
    else:
        warnings += _describe_weak_cuts(sites, graph, region_sizes)
    return TopologyReport(
        member_count=len(graph),
        link_count=graph.number_of_edges(),
        region_count=len(region_sizes),
        min_degree=min(degrees.values()),
        max_degree=max(degrees.values()),
        errors=errors,
        warnings=warnings,
    )


def _create_graph(sites: Sequence[Site], links: Sequence[Link]) -> networkx.Graph:
    graph = networkx.empty_graph(len(sites))
    graph.add_edges_from((link.a, link.b) for link in links)
    graph.remove_nodes_from(index for index, site in enumerate(sites) if site.removed)
    return graph


def _select_neighbors(sites: Sequence[Site], graph: networkx.Graph, index: int) -> list[int]:
    """Prefer sites with free capacity and a low degree: half in the same region, half outside."""
    site = sites[index]
    candidates = [
        other for other in graph if other != index and (site.address or sites[other].address)
    ]
    neighbors: list[int] = []
    while candidates and len(neighbors) < MIN_DEGREE:
        prefers_same_region = len(neighbors) < MIN_DEGREE // 2
        *_, neighbor = min(
            (
                graph.degree[other] >= MAX_DEGREE,
                (sites[other].region == site.region) != prefers_same_region,
                graph.degree[other],
                other,
            )
            for other in candidates
        )
        candidates.remove(neighbor)
        neighbors.append(neighbor)
    return neighbors


def _describe_site_list_mistakes(sites: Sequence[Site], members: Iterable[int]) -> list[str]:
    """Report region names that differ only in spelling, and addresses that cannot be right."""
    spellings: dict[str, set[str]] = defaultdict(set)
    address_owners: dict[tuple[str, int], list[int]] = defaultdict(list)
    for index in members:
        site = sites[index]
        region = unicodedata.normalize("NFKC", site.region).casefold()
        spellings["".join(filter(str.isalnum, region))].add(site.region)
        if site.address is not None:
            address_owners[parse_address(site.address.lower())].append(index)
    warnings = [
        f"{' and '.join(map(repr, sorted(names)))} count as different regions; "
        "use one spelling if their sites can fail together"
        for names in spellings.values()
        if len(names) > 1
    ]
    for (host, port), owners in address_owners.items():
        names = _format_sites(sites, owners)
        if host in ("0.0.0.0", "::") or port == 0:
            warnings.append(f"the address of {names} is a wildcard, which neighbors cannot dial")
        elif len(owners) > 1:
            warnings.append(f"these sites have the same address: {names}")
    return warnings


def _describe_weak_cuts(
    sites: Sequence[Site], graph: networkx.Graph, regions: Iterable[str]
) -> list[str]:
    warnings = []
    if cut_sites := list(networkx.articulation_points(graph)):
        warnings.append(
            "weak cut: the loss of any one of these sites partitions the network: "
            + _format_sites(sites, cut_sites)
        )
    required_size = min(MIN_DEGREE, len(graph) - 1)
    site_cut = _find_site_cut(graph, required_size)
    if len(site_cut) > 1:
        disconnected = _find_disconnected_sites(graph.subgraph(set(graph) - site_cut))
        warnings.append(
            f"weak cut: the loss of {_format_sites(sites, site_cut)} together disconnects "
            + _format_sites(sites, disconnected)
        )
    # A graph's smallest edge cut is no smaller than its smallest vertex cut.
    has_small_cut = site_cut or any(degree < required_size for _, degree in graph.degree)
    if has_small_cut and len(cut_links := networkx.minimum_edge_cut(graph)) < required_size:
        names = sorted(f"{sites[a].site_id}--{sites[b].site_id}" for a, b in map(sorted, cut_links))
        warnings.append(
            f"weak cut: the loss of these links partitions the network: {', '.join(names)}"
        )
    for region in regions:
        remainder = graph.subgraph(index for index in graph if sites[index].region != region)
        if disconnected := _find_disconnected_sites(remainder):
            warnings.append(
                f"weak cut: the loss of region {region} also disconnects "
                + _format_sites(sites, disconnected)
            )
    return warnings


def _find_site_cut(graph: networkx.Graph, required_size: int) -> set[int]:
    """Return a vertex cut with fewer than `required_size` sites, or an empty set.

    Sites with a lower degree are no endpoints: they have their own warning, and their trivial
    cuts would hide the others. A cut omits one of any `required_size` sources.
    """
    endpoints = [index for index, degree in graph.degree if degree >= required_size]
    endpoints.sort(key=graph.degree, reverse=True)
    auxiliary = connectivity.build_auxiliary_node_connectivity(graph)
    residual = flow.build_residual_network(auxiliary, "capacity")
    for source, target in itertools.product(endpoints[:required_size], endpoints):
        if source == target or graph.has_edge(source, target):
            continue
        # The approximation is a lower bound, and is much faster than a maximum flow.
        if (
            approximation.local_node_connectivity(graph, source, target, required_size)
            < required_size
        ):
            cut = connectivity.minimum_st_node_cut(
                graph, source, target, auxiliary=auxiliary, residual=residual
            )
            if len(cut) < required_size:
                return cut
    return set()


def _find_disconnected_sites(graph: networkx.Graph) -> set[int]:
    """Return the sites outside the largest connected component."""
    return set(graph) - max(networkx.connected_components(graph), key=len, default=set())


def _format_sites(sites: Sequence[Site], indexes: Iterable[int], limit: int = 10) -> str:
    site_ids = [sites[index].site_id for index in sorted(indexes)]
    suffix = f" and {len(site_ids) - limit} more" if len(site_ids) > limit else ""
    return ", ".join(site_ids[:limit]) + suffix
