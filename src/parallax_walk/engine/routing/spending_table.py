"""Every site's privacy spending, which all sites store so that no restore refunds a release.

A link delivers control messages in order, and changes are sent before any status or advertisement.
So a site that has caught up has the table of each site from which it concluded that.
"""

from collections.abc import Callable, Iterable

import msgspec

from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import Spendings
from parallax_walk.engine.replica_view import Writer
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.errors import InvalidMessageError
from parallax_walk.protocol.spending import Spending
from parallax_walk.storage.layout import get_spending_key
from parallax_walk.walk.state import MAX_SITE_COUNT

# A site's entry grows by about 60 bytes with each of its processes, and a frame's size is limited.
MAX_SITES_PER_MESSAGE = 16


class SpendingTable:
    def __init__(self, context: Context, writer: Writer, neighbors: Neighbors) -> None:
        self._context = context
        self._writer = writer
        self._neighbors = neighbors
        self._spendings = {
            site: msgspec.msgpack.decode(value, type=Spending)
            for site in range(len(context.manifest.sites))
            if (value := context.host.disk.store.read_value(get_spending_key(site)))
        }
        self._unsent: dict[int, Spending] = {}
        # Called when a neighbor knows of spending by this site that the table lacked.
        self.on_own_change: Callable[[], None] = lambda: None
        context.network.subscribe(Spendings, self._receive_spendings)

    def get_own_spending(self) -> Spending:
        return self._spendings.get(self._context.site, Spending())

    def announce_spending(self, spending: Spending) -> None:
        """Whatever this site sends from now on reaches each neighbor after `spending`."""
        if self._merge_spending(self._context.site, spending):
            self.send_changes()
            self._start_write()

    def send_own_spending(self, sites: Iterable[int]) -> None:
        """Tell `sites` directly, because an update can be saved before a flooded cost arrives."""
        site = self._context.site
        if site in self._spendings:
            self._context.network.multicast(sites, Spendings({site: self._spendings[site]}))

    def send_table(self, neighbor: int) -> None:
        self._send_spendings([neighbor], self._spendings)

    def send_changes(self) -> None:
        if self._unsent:
            unsent, self._unsent = self._unsent, {}
            self._send_spendings(self._neighbors.list_live(), unsent)

    def _send_spendings(self, neighbors: list[int], spendings: dict[int, Spending]) -> None:
        items = list(spendings.items())
        for start in range(0, len(items), MAX_SITES_PER_MESSAGE):
            message = Spendings(dict(items[start : start + MAX_SITES_PER_MESSAGE]))
            self._context.network.send_to_neighbors(neighbors, message)

    def _receive_spendings(self, origin: int, message: Spendings) -> None:
        items = message.spendings.items()
        if not all(0 <= site < MAX_SITE_COUNT and spending.is_valid for site, spending in items):
            raise InvalidMessageError("a site's spending has a number outside its range")
        changed_sites = [site for site, spending in items if self._merge_spending(site, spending)]
        # An acceptor or a receiver stores the change with its vote or its certificate.
        if origin in changed_sites and origin in self._neighbors.list_live():
            self._start_write()
        if self._context.site in changed_sites:
            self.on_own_change()

    def _merge_spending(self, site: int, spending: Spending) -> bool:
        """Return whether the table has changed."""
        known = self._spendings.get(site, Spending())
        if spending == known or (merged := known.merge_copy(spending)) == known:
            return False
        self._spendings[site] = self._unsent[site] = merged
        self._writer.set_value(get_spending_key(site), msgspec.msgpack.encode(merged))
        return True

    def _start_write(self) -> None:
        """The author and its neighbors store a change at once, and all other sites lazily."""
        self._writer.call_when_stored(lambda: None)
