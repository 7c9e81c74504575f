"""Which sites keep the log, and so get every record and staged diff."""

from parallax_walk.engine.context import Context
from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.saves import get_diff_hash

# The share of an acceptor's link that the diffs may take.
MAX_LINK_SHARE = 0.75


def has_log(context: Context, chain: Chain) -> bool:
    """Return whether the acceptors of `chain` log diffs, rather than apply each one."""
    return context.manifest.training.get_lookahead_depth(chain.tail.update_count) > 0 or any(
        get_diff_hash(entry.record) for entry in chain.entries[1:]
    )


def list_log_sites(chain: Chain) -> set[int]:
    sites = {voter.site for voter in chain.get_voters()}
    return sites if chain.tail.learner is None else sites | {chain.tail.learner}


def is_spare_acceptor(context: Context, chain: Chain, site: int) -> bool:
    """Return whether diffs would fill the link of `site`, and a quorum of faster acceptors is up.

    The walk would not wait for it, so its diffs would pile up and starve its other traffic.
    """
    get_rate, interval_s = context.network.get_path_rate, chain.tail.typical_interval_ms / 1000
    if not interval_s or chain.tail.diff_size <= MAX_LINK_SHARE * interval_s * get_rate(site):
        return False
    durable = context.topology.get_view().durable
    faster_voters = [
        voter
        for voter in filter(context.topology.is_present, chain.get_voters())
        if voter.site in durable and get_rate(voter.site) > get_rate(site)
    ]
    return all(has_quorum(record, faster_voters) for record in (chain.anchor, chain.tail))
