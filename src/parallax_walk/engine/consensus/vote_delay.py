"""How much longer votes and promises take when no quorum can do without a slow disk."""

from parallax_walk.engine import timeouts
from parallax_walk.overlay.topology import Topology
from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.records import Record

# A vote needs two writes, and each may wait behind another.
SLOW_VOTE_DELAY_S = 4 * timeouts.WRITE_TIMEOUT_S


def get_vote_delay_s(topology: Topology, anchor: Record) -> float:
    """Return the time to add to a timeout, because a new ballot would only add writes."""
    return SLOW_VOTE_DELAY_S if list_slow_required_sites(topology, anchor) else 0.0


def list_slow_required_sites(topology: Topology, anchor: Record) -> list[int]:
    """Return the acceptors with slow disks, if there is a quorum and each needs one of them."""
    voters = list(filter(topology.is_present, anchor.child_acceptors))
    fast_voters = [item for item in voters if not topology.advertisements[item.site].has_slow_disk]
    is_delayed = has_quorum(anchor, voters) and not has_quorum(anchor, fast_voters)
    return [item.site for item in voters if is_delayed and item not in fast_voters]
