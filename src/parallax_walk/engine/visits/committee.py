"""When a holder closes the term, and whom it names. See docs/walk.md#acceptor-placement."""

from collections.abc import Iterable, Sequence, Set
from typing import NamedTuple

from parallax_walk.engine.context import Context
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.committees import UNKNOWN_VOTER_ID
from parallax_walk.protocol.records import Committee, Record, Voter, get_quorum_size
from parallax_walk.walk import placement

# With lookahead a term lasts this many visit deadlines, so that few diffs are staged twice.
TERM_DEADLINE_COUNT = 2
# In the walk's time: the least time between two attempts to improve the committee, and the time
# that a learner has besides its download.
MIN_CHANGE_INTERVAL_MS, LEARNER_TIMEOUT_MS = 2_000, 15_000


class CommitteeFields(NamedTuple):
    next_acceptors: Committee | None
    learner: int | None
    term_start_ms: int


def plan_committee(
    context: Context, chain: Chain, route: Sequence[int], is_idle: bool, current_sites: Set[int]
) -> CommitteeFields:
    """Return the fields of the child of the tail. At most one uncommitted record closes a term.

    `current_sites` have shown this site that their logs keep up with the walk.
    """
    parent, topology = chain.tail, context.topology
    started_ms = parent.walk_time_ms if parent.closes_term else parent.term_start_ms
    unchanged = CommitteeFields(None, None, started_ms)
    if parent.child_term != chain.anchor.child_term:
        return unchanged
    view, manifest = topology.get_view(), context.manifest
    usable = [
        site
        for site, voter_id in parent.child_acceptors
        if topology.get_voter(site).voter_id in (voter_id, UNKNOWN_VOTER_ID)
    ]
    slow_sites, policy = _SlowSites(context), manifest.walk.placement
    slot_count = 1 if parent.closes_term else parent.slot + 1 - parent.term_start_slot
    has_learners = manifest.training.get_lookahead_depth(parent.update_count) > 0
    has_learners = has_learners and policy == "spread" and not is_idle
    if is_idle:
        # No slots pass, so the regions are rebalanced at once. Rotation would never end.
        slot_count = placement.SPREAD_REBALANCE_SLOTS if policy == "spread" else 0
    sites = placement.choose_next_acceptors(
        view, usable, route, policy, 0 if has_learners else slot_count, parent.hash, slow_sites
    )
    if sites is None and has_learners and parent.learner is None:
        elapsed_ms = parent.walk_time_ms - started_ms
        if (
            elapsed_ms >= MIN_CHANGE_INTERVAL_MS
            and not parent.slot % placement.SPREAD_REBALANCE_SLOTS
        ):
            is_due = elapsed_ms >= 1000 * TERM_DEADLINE_COUNT * manifest.walk.visit_deadline_s
            improved = placement.improve_committee(view, usable, is_due, parent.hash, slow_sites)
            if improved != usable:
                return CommitteeFields(None, improved[-1], parent.walk_time_ms)
    elif sites is None and has_learners and parent.learner in view.durable:
        if parent.learner in current_sites:
            sites = placement.admit_learner(view, usable, parent.learner, slow_sites)
        elif parent.walk_time_ms - started_ms < _get_learner_timeout_ms(context):
            return unchanged._replace(learner=parent.learner)
        else:
            return unchanged._replace(term_start_ms=parent.walk_time_ms)
    committee = None if sites is None else create_next_committee(context, sites, parent)
    return unchanged._replace(next_acceptors=committee)


def _get_learner_timeout_ms(context: Context) -> float:
    return LEARNER_TIMEOUT_MS + 1000 * context.snapshot_size / context.network.slowest_bytes_per_s


class _SlowSites:
    """The sites that have measured themselves as too slow for an acceptor's work."""

    def __init__(self, context: Context) -> None:
        self._advertisements = context.topology.advertisements

    def __contains__(self, site: object) -> bool:
        item = self._advertisements.get(site) if isinstance(site, int) else None
        return item is not None and (item.is_lagging or item.has_slow_disk or item.is_unstable)


def create_committee(context: Context, sites: Iterable[int], parent: Record) -> Committee:
    """Return a voter for each of `sites`. One that advertises no id keeps its id in `parent`.

    Under any other id, its return would look like a restore.
    """
    previous_ids = dict(parent.child_acceptors)
    return tuple(
        Voter(site, voter_id or previous_ids.get(site, UNKNOWN_VOTER_ID))
        for site, voter_id in map(context.topology.get_voter, sites)
    )


def create_next_committee(
    context: Context, sites: Iterable[int], parent: Record
) -> Committee | None:
    """Return the committee of `sites`, or None if it is unchanged or too few of them can vote."""
    committee = create_committee(context, sites, parent)
    voter_count = sum(voter.voter_id != UNKNOWN_VOTER_ID for voter in committee)
    is_changed = set(committee) != set(parent.child_acceptors)
    return committee if is_changed and voter_count >= get_quorum_size(len(committee)) else None
