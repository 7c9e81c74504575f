"""Filling in the record that a candidate appends to the chain that it adopts."""

from collections.abc import Iterable
from dataclasses import replace

from parallax_walk.engine import timeouts
from parallax_walk.engine.context import Context
from parallax_walk.engine.visits.committee import (
    create_committee,
    create_next_committee,
)
from parallax_walk.engine.visits.delays import limit_exclusions
from parallax_walk.engine.visits.schedule import Schedule
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.committees import get_committee_size
from parallax_walk.protocol.holder import create_child
from parallax_walk.protocol.records import Committee, Entry, Kind, Record
from parallax_walk.protocol.state import Candidacy
from parallax_walk.walk.penalties import MAX_UNCERTAIN_DELAY_MS, charge_delay, record_lost_turn
from parallax_walk.walk.placement import complete_committee
from parallax_walk.walk.state import WalkState, encode_walk_state

# A regeneration counts as a delay by a holder that is still running, unless it took this long.
MIN_OUTAGE_S = 30.0


def plan_repaired_walk(
    context: Context, chain: Chain, stall_s: float, has_spent_turn: bool = False
) -> WalkState | None:
    """Return the walk after a regeneration at the tail of `chain`, or None to wait."""
    parent, view, settings = chain.tail, context.topology.get_view(), context.manifest.walk
    if not parent.has_walk_started:
        start_site_count = min(settings.start_site_count or view.majority_size, len(view.members))
        # A new site counts in no replacement until it has been admitted.
        if len(view.trainable & context.topology.get_witnesses()) < start_site_count:
            return None
    elif not view.trainable and stall_s > timeouts.IDLE_ELECTION_DELAY_S:
        view = replace(view, trainable=frozenset([context.site]))
    # A named holder that is still running keeps its turn, but only once, and not if it advertises
    # repeated suspensions: the next one would cost another silence timeout.
    has_failed = parent.next_holder is not None and (
        has_spent_turn
        or parent.kind is Kind.REGENERATE
        or not context.topology.is_running(parent.next_holder)
        or context.topology.advertisements[parent.next_holder.site].is_unstable
    )
    schedule = Schedule(context, chain.entries[-1])
    walk, holder = schedule.walk, parent.next_holder
    if holder and context.topology.is_running(holder):
        if not _is_holder_at_fault(context, parent, stall_s):
            return schedule.plan_walk(record_lost_turn(walk, holder.site), view, has_failed)
        delay_ms = min(round(1000 * stall_s), MAX_UNCERTAIN_DELAY_MS)
        now_ms = parent.walk_time_ms + round(1000 * stall_s)
        walk = charge_delay(walk, holder, delay_ms, now_ms, is_uncertain=True)
        walk = limit_exclusions(context, walk, parent.slot + 1, now_ms)
    return schedule.plan_walk(walk, view, has_failed)


def _is_holder_at_fault(context: Context, parent: Record, stall_s: float) -> bool:
    """One outage can take several elections, and may have stopped this site too."""
    is_repeated = parent.kind is Kind.REGENERATE or (
        parent.kind is Kind.MEMBERSHIP and parent.slot <= parent.election_slot + 2
    )
    return stall_s < MIN_OUTAGE_S and not (is_repeated or context.suspensions.is_measuring)


def plan_repaired_committee(context: Context, parent: Record) -> Committee | None:
    """Return the next committee if one is due, and `parent` names no holder to choose it."""
    if parent.next_holder is not None:
        return None
    topology, durable = context.topology, context.topology.get_view().durable

    def count_usable_voters(committee: Committee) -> int:
        return sum(voter.site in durable and topology.is_present(voter) for voter in committee)

    successors = create_next_committee(context, _choose_sites(context, parent), parent)
    if successors and count_usable_voters(successors) > count_usable_voters(parent.child_acceptors):
        return successors
    # Quorums of members are counted in the old lists until records have replaced them.
    has_other_lists = context.plan_memberships(parent) != parent.memberships
    # Only all members could replace a founding committee, so it votes even if no site can train.
    if has_other_lists or parent.is_founding:
        committee = successors or parent.child_acceptors
        # A member that was just added may have no voter id yet.
        is_complete = len(committee) >= get_committee_size(len(topology.get_view().members))
        return committee if is_complete else None
    return None


def choose_replacing_committee(context: Context, parent: Record) -> Committee:
    """A founding committee keeps its sites, so that a later loss of their disks stays evident."""
    view, current = context.topology.get_view(), [voter.site for voter in parent.child_acceptors]
    if parent.is_founding:
        view = replace(view, durable=view.durable | view.members.intersection(current))
    return create_committee(context, complete_committee(view, current, parent.hash), parent)


def _choose_sites(context: Context, parent: Record) -> list[int]:
    current = [voter.site for voter in parent.child_acceptors]
    return complete_committee(context.topology.get_view(), current, parent.hash)


def _has_discarded_update(candidacy: Candidacy, observed: Iterable[Entry], parent: Record) -> bool:
    promised = (entry for item in candidacy.promises.values() for entry in item.chain.entries)
    return any(
        entry.record.parent_hash == parent.hash and entry.record.kind is Kind.UPDATE
        for entry in (*promised, *observed)
    )


def create_elected_entry(
    context: Context, chain: Chain, candidacy: Candidacy, observed: Iterable[Entry], stall_s: float
) -> tuple[Entry, tuple[int, ...]] | None:
    """Return the child of the tail of `chain` and its route, or None if nothing is due.

    `observed` are the uncommitted entries that this site knows, with or without their weights.
    """
    topology, parent, walk_state = context.topology, chain.tail, chain.entries[-1].walk_state
    route: tuple[int, ...] = ()
    changes: dict[str, object]
    if candidacy.participants:
        # The next term elects the holder, so reads resume even if no site can train.
        committee = create_committee(context, _choose_sites(context, parent), parent)
        changes = {
            "next_holder": None,
            "next_acceptors": committee,
            "is_refounding": parent.is_founding,
        }
    elif walk := plan_repaired_walk(
        context, chain, stall_s, _has_discarded_update(candidacy, observed, parent)
    ):
        route, walk_state = walk.route, encode_walk_state(walk)
        path = context.network.get_path(route[0], parent.diff_size)
        changes = {"next_holder": topology.get_holder(route[0]), "hop_count": len(path or ())}
    elif successors := plan_repaired_committee(context, parent):
        changes = {"next_acceptors": successors}
    else:
        return None
    entry = create_child(
        parent,
        Kind.REGENERATE if parent.next_holder else Kind.MEMBERSHIP,
        context.site,
        walk_state,
        ballot=candidacy.ballot,
        manifest_serial=max(parent.manifest_serial, context.manifest.serial),
        memberships=context.plan_memberships(parent),
        walk_time_ms=parent.walk_time_ms + (round(1000 * stall_s) if parent.next_holder else 0),
        **changes,
    )
    return entry, route
