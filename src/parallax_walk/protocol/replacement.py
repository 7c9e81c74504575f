"""Replacing a committee that has lost its quorum: the first phase of Paxos among all members.

A replacement quorum promises to acknowledge no certificate of a lower configuration, and reports
the newest that it has acknowledged. Every witnessed record is at or before that one. The candidate
extends it, or a newer record, with one that names a new committee. Witness rounds are the second
phase.

Above 16 members, lost disks can leave no such quorum. A witness quorum of processes that have
rejoined is then enough if every member promises. See journal/rejoined-majority.md.
"""

from collections.abc import Set

from msgspec.structs import replace

from parallax_walk.errors import InvalidMessageError
from parallax_walk.protocol.backups import has_full_log
from parallax_walk.protocol.candidate import get_blocking_count, select_chain
from parallax_walk.protocol.chain import Chain, Proposal, select_newest
from parallax_walk.protocol.committees import is_committee_too_small
from parallax_walk.protocol.election import create_ballot
from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.holder import create_child
from parallax_walk.protocol.learning import (
    check_certificate,
    commit_chain,
    is_chain_usable,
    learn_chain,
    learn_unrequested_chain,
)
from parallax_walk.protocol.messages import ReplacementPhase, ReplacementReply, ReplacementRequest
from parallax_walk.protocol.outputs import AnnounceCommit, AnswerCall, CallMembers, Ready
from parallax_walk.protocol.quorums import (
    get_replacement_quorum_size,
    has_replacement_quorum,
    has_witness_quorum,
    list_members,
    list_memberships,
    plan_memberships,
)
from parallax_walk.protocol.records import (
    INITIAL_BALLOT,
    Certificate,
    Committee,
    Entry,
    Kind,
    Record,
    Signature,
    get_quorum_size,
)
from parallax_walk.protocol.rejoin import Continuity, get_continuity
from parallax_walk.protocol.state import Replacement, ReplicaState, observe_proposal
from parallax_walk.protocol.witnessing import can_answer_call

MAX_HOLDER_COUNT = 8


def request_replacement(
    ready: Ready, environment: Environment, call_id: int, phase: ReplacementPhase
) -> None:
    """The last phase finds the members that lost their promise, and rejoined, during the second."""
    previous, ballot, promisers = ready.state.replacement, INITIAL_BALLOT, None
    round_ending_sites = frozenset[int]()
    if phase is not ReplacementPhase.PRE_VOTE:
        is_next = previous is not None and previous.request.phase == phase - 1
        if not (previous and is_next and has_enough_answers(ready.state, environment)):
            raise ValueError(f"phase {phase.name} needs a quorum in the phase before it")
        if phase is ReplacementPhase.PROMISE:
            seen_ballots = previous.reply.promised, ready.state.promised_configuration
            ballot = create_ballot(ready, seen_ballots)
        else:
            ballot, promisers = previous.request.ballot, previous.reply.sites
            round_ending_sites = previous.reply.round_ending_sites
    hashes = tuple(chain.tail.weights_hash for chain in list_parents(ready.state, environment))
    request = ReplacementRequest(call_id, phase, ballot, ready.state.committed, hashes)
    call = Replacement(request, ReplacementReply(call_id), promisers, round_ending_sites)
    ready.update_state(replacement=call)
    ready.immediate_outputs.append(CallMembers(request))


def receive_request(
    ready: Ready, environment: Environment, origin: int, request: ReplacementRequest
) -> None:
    """A member answers also if it cannot adopt the candidate's certificate."""
    learn_unrequested_chain(ready, environment, request.committed)
    state, promised = ready.state, ready.state.promised_configuration
    is_allowed = {
        ReplacementPhase.PRE_VOTE: True,
        ReplacementPhase.PROMISE: request.ballot >= promised and request.ballot.site == origin,
        ReplacementPhase.CONFIRM: request.ballot == promised,
    }[request.phase]
    is_same_generation = request.committed.anchor.generation == state.anchor.generation
    if not (is_allowed and is_same_generation and can_answer_call(state, environment)):
        refusal = ReplacementReply(request.call_id, promised)
        ready.immediate_outputs.append(AnswerCall(origin, refusal))
        return
    if request.phase is ReplacementPhase.PROMISE:
        ready.update_state(witness=replace(state.witness, promised=request.ballot))
    ready.durable_outputs.append(
        AnswerCall(origin, _create_reply(ready.state, environment, request))
    )


