"""The documented conditions under which the walk saves updates without an operator."""

from collections.abc import Set

from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.testbed.simulator.copies import MAX_FULL_LOG_MEMBER_COUNT
from parallax_walk.testbed.simulator.history import get_required_vote_count
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.testbed.simulator.thresholds import (
    get_answer_count,
    get_witness_count,
    has_threshold,
    list_members,
    list_memberships,
)


def has_quorums(simulation: Simulation, connected: Set[int], writable: Set[int]) -> bool:
    """Return whether the `writable` members can extend the newest certificate in `connected`."""
    machines = simulation.machines
    states = {site: host.engine.replica.state for site, host in simulation.hosts.items()}
    anchor = max((states[site].anchor for site in connected), key=lambda record: record.rank)
    committee, memberships = anchor.child_acceptors, list_memberships(anchor, simulation.manifest)
    quorum_size = get_required_vote_count(committee)
    members = list_members(simulation.manifest)
    if 2 * len(connected | writable) <= len(members):
        return False
    counted = {site for site in writable if not states[site].identity.has_lost_state}
    absent_count = sum(len(item) - get_answer_count(len(item)) for item in memberships)

    unrestored = {site for site in writable if not states[site].identity.is_restored}
    is_intact = all(
        voter.site in writable and not machines[voter.site].is_damaged_as(voter)
        for voter in committee
    ) and has_threshold(memberships, counted.union(unrestored, dict(committee)), get_answer_count)
    has_all = all(item <= writable for item in memberships)
    has_answers = has_threshold(memberships, counted, get_answer_count)
    is_large = min(map(len, memberships)) > MAX_FULL_LOG_MEMBER_COUNT
    if is_large and has_all and members <= writable and not anchor.is_founding:
        rejoined = {site for site in counted if states[site].has_rejoined}
        has_answers |= has_threshold(memberships, rejoined, get_witness_count)
    can_replace = (has_all and is_intact) or (has_answers and (has_all or not anchor.is_founding))
    can_replace &= has_threshold([members], writable, get_answer_count)
    # New acceptors save nothing if the members without state can never count again.
    admitted = counted | (unrestored if absent_count < quorum_size else set())
    # A restored disk may have forgotten a recovery, which misses the members beyond a majority.
    sizes = [get_witness_count(len(item)) for item in memberships]
    missed_count = min(
        sum(map(len, memberships)) - sum(sizes), len(set().union(*memberships)) - max(sizes)
    )
    can_admit = anchor.is_founding or max(absent_count, missed_count) < quorum_size
    can_replace &= can_admit or has_threshold(memberships[:1], admitted, get_witness_count)

    unfenced = {site for site in writable if not states[site].awaits_replacement}
    acceptors = [voter for voter in committee if voter.site in unfenced]
    continuous_count = sum(
        states[voter.site].voter == voter
        and machines[voter.site].disk.continuity is Continuity.CONTINUOUS
        for voter in acceptors
    )
    can_certify = len(acceptors) >= quorum_size and continuous_count > len(committee) - quorum_size
    can_rejoin = can_admit or has_threshold(memberships[:1], admitted & unfenced, get_witness_count)
    can_witness = can_rejoin and has_threshold(memberships, unfenced, get_witness_count)
    return can_replace or (can_certify and can_witness)
