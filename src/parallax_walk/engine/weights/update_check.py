"""An acceptor's refusal of an update beyond its limit, and the author's reaction to it.

A refusal only withholds a vote, so it cannot break the safety of the protocol.
"""

import math
from collections import deque
from itertools import pairwise

from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import UpdateRefusal
from parallax_walk.engine.weights.cache import WeightCache
from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.protocol.saves import get_diff_hash
from parallax_walk.training.update_limit import (
    compute_norm_limit,
    describe_excess,
    measure_distance,
)

MAX_REFUSAL_COUNT = 64
# A single acceptor that refuses an update may be the faulty machine itself.
MIN_REFUSER_COUNT = 2
NORM_SMOOTHING = 1 / 16


class UpdateCheck:
    def __init__(self, context: Context, cache: WeightCache) -> None:
        self._context = context
        self._cache = cache
        # These two have hashes of records. A staged diff is refused by its own, in any record.
        self._checked_hashes: set[bytes] = set()
        self._refused_hashes: deque[bytes] = deque(maxlen=MAX_REFUSAL_COUNT)
        # The hash of each refused record of this site, and the acceptor that refused it.
        self._own_refusals: deque[tuple[bytes, int]] = deque(maxlen=MAX_REFUSAL_COUNT)
        # The weights for which this site must not vote.
        self.blocked_hashes: set[bytes] = set()
        # Of the recent valid staged diffs under the manifest with this serial, or 0 before any.
        self.mean_square_norm, self._norm_serial = 0.0, 0
        context.network.subscribe(UpdateRefusal, self._receive_refusal)

    def has_refused_update(self, chain: Chain) -> bool:
        return any(self._is_refused(entry.record) for entry in chain.entries[1:])

    def check_proposal(self, proposal: Proposal) -> None:
        """Check the uncommitted updates whose weights are in memory, and set `blocked_hashes`.

        A record that an election had to adopt may be committed, so refusing it would end the walk.
        """
        if not (
            self._refused_hashes or (self._cache.is_acceptor and proposal.chain.uncommitted_count)
        ):
            self.blocked_hashes.clear()
            return
        records = [entry.record for entry in proposal.chain.get_linked_prefix().entries]
        if self._cache.is_acceptor and any(x.visit and not x.visit.diff_hash for x in records[1:]):
            self._check_updates(records)
        self.blocked_hashes = set()
        for record in records[1:] if self._refused_hashes else ():
            is_refused = self._is_refused(record) and record.ballot == proposal.ballot
            if is_refused or self.blocked_hashes:
                self.blocked_hashes.add(record.weights_hash)

    def check_norm(self, record: Record, norm: float) -> None:
        """Check the update of `record`, whose staged diff has `norm`."""
        if record.manifest_serial != self._norm_serial:
            self.mean_square_norm, self._norm_serial = 0.0, record.manifest_serial
        if norm <= (limit := self._compute_limit(record)):
            mean = self.mean_square_norm or norm**2
            self.mean_square_norm = mean + NORM_SMOOTHING * (norm**2 - mean)
        elif not self._is_refused(record):
            self._refuse_updates([record], norm / limit)

    def refuse_record(self, record: Record, cause: str) -> None:
        if record.hash not in self._refused_hashes:
            self._refused_hashes.append(record.hash)
            author = self._context.get_site_id(record.author)
            self._context.log_event(
                events.DiffRejected(f"record {record.slot} of {author}: {cause}")
            )

    def _is_refused(self, record: Record) -> bool:
        return record.hash in self._refused_hashes or get_diff_hash(record) in self._refused_hashes

    def _check_updates(self, records: list[Record]) -> None:
        """A fetch can skip weights. The next ones are then held to the sum of the limits."""
        self._checked_hashes &= {record.hash for record in records}
        base = self._cache.peek_weights(records[0].weights_hash)
        updates: list[Record] = []
        for parent, record in pairwise(records):
            if record.kind is Kind.UPDATE:
                updates.append(record)
            elif record.step != parent.step:
                base = None
            if (weights := self._cache.peek_weights(record.weights_hash)) is None:
                continue
            if base is not None and updates and updates[-1].hash not in self._checked_hashes:
                self._checked_hashes.add(updates[-1].hash)
                limit = sum(map(self._compute_limit, updates))
                if not (base.grid_step / weights.grid_step).is_integer():
                    # The first update rounds the initial weights to its own grid.
                    limit += min(weights.grid_step, limit) / 2 * math.sqrt(base.parameter_count)
                if not (distance := measure_distance(base, weights)) <= limit:
                    self._refuse_updates(updates, distance / limit)
            base, updates = weights, []

    def _compute_limit(self, record: Record) -> float:
        """If this process has missed the manifest of `record`, the current one stands in."""
        known, visit = self._context.recent_training, record.visit
        if visit is None:
            return math.inf
        settings, count = known.get(record.manifest_serial) or known[self._context.manifest.serial]
        step, age = record.update_count - 1, 0
        if ancestor := visit.ancestor:
            age = ancestor.max_age
            step = record.update_count - (record.step - ancestor.step) + age
        return compute_norm_limit(settings, count, step, visit.step_count, age)

    def _refuse_updates(self, updates: list[Record], ratio: float) -> None:
        context, first = self._context, updates[0]
        self._refused_hashes.append(get_diff_hash(first) or first.hash)
        authors = ", ".join(context.get_site_id(record.author) for record in updates)
        cause = f"slot {first.slot} from {authors}: {describe_excess(ratio)}"
        context.log_event(events.DiffRejected(cause=cause))
        # Under another manifest's limit, the author may be healthy.
        if len(updates) == 1 and first.manifest_serial in context.recent_training:
            context.network.send(first.author, UpdateRefusal(first.hash, ratio))

    def _receive_refusal(self, origin: int, message: UpdateRefusal) -> None:
        if (message.record_hash, origin) in self._own_refusals:
            return
        self._own_refusals.append((message.record_hash, origin))
        if sum(key == message.record_hash for key, _ in self._own_refusals) == MIN_REFUSER_COUNT:
            self._context.visit_backoff.record_fault(describe_excess(message.norm_ratio))
            self._context.request_poll()
