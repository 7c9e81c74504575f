"""The two conflicts that no protocol can prevent while it still resumes without an operator.

Both are judged from the true state of the machines at the moment of a resumption, and never from
the rule that the engine says it applied.
"""

from collections.abc import Iterable
from enum import StrEnum
from typing import TYPE_CHECKING, NamedTuple

from parallax_walk.engine.site import SiteEngine
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.testbed.simulator.history import History, get_required_vote_count

if TYPE_CHECKING:
    from parallax_walk.testbed.simulator.simulation import Simulation


class Excuse(StrEnum):
    # Every reachable site is in a state that a plain power loss could have left it in, apart from
    # fewer than a quorum of acceptors that show damage.
    BLACKOUT = "indistinguishable_from_blackout"
    # A quorum of acceptors shows damage, every member is reachable, and none has any trace.
    NO_TRACE = "no_trace_at_any_member"


class Resumption(NamedTuple):
    """`traces` are the records that some reachable site could have shown to the candidate."""

    anchor: Record
    time: float
    excuse: Excuse
    traces: set[bytes]
    manifest_generation: int


def observe_resumption(simulation: "Simulation", site: int) -> Resumption | None:
    """Describe the resumption that `site` starts, or return None if it can excuse nothing."""
    engine = simulation.hosts[site].engine
    anchor, view = engine.replica.anchor, engine.context.topology.get_view()
    committee = anchor.child_acceptors
    acceptors, quorum_size = {voter.site for voter in committee}, get_required_vote_count(committee)
    damages = {
        voter.site: machine.last_damage
        for voter in committee
        if voter.site in view.reachable
        and (machine := simulation.machines[voter.site]).is_damaged_as(voter)
    }
    visible = {site for site, damage in damages.items() if damage and not damage.is_hidden}
    engines = [simulation.hosts[site].engine for site in view.reachable]
    has_all_members = view.members <= view.reachable
    if anchor.kind is Kind.GENESIS and len(damages) > len(visible):
        is_plain = len(acceptors & view.reachable - visible) >= quorum_size
    elif len(damages) >= quorum_size:
        is_plain = (
            acceptors | _find_last_receivers(anchor, engines) <= view.reachable and not visible
        )
    else:
        return None
    if not (is_plain or has_all_members) or not view.has_majority:
        return None
    stored_hashes = {item for engine in engines for item in engine.weights.list_file_hashes()}
    traces = {engine.replica.anchor.hash for engine in engines} | {
        entry.record.hash
        for engine in engines
        for entry in engine.replica.latest.chain.entries
        if entry.record.weights_hash in stored_hashes
        or engine.weights.get(entry.record.weights_hash)
    }
    return Resumption(
        anchor,
        simulation.loop.now,
        Excuse.BLACKOUT if is_plain or len(visible) < quorum_size else Excuse.NO_TRACE,
        traces,
        max(engine.context.manifest.generation for engine in engines),
    )


def _find_last_receivers(anchor: Record, engines: Iterable[SiteEngine]) -> set[int]:
    """Return the site to which the best proposal after `anchor` sent the token, if it names one."""
    proposals = [e.replica.latest for e in engines if e.replica.anchor.hash == anchor.hash]
    holder = max(proposals, key=lambda proposal: proposal.rank).chain.tail.next_holder
    return {holder.site} if holder else set()


def find_excuse(
    history: History, resumptions: Iterable[Resumption], records: Iterable[Record]
) -> Excuse | None:
    """Return why a resumption could not know of one of `records`, the sides of a conflict."""
    for record in records:
        for resumption in resumptions:
            if _has_missed(history, resumption, record):
                return resumption.excuse
    return None


def _has_missed(history: History, resumption: Resumption, record: Record) -> bool:
    if history.proposal_times[record.hash] >= resumption.time:
        return False
    if record.kind is Kind.RECOVER:
        return resumption.manifest_generation < record.generation
    return history.is_ancestor(resumption.anchor, record) and not any(
        trace in history.proposed and history.is_ancestor(record, history.proposed[trace])
        for trace in resumption.traces
    )
