"""The components that hold and move weights, assembled."""

from parallax_walk.engine.context import Context
from parallax_walk.engine.weights.cache import WeightCache
from parallax_walk.engine.weights.diff_inbox import DiffInbox
from parallax_walk.engine.weights.fetcher import Fetcher
from parallax_walk.engine.weights.files import WeightFiles
from parallax_walk.engine.weights.server import WeightServer
from parallax_walk.protocol.chain import Chain


class WeightStore:
    def __init__(self, context: Context) -> None:
        self.cache = WeightCache(context)
        self.files = WeightFiles(context)
        self.inbox = DiffInbox(context, self.cache)
        self.fetcher = Fetcher(context, self.cache, self.files, self.inbox)
        self._server = WeightServer(context, self.cache, self.files, self.inbox, self.fetcher)

    @property
    def is_busy(self) -> bool:
        return self.fetcher.is_busy or self._server.is_busy

    def poll(self) -> None:
        self._server.poll()
        self.inbox.poll()
        self.fetcher.poll()
        self.cache.poll()


def get_acceptor_sites(chain: Chain) -> list[int]:
    """Return the acceptors that hold, or are about to hold, weights of `chain`."""
    return [voter.site for voter in (*chain.anchor.acceptors, *chain.get_voters())]


def get_recent_holder_sites(chain: Chain) -> list[int]:
    records = [entry.record for entry in chain.entries[-3:]]
    receivers = [record.next_holder.site for record in records if record.next_holder]
    return [*(record.author for record in records), *receivers]
