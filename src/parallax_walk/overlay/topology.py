"""The link-state database, and the view of the network that follows from it."""

import dataclasses
import math
from typing import Annotated

import msgspec
from blake3 import blake3

from parallax_walk.overlay.connectivity import Connectivity
from parallax_walk.overlay.measured_rates import MeasuredRates
from parallax_walk.protocol.levels import LevelRange
from parallax_walk.protocol.records import Holder, Rank, Voter
from parallax_walk.protocol.reservations import Guarantee
from parallax_walk.walk.link_rates import SiteEdges, find_links_with_slow_detours
from parallax_walk.walk.view import UNSTABLE_DELAY_S, NetworkView


class Advertisement(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One site's state. A higher `(sequence, boot_id)` replaces it."""

    site: int
    sequence: int
    boot_id: int
    voter_id: int
    # That of the newest certificate on disk when the process started.
    boot_rank: Rank
    neighbors: tuple[int, ...] = ()
    is_trainable: bool = False
    is_durable: bool = False
    manifest_serial: int = 0
    has_slow_disk: bool = False
    # The process is suspended repeatedly.
    is_unstable: bool = False
    # The site is trainable again once its slow disk has stored the weights of its last token.
    is_saving: bool = False
    # No site that it asked has the ledger rows that it needs to catch up.
    is_stale: bool = False
    # The site can write, and will be durable once it has caught up.
    is_catching_up: bool = False
    # The neighbors whose control messages have waited for seconds on their links to this site.
    congested_neighbors: tuple[int, ...] = ()
    # The site can write and has not lost its state, so it counts in quorums of members.
    is_witness: bool = False
    # The site's last visit gave a result that no healthy machine can give.
    is_faulty: bool = False
    # The congested neighbors whose links have stayed so for long.
    saturated_neighbors: tuple[int, ...] = ()
    # As an acceptor or learner, the site has recently failed to keep up with the diffs.
    is_lagging: bool = False
    levels: LevelRange = LevelRange(1, 1)
    # The neighbors whose links to this site are far slower than declared, and the true rates.
    slow_links: tuple[tuple[int, Annotated[float, msgspec.Meta(gt=0)]], ...] = ()
    # Later releases put their fields here, because relays drop appended ones. Keep it last.
    extensions: bytes = b""


class AdvertisementExtensions(msgspec.Struct, frozen=True, omit_defaults=True):
    """The contents of `Advertisement.extensions`. Release 0.6.0 advertises none."""

    # This process has found its state wiped or restored, or has spent privacy budget although it
    # had no record after genesis. Otherwise a site without state may be a newly enrolled one.
    may_have_run: bool = False
    # `is_lagging` only passes the role of the coordinator on, and the site still keeps its log.
    is_yielding: bool = False
    # This process requests, sends and stores the snapshots of witness rounds.
    has_snapshots: bool = False
    # The site reports its finished visits, and forwards such reports. See walk/ready_sites.py.
    has_ready_notices: bool = False
    # The guarantee with which this process ran before it could confirm its enrolment.
    provisional_guarantee: Guarantee | None = None


def decode_extensions(advertisement: Advertisement) -> AdvertisementExtensions:
    try:
        return msgspec.msgpack.decode(advertisement.extensions, type=AdvertisementExtensions)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return AdvertisementExtensions()


def _hash_advertisement(advertisement: Advertisement) -> int:
    """Cover only the fields that every relay keeps, so that its copy equals the original."""
    fields = msgspec.structs.astuple(advertisement)[: len(Advertisement.__struct_fields__)]
    return int.from_bytes(blake3(msgspec.msgpack.encode(fields)).digest(length=7))


def rank_advertisement(advertisement: Advertisement) -> tuple[int, int, int]:
    """The hash breaks a tie, so a false copy either loses or reaches its site, which outbids it."""
    return advertisement.sequence, advertisement.boot_id, _hash_advertisement(advertisement)


class Topology:
    """A link is live only while both of its ends advertise it."""

    def __init__(self, site: int, static_view: NetworkView) -> None:
        self._site = site
        self.advertisements: dict[int, Advertisement] = {}
        # Equal on two sites whose databases are equal.
        self.digest = 0
        # The sites whose advertisements say so, reachable or not.
        self._trainable: set[int] = set()
        self._durable: set[int] = set()
        self._saving: set[int] = set()
        self._witnesses: set[int] = set()
        self._sites_without_notices: set[int] = set()
        self._congested_sites: set[int] = set()
        self._new_guarantees: dict[int, Guarantee] = {}
        # By site, the hash of its advertisement.
        self._hashes: dict[int, int] = {}
        self._reachable_witnesses: frozenset[int] = frozenset()
        self._measured = MeasuredRates()
        self.set_static_view(static_view)

    def set_static_view(self, static_view: NetworkView) -> None:
        self.static_view = static_view
        self._edges = list(static_view.edges)
        self._stale_sites = set(range(len(self._edges)))
        self._connectivity = Connectivity(self._site)
        self._reachable = static_view.members & {self._site}
        self._view = self._ready_view = static_view
        # The second is set unless the view's sets of sites are still right.
        self._is_view_stale = self._are_sets_stale = True

    def merge(self, advertisement: Advertisement) -> bool:
        """Store `advertisement` and return True if it is newer than the known one."""
        site = advertisement.site
        known = self.advertisements.get(site)
        if known is not None:
            if advertisement.sequence < known.sequence or advertisement == known:
                return False
            if advertisement.sequence == known.sequence and rank_advertisement(
                advertisement
            ) <= rank_advertisement(known):
                return False
        old_hash, self._hashes[site] = self._hashes.get(site, 0), _hash_advertisement(advertisement)
        self.digest ^= old_hash ^ self._hashes[site]
        self.advertisements[site] = advertisement
        self._is_view_stale = True
        for sites, is_included in (
            (self._trainable, advertisement.is_trainable),
            (self._durable, advertisement.is_durable),
            (self._saving, advertisement.is_saving),
            (self._witnesses, advertisement.is_witness),
        ):
            if is_included != (site in sites):
                sites ^= {site}
                self._are_sets_stale = True
        if known is None or advertisement.extensions != known.extensions:
            self._sites_without_notices.discard(site)
            if not (extensions := decode_extensions(advertisement)).has_ready_notices:
                self._sites_without_notices.add(site)
            if guarantee := extensions.provisional_guarantee:
                self._new_guarantees[site] = guarantee.select_stricter(
                    self._new_guarantees.get(site)
                )
        if advertisement.is_unstable != (known is not None and known.is_unstable):
            self._stale_sites.update(advertisement.neighbors)
        old_congested = known.congested_neighbors if known else ()
        old_saturated = known.saturated_neighbors if known else ()
        if (old_congested, old_saturated) != (
            advertisement.congested_neighbors,
            advertisement.saturated_neighbors,
        ):
            self._stale_sites |= {site, *old_congested, *advertisement.congested_neighbors}
            self._congested_sites.discard(site)
            if advertisement.congested_neighbors:
                self._congested_sites.add(site)
        if advertisement.slow_links != (known.slow_links if known else ()):
            self._measured.set_links(site, advertisement.slow_links)
            self._stale_sites.add(site)
        old_neighbors = known.neighbors if known else ()
        if old_neighbors != advertisement.neighbors:
            self._stale_sites |= {site} | ({*old_neighbors} ^ {*advertisement.neighbors})
        return True

    def get_view(self) -> NetworkView:
        """Return the current view. It is the same object until an advertisement changes.

        Its sets of sites are the same objects while only links change.
        """
        if self._is_view_stale:
            self._is_view_stale = False
            self._view = self._ready_view = view = self._compute_view()
            if saving := view.reachable & self._saving & self.static_view.trainable:
                self._ready_view = dataclasses.replace(view, trainable=view.trainable | saving)
        return self._view

    def get_ready_view(self) -> NetworkView:
        """Like `get_view`, but `trainable` includes the sites that only wait for their disks."""
        self.get_view()
        return self._ready_view

    def get_witnesses(self) -> frozenset[int]:
        """Return the reachable sites that count in quorums of members."""
        self.get_view()
        return self._reachable_witnesses

    def has_ready_notices(self) -> bool:
        """Return whether every reachable site has that extension, which release 0.6.0 lacks."""
        return self._sites_without_notices.isdisjoint(self.get_view().reachable)

    def get_sites_without_extensions(self) -> frozenset[int]:
        """Return the reachable sites of release 0.6.0."""
        return self.get_view().reachable & self._sites_without_notices

    def pop_provisional_guarantees(self) -> dict[int, Guarantee]:
        """Return the newly advertised ones. That of an unknown site waits for its manifest."""
        sites = [site for site in self._new_guarantees if site < len(self._edges)]
        return {site: self._new_guarantees.pop(site) for site in sites}

    def get_measured_rate(self, site: int) -> float:
        """Return the bytes per second of `site` if its links are slow, and otherwise infinity."""
        return self._measured.site_rates.get(site, math.inf)

    def is_impaired(self, site: int) -> bool:
        """Return whether `site` has been measured as too slow for an acceptor's work."""
        item = self.advertisements.get(site)
        is_slow = item is not None and (item.has_slow_disk or item.is_unstable)
        return is_slow or self.has_lagging_log(site) or site in self._measured.site_rates

    def has_lagging_log(self, site: int) -> bool:
        item = self.advertisements.get(site)
        return item is not None and item.is_lagging and not self.is_yielding(site)

    def is_yielding(self, site: int) -> bool:
        item = self.advertisements.get(site)
        return item is not None and decode_extensions(item).is_yielding

    def is_running(self, holder: Holder) -> bool:
        site, boot_id = holder
        return site in self.get_view().reachable and self.advertisements[site].boot_id == boot_id

    def is_present(self, voter: Voter) -> bool:
        item = self.advertisements.get(voter.site)
        is_advertised = item is not None and item.voter_id == voter.voter_id != 0
        return is_advertised and voter.site in self.get_view().reachable

    def get_holder(self, site: int) -> Holder:
        return Holder(site, self.advertisements[site].boot_id)

    def get_voter(self, site: int) -> Voter:
        """Return the last known voter of `site`. Voter id 0, for an unknown site, never votes."""
        advertisement = self.advertisements.get(site)
        return Voter(site, advertisement.voter_id if advertisement else 0)

    def _compute_view(self) -> NetworkView:
        static, known = self.static_view, self.advertisements
        edges, trainable, durable = self._view.edges, self._view.trainable, self._view.durable
        if self._stale_sites:
            sites = [site for site in self._stale_sites if 0 <= site < len(self._edges)]
            for site in sites:
                neighbors = known[site].neighbors if site in known else ()
                self._edges[site] = tuple(
                    edge._replace(delay_s=UNSTABLE_DELAY_S)
                    if known[edge.neighbor].is_unstable
                    else edge
                    for edge in static.edges[site]
                    if edge.neighbor in neighbors
                    and edge.neighbor in known
                    and site in known[edge.neighbor].neighbors
                )
            if self._connectivity.update_sites(self._edges, sites):
                self._reachable = static.members.intersection(self._connectivity.depths)
                self._are_sets_stale = True
            self._stale_sites.clear()
            edges = self._measured.limit_edges(
                self._penalize_congested_edges(), static.snapshot_size
            )
        reachable = self._reachable
        if self._are_sets_stale:
            self._are_sets_stale = False
            trainable = reachable & self._trainable & static.trainable
            durable = reachable & self._durable
            self._reachable_witnesses = reachable & self._witnesses
        return NetworkView(
            regions=static.regions,
            uplink_bytes_per_s=static.uplink_bytes_per_s,
            edges=edges,
            members=static.members,
            reachable=reachable,
            trainable=trainable,
            durable=durable,
            snapshot_size=static.snapshot_size,
        )

    def _penalize_congested_edges(self) -> SiteEdges:
        """Return the live edges, with a delay on links that both ends advertise as congested.

        The advertisement outlasts the congestion, so it moves paths to a backup link only if the
        congestion has lasted.
        """
        advertised = {
            (site, neighbor)
            for site in self._congested_sites
            for neighbor in self.advertisements[site].congested_neighbors
        }
        links = {
            (site, neighbor) for site, neighbor in advertised if (neighbor, site) in advertised
        }
        if not links:
            return tuple(self._edges)
        size = self.static_view.snapshot_size
        links -= {
            (site, neighbor)
            for site, neighbor in find_links_with_slow_detours(self._edges, links, size)
            if neighbor not in self.advertisements[site].saturated_neighbors
            and site not in self.advertisements[neighbor].saturated_neighbors
        }
        edges = list(self._edges)
        for site in {site for site, _ in links if site < len(edges)}:
            edges[site] = tuple(
                edge._replace(delay_s=UNSTABLE_DELAY_S) if (site, edge.neighbor) in links else edge
                for edge in edges[site]
            )
        return tuple(edges)
