"""The one conflict that no protocol can prevent while it resumes by itself after a blackout.

It is judged from the true state of the machines at the moment of a resumption, and never from the
rule that the engine says it applied.
"""

from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING, NamedTuple

from parallax_walk.engine.site import SiteEngine
from parallax_walk.protocol.records import Holder, Kind, Record, Voter
from parallax_walk.testbed.simulator.history import History, get_required_vote_count

if TYPE_CHECKING:
    from parallax_walk.testbed.simulator.simulation import Simulation


class Resumption(NamedTuple):
    """`traces` are the records that some reachable site could have shown to the candidate."""

    anchor: Record
    time: float
    traces: set[bytes]
    manifest_generation: int


def observe_resumption(simulation: "Simulation", site: int) -> Resumption | None:
    """Describe the resumption that `site` starts, if undetectable restores may have misled it.

    That needs a state that a plain power loss could have left: no acceptor or last receiver shows
    a restore or a wipe, and every member is reachable. At a first start, a majority is enough.
    """
    engine, machines = simulation.hosts[site].engine, simulation.machines
    anchor, view = engine.replica.anchor, engine.context.topology.get_view()
    engines = [simulation.hosts[site].engine for site in view.reachable]
    committee = anchor.child_acceptors
    reachable = [voter for voter in committee if voter.site in view.reachable]
    damaged = [voter for voter in reachable if machines[voter.site].is_damaged_as(voter)]
    quorum_size = get_required_vote_count(committee)
    if anchor.kind is Kind.GENESIS:
        # A first start needs only a quorum, so that one undetectable restore can mislead it.
        is_possible = len(reachable) >= quorum_size and bool(damaged)
    else:
        is_complete = view.reachable == view.members and len(reachable) == len(committee)
        is_complete &= list_members(simulation, anchor) <= view.members
        is_possible = is_complete and len(damaged) >= quorum_size
    is_evident = any(
        machines[voter.site].has_evident_damage or _is_vote_missing(simulation, voter, engines)
        for voter in damaged
    ) or any(
        holder.site not in view.reachable or machines[holder.site].is_unrepaired_since(holder)
        for holder in _list_last_receivers(anchor, engines)
    )
    if not is_possible or is_evident or not view.has_majority:
        return None
    stored_hashes = {item for engine in engines for item in engine.weights.list_file_hashes()}
    traces = {engine.replica.anchor.hash for engine in engines} | {
        entry.record.hash
        for engine in engines
        for entry in engine.replica.latest.chain.entries
        if entry.record.weights_hash in stored_hashes
        or engine.weights.get(entry.record.weights_hash)
    }
    generation = max(engine.context.manifest.generation for engine in engines)
    return Resumption(anchor, simulation.loop.now, traces, generation)


def list_members(simulation: "Simulation", record: Record) -> set[int]:
    """Return the members in the manifest that `record` names. Genesis names none."""
    return {
        index
        for manifest in simulation.manifests.values()
        if manifest.serial == record.manifest_serial
        for index, site in enumerate(manifest.sites)
        if not site.removed
    }


def _is_vote_missing(simulation: "Simulation", voter: Voter, engines: Sequence[SiteEngine]) -> bool:
    """Return whether one of `engines` has a certificate with a vote that `voter` has forgotten."""
    position = simulation.hosts[voter.site].engine.replica.state.acceptor.accepted_position
    return any(
        voter in (*engine.replica.anchor.acceptors, *engine.replica.anchor.child_acceptors)
        and engine.replica.anchor.position > position
        and any(vote.site == voter.site for vote in engine.replica.committed.certificate.votes)
        for engine in engines
    )


def _list_last_receivers(anchor: Record, engines: Iterable[SiteEngine]) -> list[Holder]:
    """Return the process to which the best proposal after `anchor` sent the token, if any."""
    proposals = [e.replica.latest for e in engines if e.replica.anchor.hash == anchor.hash]
    holder = max(proposals, key=lambda proposal: proposal.rank).chain.tail.next_holder
    return [holder] if holder else []


def is_conflict_exempt(
    history: History, resumptions: Sequence[Resumption], records: Iterable[Record]
) -> bool:
    """Return whether a resumption could not know of one of `records`, the sides of a conflict."""
    return any(_has_missed(history, item, record) for record in records for item in resumptions)


def _has_missed(history: History, resumption: Resumption, record: Record) -> bool:
    if history.proposal_times[record.hash] >= resumption.time:
        return False
    if record.kind is Kind.RECOVER:
        return resumption.manifest_generation < record.generation
    return history.is_ancestor(resumption.anchor, record) and not any(
        trace in history.proposed and history.is_ancestor(record, history.proposed[trace])
        for trace in resumption.traces
    )
