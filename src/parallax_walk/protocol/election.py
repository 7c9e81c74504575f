"""A candidate: its ballot, the promises that count, and the one proposal that it may make."""

from collections.abc import Iterable, Set

from msgspec.structs import replace

from parallax_walk.protocol.candidate import (
    select_participants,
    select_promised_chain,
    select_resumed_chain,
)
from parallax_walk.protocol.chain import Chain, Proposal, get_term_id
from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.holder import send_proposal
from parallax_walk.protocol.learning import learn_chain
from parallax_walk.protocol.messages import Promise, PromiseRequest, Reject
from parallax_walk.protocol.outputs import Ready
from parallax_walk.protocol.records import Ballot, Committee, Entry, Voter
from parallax_walk.protocol.state import Candidacy, ReplicaState


def create_ballot(ready: Ready, seen_ballots: Iterable[Ballot]) -> Ballot:
    """Return a new ballot above `seen_ballots` and every ballot that this process knows."""
    state = ready.state
    known = (
        state.own_ballot,
        state.rejecting_ballot,
        state.latest.ballot,
        state.acceptor.promised_ballot,
        *seen_ballots,
    )
    ballot = Ballot(max(item.number for item in known) + 1, *state.holder)
    ready.update_state(own_ballot=ballot)
    return ballot


def open_ballot(ready: Ready, environment: Environment, seen_ballots: Iterable[Ballot]) -> None:
    participants = list_participants(ready.state, environment)
    ready.update_state(candidacy=Candidacy(create_ballot(ready, seen_ballots), participants))


def list_participants(state: ReplicaState, environment: Environment) -> Committee:
    """Return the voters of a resumption, if the open term needs one and can have one."""
    committee, durable = state.anchor.child_acceptors, environment.get_membership().durable
    sites = (voter.site for voter in committee if voter.site in durable)
    return select_participants(
        committee, (Voter(site, environment.get_process(site).voter_id) for site in sites)
    )


def request_promises(ready: Ready) -> None:
    state = ready.state
    if candidacy := state.candidacy:
        request = PromiseRequest(state.committed, candidacy.ballot, candidacy.participants)
        ready.send_now([voter.site for voter in state.anchor.child_acceptors], request)


def receive_promise(ready: Ready, environment: Environment, origin: int, promise: Promise) -> None:
    """A promise counts only for the ballot and the term in which it was given."""
    if not learn_chain(ready, environment, promise.state.chain):
        return
    candidacy = ready.state.candidacy
    if (
        candidacy is not None
        and promise.state.promised_ballot == candidacy.ballot
        and get_term_id(promise.state.chain.anchor) == get_term_id(ready.state.anchor)
    ):
        promises = {**candidacy.promises, Voter(origin, promise.voter_id): promise.state}
        ready.update_state(candidacy=replace(candidacy, promises=promises))


def receive_rejection(ready: Ready, rejection: Reject) -> None:
    state = ready.state
    if (
        state.candidacy is not None
        and rejection.term_id == get_term_id(state.anchor)
        and rejection.promised_ballot > state.candidacy.ballot
    ):
        ready.update_state(candidacy=None, rejecting_ballot=rejection.promised_ballot)


def select_elected_chain(
    state: ReplicaState, environment: Environment, unobtainable_hashes: Set[bytes]
) -> Chain | None:
    """Return the chain that the candidacy must continue, or None while it lacks promises.

    `unobtainable_hashes` are records whose weights no site delivered. Where the promises leave a
    choice, it avoids these records, and voters that have gone since they promised.
    """
    if state.candidacy is None:
        return None
    committed, promises = state.committed, state.candidacy.promises
    unobtainable_hashes = unobtainable_hashes - {committed.anchor.hash}
    reachable = environment.get_membership().reachable
    avoided_voters = {
        voter
        for voter, acceptor in promises.items()
        if acceptor.chain.tail.hash in unobtainable_hashes
        or voter.site not in reachable
        or environment.get_process(voter.site).voter_id != voter.voter_id
    }
    if participants := state.candidacy.participants:
        return select_resumed_chain(committed, participants, promises, avoided_voters)
    return select_promised_chain(committed, promises, avoided_voters)


def propose_elected(
    ready: Ready, environment: Environment, child: Entry | None, unobtainable_hashes: Set[bytes]
) -> None:
    """Spend the candidacy's ballot on the chain that its promises select."""
    state, candidacy = ready.state, ready.state.candidacy
    chain = select_elected_chain(state, environment, unobtainable_hashes)
    if candidacy is None or chain is None or state.is_fenced:
        raise ValueError(f"this process may not propose in ballot {state.own_ballot.number}")
    if (child is None) != chain.closes_term:
        raise ValueError("an elected chain is extended exactly if it does not close the term")
    if child is not None:
        if (child.record.parent_hash, child.record.ballot) != (chain.tail.hash, candidacy.ballot):
            raise ValueError(f"slot {child.record.slot} does not extend the elected chain")
        chain = chain.append_entry(child)
    # Processes that the committee does not name may vote for nothing but the end of the term.
    if candidacy.participants and not chain.closes_term:
        raise ValueError("a resumption must close the term")
    ready.update_state(candidacy=None)
    send_proposal(ready, Proposal(candidacy.ballot, chain))
