"""Spreads the guarantees of sites that cannot confirm their enrolment yet, as in a paused walk."""

from collections.abc import Mapping

from parallax_walk.engine.context import Context
from parallax_walk.engine.reservations.messages import ProvisionalGuarantee
from parallax_walk.engine.reservations.stored_table import StoredTable
from parallax_walk.engine.routing.link_state import LinkState
from parallax_walk.protocol.reservation_table import SiteEntry
from parallax_walk.protocol.reservations import Guarantee


class ProvisionalGuarantees:
    """They travel in the batches of advertisements, since at a first start every site has one."""

    def __init__(self, context: Context, link_state: LinkState, stored: StoredTable) -> None:
        self._context = context
        self._link_state = link_state
        self._stored = stored
        self._announced: Guarantee | None = None
        self._notified_sites: frozenset[int] = frozenset()
        context.network.subscribe(ProvisionalGuarantee, self._receive_guarantee)

    def announce_guarantee(self, guarantee: Guarantee) -> None:
        """Callers repeat the call, for the sites of release 0.6.0 that become reachable."""
        if guarantee != self._announced:
            self._announced, self._notified_sites = guarantee, frozenset()
            self._link_state.advertise_extensions(provisional_guarantee=guarantee)
        if sites := self._context.topology.get_sites_without_extensions() - self._notified_sites:
            self._notified_sites |= sites
            self._context.network.multicast(sites, ProvisionalGuarantee(guarantee))

    def poll(self) -> None:
        if guarantees := self._context.topology.pop_provisional_guarantees():
            self._store_guarantees(guarantees)

    def _receive_guarantee(self, origin: int, message: ProvisionalGuarantee) -> None:
        self._store_guarantees({origin: message.guarantee})

    def _store_guarantees(self, guarantees: Mapping[int, Guarantee]) -> None:
        self._stored.add_entries(
            {
                self._context.get_site_id(site): SiteEntry(provisional_guarantee=guarantee)
                for site, guarantee in guarantees.items()
            }
        )
