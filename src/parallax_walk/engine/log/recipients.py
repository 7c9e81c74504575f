"""Which sites keep the log, and so get every record and staged diff."""

from parallax_walk.engine.context import Context
from parallax_walk.engine.pacing import get_pace
from parallax_walk.protocol import backups
from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.saves import WEIGHT_COPY_COUNT, get_diff_hash
from parallax_walk.walk.state import decode_walk_state

# The share of an acceptor's link that the diffs may take.
MAX_LINK_SHARE = 0.75
# The same if enough keepers are this many times faster. A whole region may share such a link.
MAX_OUTLIER_LINK_SHARE, OUTLIER_RATE_RATIO = 0.25, 4
SPARE_TIMEOUT_S = 1.0
# Unless they are paced, updates follow each other within this many times the planned interval.
MAX_INTERVAL_RATIO = 4


def has_log(context: Context, chain: Chain) -> bool:
    """Return whether the acceptors of `chain` log diffs, rather than apply each one."""
    if chain is not context.log_check[0]:
        depth = context.manifest.training.get_lookahead_depth(chain.tail.update_count)
        is_logged = depth > 0 or any(get_diff_hash(entry.record) for entry in chain.entries[1:])
        context.log_check = chain, is_logged
    return context.log_check[1]


def is_log_site(chain: Chain, site: int) -> bool:
    return site == chain.tail.learner or chain.has_voter_site(site)


def list_log_sites(chain: Chain) -> set[int]:
    sites = {voter.site for voter in chain.get_voters()}
    return sites if chain.tail.learner is None else sites | {chain.tail.learner}


def has_full_log(context: Context) -> bool:
    """Return whether every member keeps the log under lookahead."""
    return backups.has_full_log(context.topology.static_view.members)


def list_follower_sites(context: Context, chain: Chain) -> set[int]:
    if has_full_log(context) and has_log(context, chain):
        return list_log_sites(chain) | context.topology.static_view.members
    return list_log_sites(chain)


def is_follower(context: Context, chain: Chain) -> bool:
    """Return whether this site is one of `list_follower_sites`."""
    return is_log_site(chain, context.site) or (
        has_full_log(context)
        and has_log(context, chain)
        and context.site in context.topology.static_view.members
    )


def list_recipient_sites(context: Context, chain: Chain) -> set[int]:
    """Return the sites that get every record and diff. The spare ones get only repeats."""
    sites = list_follower_sites(context, chain)
    return {site for site in sites if not is_spare_acceptor(context, chain, site)}


def get_spare_timeout_s(chain: Chain) -> float:
    """Return the stall after which a spare acceptor follows, since a commit may need it."""
    return max(SPARE_TIMEOUT_S, 2 * chain.tail.typical_interval_ms / 1000)


def is_spare_acceptor(context: Context, chain: Chain, site: int) -> bool:
    """Return whether `site` cannot take all diffs, and a quorum of faster acceptors is up.

    The walk would not wait for it, so its diffs would pile up and starve its other traffic.
    """
    topology, get_rate = context.topology, context.network.get_path_rate
    view, known = topology.get_view(), topology.advertisements
    if site not in view.reachable or site not in known:
        return False
    is_lagging = topology.has_lagging_log(site) and has_log(context, chain)
    is_large = has_log(context, chain) and not has_full_log(context)
    link_share = MAX_OUTLIER_LINK_SHARE if is_large else MAX_LINK_SHARE
    if not (is_lagging or is_outpaced(context, chain, site, link_share)):
        return False
    faster_sites = {
        other
        for other in list_log_sites(chain) & view.durable
        if not topology.has_lagging_log(other) and (is_lagging or get_rate(other) > get_rate(site))
    }
    if is_large and not is_lagging and _should_keep_log(context, chain, site, faster_sites):
        return False
    voters = [x for x in chain.get_voters() if x.site in faster_sites and topology.is_present(x)]
    return all(has_quorum(record, voters) for record in (chain.anchor, chain.tail))


def _should_keep_log(context: Context, chain: Chain, site: int, faster_sites: set[int]) -> bool:
    """Saves wait for downloads while too few sites keep the log, which a burst does not justify."""
    get_rate, tail = context.network.get_path_rate, chain.tail
    rates = sorted(map(get_rate, faster_sites), reverse=True)[WEIGHT_COPY_COUNT - 1 :]
    if not rates:
        elapsed_s = (tail.walk_time_ms - tail.published.walk_time_ms) / 1000
        if (tail.step - tail.published.step) * tail.diff_size <= elapsed_s * get_rate(site):
            return True
    elif rates[0] >= OUTLIER_RATE_RATIO * get_rate(site):
        return False
    return not is_outpaced(context, chain, site)


def is_outpaced(
    context: Context, chain: Chain, site: int, link_share: float = MAX_LINK_SHARE
) -> bool:
    """Return whether the diffs would take over `link_share` of the declared links of `site`."""
    min_interval_s = chain.tail.diff_size / context.network.get_path_rate(site) / link_share
    return (
        0 < _estimate_interval_s(context, chain) < min_interval_s
        and get_pace(context, chain.entries[-1]).interval_s < min_interval_s
        # Without lookahead the token waits for a site that trains, which then catches up.
        and (site not in context.topology.get_view().trainable or has_log(context, chain))
    )


def _estimate_interval_s(context: Context, chain: Chain) -> float:
    """The record's own estimate follows the start of a walk with lookahead too slowly."""
    tail, member_count = chain.tail, len(context.topology.static_view.members)
    depth = min(context.manifest.training.get_lookahead_depth(tail.update_count), member_count - 1)
    if not depth:
        return tail.typical_interval_ms / 1000
    # A short visit is a small part of the turnaround, which sets the rate.
    turnaround_ms = decode_walk_state(chain.entries[-1].walk_state).typical_turnaround_ms
    planned_ms = MAX_INTERVAL_RATIO * max(turnaround_ms, tail.typical_visit_ms) / (depth + 1)
    return min(tail.typical_interval_ms, planned_ms) / 1000
