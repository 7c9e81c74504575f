"""Every site's privacy spending, which all sites store so that no restore refunds a release.

A link delivers control messages in order, and a site sends new costs before any other frame. So
whoever receives a message has every cost that its sender had, also across relays.
"""

from collections.abc import Callable

import msgspec

from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import Propose, Spendings
from parallax_walk.engine.replica_view import Writer
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.errors import InvalidMessageError
from parallax_walk.protocol.spending import Spending
from parallax_walk.storage.layout import get_spending_key
from parallax_walk.walk.state import MAX_SITE_COUNT

# An entry has about 400 bytes for each run that is not combined, and a frame's size is limited.
MAX_SITES_PER_MESSAGE = 2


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
        self._has_unsent_costs = False
        context.network.before_send = self._send_costs
        # Called when a member knows something of this site that the table lacked.
        self.own_change_listeners: list[Callable[[], None]] = []
        context.network.subscribe(Spendings, self._receive_spendings)
        # This handler precedes the replica's, so an acceptor stores a cost with its vote.
        context.network.subscribe(Propose, self._receive_proposal)

    def get_own_spending(self) -> Spending:
        return self.get_spending(self._context.site)

    def get_spending(self, site: int) -> Spending:
        return self._spendings.get(site, Spending())

    def announce_spending(self, spending: Spending) -> None:
        """Whatever this site sends from now on reaches each neighbor after `spending`."""
        if self._merge_spending(self._context.site, spending):
            self.send_changes()
            if _has_more_than_position(spending):
                self._start_write()

    def send_table(self, neighbor: int) -> None:
        self._send_spendings([neighbor], self._spendings)

    def send_changes(self) -> None:
        if self._unsent:
            unsent, self._unsent, self._has_unsent_costs = self._unsent, {}, False
            self._send_spendings(self._neighbors.list_live(), unsent)

    def _send_costs(self) -> None:
        if self._has_unsent_costs:
            self.send_changes()

    def _send_spendings(self, neighbors: list[int], spendings: dict[int, Spending]) -> None:
        items = list(spendings.items())
        for start in range(0, len(items), MAX_SITES_PER_MESSAGE):
            message = Spendings(dict(items[start : start + MAX_SITES_PER_MESSAGE]))
            self._context.network.send_lossless_message(neighbors, message)

    def _receive_spendings(self, origin: int, message: Spendings) -> None:
        changed_sites = self.merge_received(message.spendings)
        is_from_author = origin in changed_sites and origin in self._neighbors.list_live()
        if is_from_author and _has_more_than_position(message.spendings[origin]):
            self._start_write()

    def _receive_proposal(self, origin: int, message: Propose) -> None:
        if message.spending is not None:
            self.merge_received({origin: message.spending})

    def merge_received(self, spendings: dict[int, Spending]) -> list[int]:
        """Return the sites whose entries have changed."""
        items = spendings.items()
        if not all(0 <= site < MAX_SITE_COUNT and spending.is_valid for site, spending in items):
            raise InvalidMessageError("a site's spending has a number outside its range")
        changed_sites = [site for site, spending in items if self._merge_spending(site, spending)]
        if self._context.site in changed_sites:
            for listener in self.own_change_listeners:
                listener()
        return changed_sites

    def _merge_spending(self, site: int, spending: Spending) -> bool:
        """Return whether the table has changed. Only the changed part is flooded."""
        known = self._spendings.get(site, Spending())
        if (changes := known.select_changes(spending)) == Spending():
            return False
        self._spendings[site] = merged = known.merge_copy(changes)
        self._unsent[site] = self._unsent.get(site, Spending()).merge_copy(changes)
        self._has_unsent_costs |= _has_more_than_position(changes)
        self._writer.set_value(get_spending_key(site), msgspec.msgpack.encode(merged))
        return True

    def _start_write(self) -> None:
        """The author and its neighbors store a change at once, and all other sites lazily."""
        self._writer.call_when_stored(_ignore_completion)


def _ignore_completion() -> None:
    """The writer keeps each distinct callback while its disk fails, so all changes share this."""


def _has_more_than_position(spending: Spending) -> bool:
    """A step without privacy changes only the position, which needs no write of its own."""
    return spending != Spending(spending.data_position)
