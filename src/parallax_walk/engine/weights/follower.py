"""Keeping up with the token's weights, as an acceptor or as an upcoming site."""

from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import Propose
from parallax_walk.engine.weights.cache import WeightCache
from parallax_walk.engine.weights.diff_inbox import DiffInbox
from parallax_walk.engine.weights.fetcher import Fetcher
from parallax_walk.engine.weights.files import WeightFiles
from parallax_walk.engine.weights.sources import get_acceptor_sites, get_recent_holder_sites
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY, TOKEN_PRIORITY
from parallax_walk.protocol.chain import Chain
from parallax_walk.walk.state import decode_walk_state, get_data_position

# Beyond this backlog an acceptor skips versions and stores a later one as a snapshot.
MAX_WRITE_BACKLOG = 4


class Follower:
    def __init__(
        self,
        context: Context,
        cache: WeightCache,
        files: WeightFiles,
        inbox: DiffInbox,
        fetcher: Fetcher,
    ) -> None:
        self._context = context
        self._cache = cache
        self._files = files
        self._inbox = inbox
        self._fetcher = fetcher
        # The newest record that was pushed to this site with this site on its route.
        self._upcoming_hash = b""
        self._distance = 0

    def observe_proposal(self, origin: int, message: Propose, latest: Chain) -> None:
        chain = message.proposal.chain
        if message.is_repeat or not chain.uncommitted_count:
            return
        context, record, parent = self._context, chain.tail, chain.entries[-2].record
        if record.weights_hash != parent.weights_hash and origin == record.author:
            self._inbox.expect_diff(
                record.weights_hash, parent.weights_hash, origin, record.diff_size
            )
        if record.hash == latest.tail.hash:
            state = decode_walk_state(chain.entries[-1].walk_state)
            if context.site in state.route:
                self._upcoming_hash, self._distance = record.hash, state.route.index(context.site)
                context.host.trainer.prepare_visit(
                    context.manifest, get_data_position(state, context.site)
                )

    def follow_chain(self, chain: Chain, is_caught_up: bool) -> None:
        tail, site = chain.tail, self._context.site
        self._fetcher.observe_versions(tail.staged.weights_hash, tail.published.weights_hash)
        priorities = []
        if tail.next_holder == self._context.holder:
            priorities.append(TOKEN_PRIORITY)
        if tail.hash == self._upcoming_hash:
            priorities.append(TOKEN_PRIORITY + self._distance)
        is_acceptor = any(voter.site == site for voter in chain.get_voters())
        self._cache.is_acceptor = is_acceptor
        if is_acceptor and is_caught_up:
            priorities.append(ACCEPTOR_PRIORITY)
            self._store_weights(chain)
        if priorities:
            self._require_tail("token", chain, min(priorities))

    def _require_tail(self, purpose: str, chain: Chain, priority: int) -> None:
        def find_sources() -> list[list[int]]:
            acceptors, holders = get_acceptor_sites(chain), get_recent_holder_sites(chain)
            tail, inbox, fetcher = chain.tail, self._inbox, self._fetcher
            is_urgent = priority == TOKEN_PRIORITY and fetcher.has_failed_source(purpose)
            if is_urgent or inbox.has_stalled_diff(inbox.get_lineage(tail.weights_hash)[-1]):
                # A push that broke off may have reached no acceptor either.
                receivers = [tail.next_holder.site] if tail.next_holder else []
                return [[tail.author], receivers, acceptors + holders]
            # Sites that carry the token keep their uplinks free unless the token itself waits.
            return [acceptors + holders] if priority == TOKEN_PRIORITY else [acceptors, holders]

        self._fetcher.require(purpose, chain.tail.weights_hash, find_sources, priority)

    def _store_weights(self, chain: Chain) -> None:
        cache, files = self._cache, self._files
        unstored = []
        is_superseded = False
        for index in range(len(chain.entries) - 1, -1, -1):
            record = chain.entries[index].record
            if files.is_verified(record.weights_hash) or files.is_queued(record.weights_hash):
                is_superseded = True
                continue
            # No descendant can stand in for the last record of a term, or for a version.
            is_term_end = record.closes_term and index > 0
            is_required = is_term_end or record.weights_hash == record.staged.weights_hash
            if record.weights_hash in cache:
                if is_required or not is_superseded:
                    unstored.append((record.weights_hash, is_required))
            elif is_term_end and (is_superseded or unstored):
                self._require_tail("term", chain.get_prefix(index + 1), ACCEPTOR_PRIORITY)
        for weights_hash, is_required in reversed(unstored):
            entry = cache.get(weights_hash)
            if entry is not None and (is_required or files.queue_length < MAX_WRITE_BACKLOG):
                files.save(entry)