def _create_reply(
    state: ReplicaState, environment: Environment, request: ReplacementRequest
) -> ReplacementReply:
    site, acceptor, acknowledged = state.holder.site, state.acceptor, state.witness.acknowledged
    intact_acceptors = frozenset(
        site
        for voter in request.committed.anchor.child_acceptors
        if voter.site == site
        and get_continuity(voter, state.identity, acceptor.accepted_position, [request.committed])
        is not Continuity.RESTORED
    )
    records = state.anchor, acceptor.chain.tail, acknowledged.anchor, request.committed.anchor
    hashes = [*request.weights_hashes, *(record.weights_hash for record in records)]
    available = environment.list_available_weights(hashes)
    lost_sites = frozenset([site] if state.identity.has_lost_state else ())
    return ReplacementReply(
        request.call_id,
        state.promised_configuration,
        frozenset([site]) - lost_sites,
        lost_sites,
        intact_acceptors,
        state.committed,
        acknowledged,
        (acceptor.accepted,) if acceptor.chain.uncommitted_count else (),
        {item: (site,) for item in hashes if item in available},
        lost_sites if state.identity.is_restored else frozenset(),
        frozenset([site] if state.has_rejoined else ()) - lost_sites,
        frozenset([site]),
    )


def merge_replies(first: ReplacementReply, second: ReplacementReply) -> ReplacementReply:
    certified = [chain for item in (first, second) if (chain := item.committed)]
    acknowledged = [chain for item in (first, second) if (chain := item.acknowledged)]
    proposals = (*first.accepted, *second.accepted)
    if not all(x.entries for x in (*certified, *acknowledged, *(p.chain for p in proposals))):
        raise InvalidMessageError("a chain has no entries")
    committed = select_newest(certified) if certified else None
    accepted = {
        (rebased.ballot, rebased.chain.tail.hash): rebased
        for proposal in proposals
        if committed and (rebased := proposal.rebase(committed)) and rebased.chain.uncommitted_count
    }
    holders = dict(first.holders)
    for weights_hash, sites in second.holders.items():
        holders[weights_hash] = (*holders.get(weights_hash, ()), *sites)[:MAX_HOLDER_COUNT]
    return ReplacementReply(
        first.call_id,
        max(first.promised, second.promised),
        first.sites | second.sites,
        first.lost_sites | second.lost_sites,
        first.intact_acceptors | second.intact_acceptors,
        committed,
        select_newest(acknowledged) if acknowledged else None,
        tuple(accepted.values()),
        holders,
        first.restored_sites | second.restored_sites,
        first.rejoined_sites | second.rejoined_sites,
        first.round_ending_sites | second.round_ending_sites,
    )


def receive_reply(ready: Ready, environment: Environment, reply: ReplacementReply) -> None:
    """A reply counts only if the candidate has adopted its certificate, or has a newer one."""
    chains = filter(None, [reply.committed, reply.acknowledged])
    if not all(learn_chain(ready, environment, chain) for chain in chains):
        return
    replacement, acknowledged = ready.state.replacement, reply.acknowledged
    if replacement is None or replacement.request.call_id != reply.call_id:
        return
    if acknowledged and acknowledged.anchor.rank > ready.state.witness.acknowledged.anchor.rank:
        check_certificate(environment, acknowledged.anchor, acknowledged.certificate)
    accepted = tuple(item for item in reply.accepted if is_chain_usable(environment, item.chain))
    late_sites = (
        frozenset() if replacement.promisers is None else reply.sites - replacement.promisers
    )
    reply = replace(reply, sites=reply.sites - late_sites, accepted=accepted)
    merged = merge_replies(replacement.reply, reply)
    ready.update_state(replacement=replacement._replace(reply=merged))


