"""Without lookahead: which upcoming sites follow the token's weights, and how urgently."""

import math
from collections.abc import Sequence

from parallax_walk.engine.context import Context
from parallax_walk.engine.log.recipients import list_recipient_sites
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY, LEDGER_PRIORITY, TOKEN_PRIORITY
from parallax_walk.protocol.chain import Chain

# Time that an upcoming site needs to request weights and to warm up its trainer.
PREFETCH_SETUP_S = 0.4
# An upcoming site downloads a snapshot while newer diffs compete for its link.
PREFETCH_SNAPSHOT_FACTOR = 2.0


def get_diff_size(chain: Chain) -> int:
    """Return the size of the newest diff, or 0 at the start of the walk."""
    return next(filter(None, (entry.record.diff_size for entry in reversed(chain.entries))), 0)


def get_priority(distance: int) -> int:
    """Return the priority of weights for a site that trains `distance` updates from now."""
    return min(TOKEN_PRIORITY + distance, LEDGER_PRIORITY - 1)


def list_recipients(context: Context, chain: Chain, route: Sequence[int]) -> dict[int, int]:
    """Return the priority of each site that gets the proposal for `chain` or its child."""
    priorities = dict.fromkeys(sorted(list_recipient_sites(context, chain)), ACCEPTOR_PRIORITY)
    for distance, site in enumerate(route):
        if distance <= _get_lead_count(context, chain, site):
            priority = get_priority(distance)
            priorities[site] = min(priority, priorities.get(site, priority))
    return priorities


def _get_lead_count(context: Context, chain: Chain, site: int) -> int:
    """Return how many updates ahead of its visit `site` must request the weights."""
    rate = context.network.get_path_rate(site)
    lead_s = PREFETCH_SETUP_S + PREFETCH_SNAPSHOT_FACTOR * context.snapshot_size / rate
    interval_s = max(chain.tail.typical_visit_ms / 1000, 0.001, get_diff_size(chain) / rate)
    return min(math.ceil(lead_s / interval_s), context.manifest.walk.max_prefetch_depth)
