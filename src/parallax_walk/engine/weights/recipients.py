"""Which upcoming sites follow the token's weights, and how urgently."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from parallax_walk.engine.context import Context
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY, LEDGER_PRIORITY, TOKEN_PRIORITY
from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.chain import Chain

# Time that an upcoming site needs to request weights and to warm up its trainer.
PREFETCH_SETUP_S = 0.4
# An upcoming site downloads a snapshot while newer diffs compete for its link.
PREFETCH_SNAPSHOT_FACTOR = 2.0
# Under lookahead a late prefetch delays one site and not the token. Each update of margin costs one
# more copy of every diff, or at a site that gets no diffs, one more update of age.
LOOKAHEAD_MARGIN_FACTOR, WITHOUT_DIFFS_MARGIN_FACTOR = 0.8, 0.6
# Updates follow each other faster under lookahead, so the limit is this many `max_prefetch_depth`.
LOOKAHEAD_LEAD_FACTOR = 3
# A site follows if a diff takes its link at most this many periods. Updates come about 1.6 periods
# apart, and the rest of that time is for catching up after the prefetch.
MAX_DIFF_PERIOD_RATIO = 1.4
# Below this period the token has no time for yields, so sites known to be slow start early.
EARLY_START_PERIOD_S = 0.075
MIN_FREE_SHARE = 0.25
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
        depth = context.manifest.training.get_lookahead_depth(chain.tail.update_count)
        # The index of the route at which a site of normal speed starts its visit.
        self.depth = depth
        sizes = (entry.record.diff_size for entry in reversed(chain.entries))
        # Diffs differ in size between sites, and a site that follows must get all of them.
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
        diff_s = self.diff_size / self._context.network.get_path_rate(site)
        return diff_s <= MAX_DIFF_PERIOD_RATIO * self._period_s

    def is_spare_acceptor(self, site: int) -> bool:
        """Return whether the acceptor `site` cannot follow, and a quorum of faster ones is up.

        The walk would not wait for it, so its diffs would pile up and starve its other traffic.
        """
        if self.can_follow(site) and not self._is_outpaced(site):
            return False
        context, chain = self._context, self._chain
        get_rate, durable = context.network.get_path_rate, context.topology.get_view().durable
        faster_voters = [
            voter
            for voter in filter(context.topology.is_present, chain.get_voters())
            if voter.site in durable and get_rate(voter.site) > get_rate(site)
        ]
        return all(has_quorum(record, faster_voters) for record in (chain.anchor, chain.tail))

    def get_start_index(self, site: int) -> int:
        """Return the index of the route at which `site` starts its visit."""
        return self.depth

    def list_starting_sites(self, route: Sequence[int]) -> list[int]:
        """Return the sites that start with this diff, or under lookahead with the next one."""
        distances = (index - self.get_start_index(site) for index, site in enumerate(route))
        max_distance = 1 if self.depth else 0
        return [s for s, item in zip(route, distances, strict=True) if 0 <= item <= max_distance]

    def get_diff_priority(self, distance: int) -> int:
        """Return the priority of a diff for a site that starts `distance` updates from now.

        Under lookahead one site starts its visit with it, and those that are training need it only
        later, to save.
        """
        if not self.depth:
            return self.get_fetch_priority(distance)
        if distance == 0:
            return TOKEN_PRIORITY
        is_training = -distance * self._interval_s > START_WINDOW_S
        return ACCEPTOR_PRIORITY + 1 if is_training else ACCEPTOR_PRIORITY - 1

    def get_fetch_priority(self, distance: int) -> int:
        """Under lookahead a fetch follows all diffs, each of which many sites wait for."""
        if self.depth:
            distance = ACCEPTOR_PRIORITY + 1 + max(0, distance)
        return min(TOKEN_PRIORITY + distance, LEDGER_PRIORITY - 1)

    def list_recipients(self, route: Sequence[int]) -> Recipients:
        recipients = Recipients({}, {})
        for site in sorted({voter.site for voter in self._chain.get_voters()}):
            is_spare = self.is_spare_acceptor(site)
            priorities = recipients.without_diff if is_spare else recipients.with_diff
            priorities[site] = ACCEPTOR_PRIORITY
        for index, site in enumerate(route):
            can_follow = site in recipients.with_diff or self.can_follow(site)
            distance = index - self.get_start_index(site)
            if distance <= self._get_lead_count(site, can_follow):
                priorities = recipients.with_diff if can_follow else recipients.without_diff
                priority = self.get_diff_priority(distance)
                priorities[site] = min(priority, priorities.get(site, priority))
        return recipients

    def _is_outpaced(self, site: int) -> bool:
        """Return whether diffs fill the link of `site`, which has no turn to catch up in."""
        context, interval_s = self._context, self._chain.tail.typical_interval_ms / 1000
        if not interval_s or site in context.topology.get_view().trainable:
            return False
        diff_s = self.diff_size / context.network.get_path_rate(site)
        return diff_s > (1 - MIN_FREE_SHARE) * interval_s

    def _get_lead_count(self, site: int, can_follow: bool) -> int:
        """Return how many updates ahead of its visit `site` must request the weights."""
        context = self._context
        rate = context.network.get_path_rate(site)
        snapshot_s, diff_s = context.snapshot_size / rate, self.diff_size / rate
        max_count = context.manifest.walk.max_prefetch_depth
        if not self.depth:
            lead_s = PREFETCH_SETUP_S + PREFETCH_SNAPSHOT_FACTOR * snapshot_s
            return min(math.ceil(lead_s / max(self._interval_s, diff_s)), max_count)
        factor = LOOKAHEAD_MARGIN_FACTOR if can_follow else WITHOUT_DIFFS_MARGIN_FACTOR
        lead_s = factor * (PREFETCH_SETUP_S + snapshot_s)
        # The prefetch gets the part of each interval in which no diff arrives.
        free_s = max(self._interval_s - can_follow * diff_s, MIN_FREE_SHARE * self._interval_s)
        return min(math.ceil(lead_s / free_s), LOOKAHEAD_LEAD_FACTOR * max_count)