def has_enough_answers(state: ReplicaState, environment: Environment) -> bool:
    """Return whether the members that answered the newest call may replace the committee."""
    return _may_extend(state, environment, state.anchor)


def needs_every_member(anchor: Record, memberships: list[frozenset[int]]) -> bool:
    """A founding committee admits empty disks, so its replacement must fence all of it.

    Images of enrolled sites could otherwise also repeat the first start.
    """
    return anchor.is_founding or all(
        get_replacement_quorum_size(len(item)) == len(item) for item in memberships
    )


def is_rejoined_quorum(anchor: Record, memberships: list[frozenset[int]], sites: Set[int]) -> bool:
    """Return whether the rejoined processes of `sites` can stand in for a replacement quorum.

    That quorum is larger only to outnumber disk images, and a process that has rejoined knows all
    that its disk may have forgotten. Small consortia keep the pause, whose log has no backups.
    """
    is_excluded = anchor.is_founding or anchor.precedes_witnessing
    return not (is_excluded or any(map(has_full_log, memberships))) and has_witness_quorum(
        memberships, sites
    )


def _has_evidence(state: ReplicaState, environment: Environment, parent: Record) -> bool:
    """Return whether the members that answered know every record that may be witnessed.

    A smaller quorum needs the promise of every member, which ends all open rounds. One could
    otherwise complete with earlier replies of the lost disks, and a later one of a disk image.
    """
    assert state.replacement is not None
    _, reply, promisers, round_ending_sites = state.replacement
    memberships = list_memberships(parent, environment.member_list)
    if has_replacement_quorum(memberships, reply.sites):
        return True
    members = list_members(environment.member_list).union(*memberships)
    promised_sites = reply.round_ending_sites
    if promisers is not None:
        promised_sites &= round_ending_sites
    return members <= promised_sites and is_rejoined_quorum(
        state.anchor, memberships, reply.sites & reply.rejoined_sites
    )


def list_blocking_restores(
    replacement: Replacement, memberships: list[frozenset[int]]
) -> frozenset[int]:
    """Return the restored sites because of which disks that have never rejoined cannot count."""
    request, reply, *_ = replacement
    acceptors = {voter.site for voter in request.committed.anchor.child_acceptors}
    sites = (reply.sites | reply.lost_sites) & acceptors
    if _has_many_restores(reply, memberships):
        sites |= reply.restored_sites
    return sites - reply.intact_acceptors


def _has_many_restores(reply: ReplacementReply, memberships: list[frozenset[int]]) -> bool:
    """Return whether the members that show no restore are fewer than a replacement quorum."""
    restored_sites = reply.restored_sites - reply.intact_acceptors
    return not all(has_replacement_quorum([item], item - restored_sites) for item in memberships)


def _may_extend(state: ReplicaState, environment: Environment, parent: Record) -> bool:
    if state.replacement is None:
        return False
    (request, reply, *_), anchor = state.replacement, state.anchor
    memberships = list_memberships(parent, environment.member_list)
    committee, has_quorum = anchor.child_acceptors, _has_evidence(state, environment, parent)
    is_same_committee = request.committed.anchor.child_acceptors == committee
    intact_count = len(reply.intact_acceptors) if is_same_committee else 0
    if anchor.precedes_witnessing and intact_count < get_blocking_count(committee):
        return False
    # Images of all earlier members would not know that the added ones have taken part.
    manifest_members = list_members(environment.member_list)
    if not has_replacement_quorum([manifest_members], reply.sites | reply.lost_sites):
        return False
    if has_quorum and not needs_every_member(anchor, memberships):
        return True
    # A member that has never run has forgotten nothing, unless it was enrolled anew after a wipe.
    # It counts only if no member is absent, and the acceptors have all their votes.
    has_all_answers = all(item <= reply.sites | reply.lost_sites for item in memberships)
    return has_all_answers and (
        has_quorum
        or (intact_count == len(committee) and not _has_many_restores(reply, memberships))
    )


