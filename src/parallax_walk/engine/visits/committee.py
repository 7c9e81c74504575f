"""When a holder closes the term, and whom it names. See docs/walk.md#acceptor-placement."""

import dataclasses
import math
from collections.abc import Iterable, Sequence, Set
from typing import NamedTuple

from parallax_walk.engine.context import Context
from parallax_walk.engine.log.recipients import MAX_LINK_SHARE
from parallax_walk.overlay.topology import decode_extensions
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.committees import UNKNOWN_VOTER_ID
from parallax_walk.protocol.records import Committee, Record, Voter, get_quorum_size
from parallax_walk.walk import placement
from parallax_walk.walk.view import NetworkView

# With lookahead a term lasts this many visit deadlines, so that few diffs are staged twice.
TERM_DEADLINE_COUNT = 2
# The shortest term that ends for a slow acceptor or a crowded region, in the walk's time.
MIN_TERM_DURATION_MS = 2_000


class CommitteeFields(NamedTuple):
    next_acceptors: Committee | None
    learner: int | None


def plan_committee(
    context: Context, chain: Chain, route: Sequence[int], is_idle: bool, current_sites: Set[int]
) -> CommitteeFields:
    """Return the fields of the child of the tail. At most one uncommitted record closes a term.

    `current_sites` have shown this site that their logs keep up with the walk.
    """
    parent, topology, manifest = chain.tail, context.topology, context.manifest
    view, slow_sites, policy = topology.get_view(), _SlowSites(context), manifest.walk.placement
    has_lookahead = manifest.training.get_lookahead_depth(parent.update_count) > 0
    has_learner = has_lookahead and policy == "spread"
    is_usable = has_learner and parent.learner in view.durable and parent.learner not in slow_sites
    learner = parent.learner if is_usable else None
    if parent.child_term != chain.anchor.child_term:
        return CommitteeFields(None, learner)
    usable = [
        site
        for site, voter_id in parent.child_acceptors
        if topology.get_voter(site).voter_id in (voter_id, UNKNOWN_VOTER_ID)
    ]
    slot_count = 1 if parent.closes_term else parent.slot + 1 - parent.term_start_slot
    if is_idle:
        # No slots pass, so the regions are rebalanced at once. Rotation would never end.
        slot_count = placement.SPREAD_REBALANCE_SLOTS if policy == "spread" else 0
    elif has_learner:
        slot_count = 0
    sites = placement.choose_next_acceptors(
        view, usable, route, policy, slot_count, parent.hash, slow_sites
    )
    # The search reads every site, so only some holders do it.
    is_checked = has_learner and not is_idle and not parent.slot % placement.SPREAD_REBALANCE_SLOTS
    if sites is None and is_checked and learner is None:
        # Every diff crosses the links between the log's sites, so the nearest candidate is next.
        view = _get_candidate_view(context, parent)
        rotated = placement.improve_committee(view, usable, True, parent.hash, slow_sites, 1)
        learner = rotated[-1] if rotated != usable else None
    elif sites is None and is_checked and learner is not None:
        is_due = learner in current_sites and _is_term_over(context, parent, usable)
        sites = placement.admit_learner(view, usable, learner, slow_sites) if is_due else None
    committee = None if sites is None else create_next_committee(context, sites, parent)
    return CommitteeFields(committee, learner)


def may_admit_learner(context: Context, parent: Record) -> bool:
    """Return whether the child of `parent` would name the learner, given the learner's receipt."""
    return (
        parent.learner is not None
        and not parent.slot % placement.SPREAD_REBALANCE_SLOTS
        and _is_term_over(context, parent, [site for site, _ in parent.child_acceptors])
    )


def _is_term_over(context: Context, parent: Record, sites: list[int]) -> bool:
    duration_ms = 0 if parent.closes_term else parent.walk_time_ms - parent.term_start_ms
    if duration_ms >= 1000 * TERM_DEADLINE_COUNT * context.manifest.walk.visit_deadline_s:
        return True
    return duration_ms >= MIN_TERM_DURATION_MS and sites != placement.improve_committee(
        _get_candidate_view(context, parent), sites, False, parent.hash, _SlowSites(context)
    )


def _get_candidate_view(context: Context, parent: Record) -> NetworkView:
    """Return a view in which the sites that would get no diffs as the learner are not durable.

    Such a learner is never named, and no acceptor could be replaced while it waits.
    """
    view, get_rate = context.topology.get_view(), context.network.get_declared_path_rate
    acceptors = {site for site, _ in parent.child_acceptors}
    quorum_rate = sorted(map(get_rate, acceptors))[-get_quorum_size(len(acceptors))]
    diff_rate = 1000 * parent.diff_size / (parent.typical_interval_ms or math.inf)
    min_rate = min(quorum_rate, diff_rate / MAX_LINK_SHARE)
    outpaced_sites = {site for site in view.durable if get_rate(site) < min_rate} - acceptors
    return dataclasses.replace(view, durable=view.durable - outpaced_sites)


class _SlowSites:
    """The sites that have been measured as too slow for an acceptor's work."""

    def __init__(self, context: Context) -> None:
        self._topology = context.topology

    def __contains__(self, site: object) -> bool:
        topology = self._topology
        if not (isinstance(site, int) and topology.is_impaired(site)):
            return False
        # The suspensions of a yielding site may end with its role as the coordinator.
        item = topology.advertisements.get(site)
        if item is not None and decode_extensions(item).is_yielding:
            return item.has_slow_disk or topology.get_measured_rate(site) < math.inf
        return True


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
