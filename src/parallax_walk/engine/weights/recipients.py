"""Which upcoming sites follow the token's weights, and how urgently."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from parallax_walk.engine.context import Context
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY, LEDGER_PRIORITY, TOKEN_PRIORITY
from parallax_walk.protocol.chain import Chain
from parallax_walk.walk.mean_age import get_start_age

# Time that an upcoming site needs to request weights and to warm up its trainer.
PREFETCH_SETUP_S = 0.4
# An upcoming site downloads a snapshot while newer diffs compete for its link.
PREFETCH_SNAPSHOT_FACTOR = 2.0
# Under lookahead a late prefetch delays one site and not the token. Each update of margin costs one
# more copy of every diff, or at a site that gets no diffs, one more update of age.
LOOKAHEAD_MARGIN_FACTOR, WITHOUT_DIFFS_MARGIN_FACTOR = 0.8, 0.3
# Proposals without diffs cost little, so they may start this many times `max_prefetch_depth` ahead.
HEADER_LEAD_FACTOR = 2
# A visit starts when a diff arrives, which is up to this long after its proposal.
START_WINDOW_S = 0.3


class Recipients(NamedTuple):
    """The priority of each site that gets a proposal, with its diff or without."""

    with_diff: dict[int, int]
    without_diff: dict[int, int]


class FollowerPolicy:
    """The rules for the proposal that ends in the tail of `chain`, and for the next one."""

    def __init__(self, context: Context, chain: Chain) -> None:
        self._context = context
        self._chain = chain
        depth = context.manifest.training.get_lookahead_depth(chain.tail.step)
        # The index of the route at which a site starts its visit.
        self.depth = get_start_age(chain.tail, depth)
        sizes = (entry.record.diff_size for entry in reversed(chain.entries))
        self.diff_size = next(filter(None, sizes), 0)
        # The time between updates if nothing but the visits took time.
        self._period_s = max(chain.tail.typical_visit_ms / 1000 / (depth + 1), 0.001)
        self._interval_s = self._period_s
        if self.depth:
            self._interval_s = max(self._period_s, chain.tail.typical_interval_ms / 1000)

    def can_follow(self, site: int) -> bool:
        """Return False if lookahead can produce diffs faster than `site` receives them.

        Such a site fetches weights twice instead: to train on, and to save.
        """
        if not self.depth or not self._chain.tail.typical_visit_ms:
            return True
        return self.diff_size / self._context.network.get_path_rate(site) <= self._period_s

    def get_diff_priority(self, distance: int) -> int:
        """Return the priority of a diff for the site at index `distance` of the route.

        Under lookahead one site starts its visit with it, and those that are training need it only
        later, to save.
        """
        if not self.depth:
            return self.get_fetch_priority(distance)
        if distance == self.depth:
            return TOKEN_PRIORITY
        is_training = (self.depth - distance) * self._interval_s > START_WINDOW_S
        return ACCEPTOR_PRIORITY + 1 if is_training else ACCEPTOR_PRIORITY - 1

    def get_fetch_priority(self, distance: int) -> int:
        """Under lookahead a fetch follows all diffs, each of which many sites wait for."""
        if self.depth:
            distance = ACCEPTOR_PRIORITY + 1 + max(0, distance - self.depth)
        return min(TOKEN_PRIORITY + distance, LEDGER_PRIORITY - 1)

    def list_recipients(self, route: Sequence[int]) -> Recipients:
        voter_sites = sorted({voter.site for voter in self._chain.get_voters()})
        recipients = Recipients(dict.fromkeys(voter_sites, ACCEPTOR_PRIORITY), {})
        for distance, site in enumerate(route):
            can_follow = site in voter_sites or self.can_follow(site)
            if distance <= self.depth + self._get_lead_count(site, can_follow):
                priorities = recipients.with_diff if can_follow else recipients.without_diff
                priority = self.get_diff_priority(distance)
                priorities[site] = min(priority, priorities.get(site, priority))
        return recipients

    def _get_lead_count(self, site: int, can_follow: bool) -> int:
        """Return how many updates ahead of its visit `site` must request the weights."""
        context = self._context
        rate = context.network.get_path_rate(site)
        lead_s = PREFETCH_SETUP_S + PREFETCH_SNAPSHOT_FACTOR * context.snapshot_size / rate
        if self.depth:
            lead_s *= LOOKAHEAD_MARGIN_FACTOR if can_follow else WITHOUT_DIFFS_MARGIN_FACTOR
        max_count = context.manifest.walk.max_prefetch_depth
        period_s = self._interval_s
        if not can_follow:
            return min(math.ceil(lead_s / period_s), HEADER_LEAD_FACTOR * max_count)
        return min(math.ceil(lead_s / max(period_s, self.diff_size / rate)), max_count)