def list_parents(state: ReplicaState, environment: Environment) -> list[Chain]:
    """Return the chains whose tail the replacement may extend, best first.

    The last is the newest that may be saved. One before it loses less work, and may be passed over
    if no site has its weights.
    """
    if state.replacement is None or not has_enough_answers(state, environment):
        return []
    reply, committed = state.replacement.reply, state.committed
    if state.anchor.precedes_witnessing or not _has_evidence(state, environment, state.anchor):
        # Only the votes of the intact acceptors show what may be saved.
        best = select_chain(committed, reply.accepted)
        # If it closes the term, the next acceptors may have saved more.
        successors = best.tail.child_acceptors
        answer_count = sum(voter.site in reply.sites for voter in successors)
        is_unheard = best.closes_term and answer_count < get_blocking_count(successors)
        return [] if is_unheard and state.anchor.precedes_witnessing else [best]
    acknowledged = select_newest(filter(None, [state.witness.acknowledged, reply.acknowledged]))
    chains = {chain.anchor.hash: chain for chain in (committed, acknowledged)}
    return [chain for chain in chains.values() if _may_extend(state, environment, chain.anchor)]


def _may_have_unfenced_quorum(state: ReplicaState, environment: Environment) -> bool:
    assert state.replacement is not None
    reply, committee = state.replacement.reply, state.anchor.child_acceptors
    sites = list_members(environment.member_list).union(
        *list_memberships(state.anchor, environment.member_list), dict(committee)
    )
    return len(sites - reply.sites - reply.lost_sites) >= get_quorum_size(len(committee))


def create_replacement_entry(
    state: ReplicaState, environment: Environment, chain: Chain, committee: Committee, stall_ms: int
) -> Entry:
    """Return the child of the tail of `chain` that hands the walk to `committee`."""
    assert state.replacement is not None
    parent, ballot, reply = chain.tail, state.replacement.request.ballot, state.replacement.reply
    has_leases = _may_have_unfenced_quorum(state, environment)
    return create_child(
        parent,
        Kind.REGENERATE if parent.next_holder else Kind.MEMBERSHIP,
        state.holder.site,
        chain.entries[-1].walk_state,
        ballot=ballot,
        configuration=ballot,
        acceptors=(state.voter,),
        next_acceptors=committee,
        # The new committee elects the holder, so reads resume even if no site can train.
        next_holder=None,
        manifest_serial=environment.manifest_serial,
        memberships=plan_memberships(
            parent,
            state.witnessed,
            environment.member_list,
            frozenset(),
            reply.sites | reply.lost_sites,
        ),
        inherited_list=parent.memberships[-1] if parent.memberships else None,
        leased_step=parent.published.step if has_leases else parent.leased_step,
        is_refounding=state.anchor.is_founding and parent.is_founding,
        walk_time_ms=parent.walk_time_ms + (stall_ms if parent.next_holder else 0),
    )


def propose_replacement(
    ready: Ready, environment: Environment, child: Entry, signature: bytes
) -> None:
    """Spend the ballot on `child`. Adopting it ends the candidacy, so a ballot has one record."""
    state, record = ready.state, child.record
    chains = {chain.tail.hash: chain for chain in list_parents(state, environment)}
    request = state.replacement.request if state.replacement else None
    if (
        request is None
        or (request.phase, request.ballot) != (ReplacementPhase.CONFIRM, record.configuration)
        or record.parent_hash not in chains
        or is_committee_too_small(record, environment)
        or state.promised_configuration > request.ballot
        or state.is_fenced
    ):
        raise ValueError(f"this process may not replace the committee in slot {record.slot}")
    chain = chains[record.parent_hash]
    ready.state = observe_proposal(state, Proposal(chain.tail.ballot, chain))
    vote = Signature(state.holder.site, signature, state.identity.voter_id)
    committed = Chain(Certificate(request.ballot, (vote,)), (child,))
    commit_chain(ready, committed)
    ready.immediate_outputs.append(AnnounceCommit(committed))
