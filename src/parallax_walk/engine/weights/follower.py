"""Without lookahead: keeping up with the token's weights, as an acceptor or as an upcoming site."""

import math

from parallax_walk.engine.context import Context
from parallax_walk.engine.log.recipients import get_spare_timeout_s, has_log, is_spare_acceptor
from parallax_walk.engine.messages import Propose
from parallax_walk.engine.weights.cache import CachedWeights, WeightCache
from parallax_walk.engine.weights.diff_inbox import DiffInbox
from parallax_walk.engine.weights.fetcher import Fetcher
from parallax_walk.engine.weights.files import WeightFiles
from parallax_walk.engine.weights.recipients import get_priority
from parallax_walk.engine.weights.sources import get_acceptor_sites, get_recent_holder_sites
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY, TOKEN_PRIORITY
from parallax_walk.protocol.chain import Chain
from parallax_walk.walk.state import WalkState, decode_walk_state, get_data_position

# Beyond this backlog an acceptor skips versions and stores a later one as a snapshot.
MAX_WRITE_BACKLOG = 4
# Time for a trainer to sample and tokenize notes, draw noise and warm up.
PREPARATION_LEAD_MS = 3000
# A staged version waits until this long after the last news that the visit is near.
VERSION_DEFERRAL_S = 2.0
# In a smaller network, a version would not spread if the sites on the route deferred it.
MIN_SITES_PER_ROUTE_SITE = 4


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
        # The newest records whose route was examined, and whose weights the trainer was given.
        self._examined_hash = self._preloaded_hash = b""
        self._defers_versions_until = self._spare_until = -math.inf

    @property
    def defers_versions(self) -> bool:
        """Whether a version would compete with the token's weights for this site's downlink."""
        is_due = self._context.get_time() < self._defers_versions_until
        return is_due and not self._cache.is_acceptor

    def expect_diff(self, origin: int, message: Propose) -> None:
        entries = message.proposal.chain.entries
        if message.diff_end is not None and len(entries) > 1:
            self._inbox.expect_diff(
                origin, message.diff_end, entries[-2].record, entries[-1].record
            )

    def observe_proposal(self, message: Propose, latest: Chain) -> None:
        context, chain = self._context, message.proposal.chain
        if message.is_repeat or not chain.uncommitted_count or has_log(context, chain):
            return
        is_spare = is_spare_acceptor(context, chain, context.site)
        self._spare_until = (
            context.get_time() + get_spare_timeout_s(chain) if is_spare else -math.inf
        )
        if chain.tail.hash == latest.tail.hash:
            state = decode_walk_state(chain.entries[-1].walk_state)
            if context.site in state.route:
                self._upcoming_hash = chain.tail.hash
                self._distance = state.route.index(context.site)
                self._prepare_visit(state)

    def follow_chain(self, chain: Chain, is_caught_up: bool) -> None:
        tail, site = chain.tail, self._context.site
        self._fetcher.observe_versions(tail.staged.weights_hash, tail.published.weights_hash)
        self._cache.is_acceptor = is_acceptor = (
            chain.has_voter_site(site) and self._context.get_time() >= self._spare_until
        )
        if has_log(self._context, chain):
            return
        if tail.hash not in (self._examined_hash, self._upcoming_hash):
            self._examined_hash = tail.hash
            self._prepare_early(chain)
        priorities = [TOKEN_PRIORITY] if tail.next_holder == self._context.holder else []
        if tail.hash == self._upcoming_hash:
            priorities.append(get_priority(self._distance))
        if is_acceptor and is_caught_up:
            priorities.append(ACCEPTOR_PRIORITY)
            self._store_weights(chain)
        if not priorities:
            return
        entry = self.require_tail("token", chain, min(priorities))
        is_next = tail.hash == self._upcoming_hash and self._distance == 1
        if is_next and entry is not None and tail.hash != self._preloaded_hash:
            self._preloaded_hash, self._inbox.preloaded_hash = tail.hash, entry.weights_hash
            self._context.host.trainer.preload_weights(entry.weights)

    def _prepare_early(self, chain: Chain) -> None:
        """Commits reach the whole route, so a site hears of its visit before it needs weights."""
        state = decode_walk_state(chain.entries[-1].walk_state)
        max_distance = math.ceil(PREPARATION_LEAD_MS / max(1, chain.tail.typical_visit_ms))
        site = self._context.site
        if site in state.route[: max_distance + 1] and site != state.route[0]:
            self._prepare_visit(state)

    def _prepare_visit(self, state: WalkState) -> None:
        context = self._context
        if len(context.topology.static_view.members) > MIN_SITES_PER_ROUTE_SITE * len(state.route):
            self._defers_versions_until = context.get_time() + VERSION_DEFERRAL_S
        if not context.has_early_visit:
            position = get_data_position(state, context.site)
            context.host.trainer.prepare_visit(context.manifest, position)

    def require_tail(self, purpose: str, chain: Chain, priority: int) -> CachedWeights | None:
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

        return self._fetcher.require(purpose, chain.tail.weights_hash, find_sources, priority)

    def store_urgently(self, chain: Chain) -> None:
        """Store the weights for this acceptor's next vote ahead of its saves and versions."""
        records = [entry.record for entry in chain.entries[1:]]
        # The newest weights stand in for all others, except for those that end a term.
        for record in [item for item in records if item.closes_term] + records[-1:]:
            entry = self._cache.get(record.weights_hash)
            if entry is not None and not self._files.is_verified(record.weights_hash):
                self._files.save_urgently(entry)

    def _store_weights(self, chain: Chain) -> None:
        cache, files = self._cache, self._files
        unstored = []
        # A slow disk gets only the newest version, since a queue would delay its votes.
        is_superseded, is_slow = False, self._context.disk.has_costly_writes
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
                    is_superseded |= is_slow
            elif is_term_end and (is_superseded or unstored):
                self.require_tail("term", chain.get_prefix(index + 1), ACCEPTOR_PRIORITY)
        max_backlog = 1 if is_slow else MAX_WRITE_BACKLOG
        for weights_hash, is_required in reversed(unstored):
            entry = cache.get(weights_hash)
            if entry is not None and (is_required or files.queue_length < max_backlog):
                files.save(entry)
