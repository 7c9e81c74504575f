"""Closing a term whose continuous acceptors are fewer than a quorum, as after a blackout.

A candidate surveys all sites. If their reports rule out a lost vote, the acceptors' new processes
take part in one ballot, whose only new record closes the term. Otherwise the walk stays paused.
"""

from collections.abc import Collection, Iterator, Mapping, Set
from enum import StrEnum
from typing import NamedTuple

import msgspec

from parallax_walk.protocol.acceptor import AcceptorState, learn_commit
from parallax_walk.protocol.candidate import select_chain
from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.forks import is_ancestry_hidden
from parallax_walk.protocol.records import Ballot, Committee, Holder, Kind, Voter, get_quorum_size
from parallax_walk.protocol.rejoin import (
    Continuity,
    Identity,
    get_continuity,
    has_forgotten_process,
)


class SiteReport(msgspec.Struct, frozen=True, array_like=True):
    """One site's answer to a survey."""

    identity: Identity
    acceptor: AcceptorState
    latest: Proposal
    # The weights on its disk, and those of `latest` in its memory.
    weights_hashes: list[bytes]


class Rule(StrEnum):
    WITNESSES = "witnesses"
    FIRST_START = "first_start"
    BLACKOUT = "blackout"


class ResumptionDecision(NamedTuple):
    """`rule` applies once `missing_sites` have reported. If it is None, no report can help."""

    rule: Rule | None
    missing_sites: frozenset[int] = frozenset()
    restored_sites: frozenset[int] = frozenset()


def get_witness_count(committee: Committee) -> int:
    """Return the smallest number of acceptors that includes a member of every quorum."""
    return len(committee) - get_quorum_size(len(committee)) + 1


def classify_acceptors(
    committed: Chain, committee: Committee, reports: Mapping[int, SiteReport]
) -> dict[Continuity, set[int]]:
    """Group the sites of `committee` that have reported, by their continuity in its term."""
    certified = [committed, *(report.acceptor.chain for report in reports.values())]
    groups: dict[Continuity, set[int]] = {continuity: set() for continuity in Continuity}
    for voter in committee:
        if report := reports.get(voter.site):
            position = report.acceptor.accepted_position
            groups[get_continuity(voter, report.identity, position, certified)].add(voter.site)
    return groups


def list_receivers(chain: Chain) -> list[Holder]:
    """Return the processes that last got the token, and so may have saved or authored more."""
    holders = [entry.record.next_holder for entry in chain.entries[1:] or chain.entries]
    return [holder for holder in holders if holder is not None]


def judge_reports(
    committed: Chain,
    reports: Mapping[int, SiteReport],
    members: Set[int],
    writable_sites: Set[int],
    removed_site_count: int = 0,
    legacy_removed_count: int = 0,
) -> ResumptionDecision:
    """Decide whether the term after `committed`, the newest certificate reported, may be closed.

    `legacy_removed_count` replaces the `removed_site_count` that an anchor before 0.5.0 lacks.
    """
    committee = committed.anchor.child_acceptors
    acceptors, witness_count = {voter.site for voter in committee}, get_witness_count(committee)
    groups = classify_acceptors(committed, committee, reports)
    witnesses = groups[Continuity.CONTINUOUS] & writable_sites
    if len(witnesses) >= witness_count:
        return ResumptionDecision(Rule.WITNESSES)
    receivers = list_receivers(select_chain(committed, (item.latest for item in reports.values())))
    restored = frozenset(groups[Continuity.RESTORED]).union(
        holder.site
        for holder in receivers
        if holder.site in reports and has_forgotten_process(reports[holder.site].identity, holder)
    )
    is_first_term = committed.anchor.kind is Kind.GENESIS
    writable_count = len(acceptors & writable_sites & reports.keys())
    if is_first_term and not restored and writable_count >= get_quorum_size(len(committee)):
        return ResumptionDecision(Rule.FIRST_START)
    needed = acceptors.union(holder.site for holder in receivers)
    # A member that was removed since the anchor cannot answer, and may hold a newer save.
    anchor_count = committed.anchor.removed_site_count
    expected_count = legacy_removed_count if anchor_count is None else anchor_count
    has_same_members = is_first_term or removed_site_count == expected_count
    if not restored and needed <= members and has_same_members:
        # These cannot promise now, and could still vote in an earlier ballot later.
        unfenced = (acceptors - writable_sites) - {
            site for site in groups[Continuity.REBOOTED] if _is_stale(reports[site], committed)
        }
        # The rebooted disks may be old images, and then any member may hold a newer save.
        awaited = needed if is_first_term else members
        return ResumptionDecision(Rule.BLACKOUT, frozenset(awaited - reports.keys() | unfenced))
    # This is no plain blackout, so a rebooted disk may be old as well, and proves nothing.
    possible_witnesses = (
        (acceptors & members) - groups[Continuity.REBOOTED] - groups[Continuity.RESTORED]
    )
    if len(possible_witnesses) >= witness_count and not is_first_term:
        return ResumptionDecision(
            Rule.WITNESSES, frozenset(possible_witnesses - witnesses), restored
        )
    return ResumptionDecision(None, restored_sites=restored)


def _is_stale(report: SiteReport, committed: Chain) -> bool:
    """Return whether the site may never adopt `committed`, and has promised no later ballot.

    If it has rebooted, it can then vote in no ballot that has a proposal, because a resumption
    proposes only once all of its participants have promised.
    """
    anchor = committed.anchor
    return (
        is_ancestry_hidden(report.acceptor.chain.anchor, anchor)
        and learn_commit(report.acceptor, committed).promised_ballot == anchor.child_ballot
    )


class ResumptionPlan(NamedTuple):
    """What a candidate takes from the survey into its ballot."""

    rule: Rule
    # The current processes of the acceptors that can write. All of them must promise.
    participants: Committee
    reports: Mapping[int, SiteReport]

    def list_ballots(self) -> list[Ballot]:
        """Return the ballots that the resumption's ballot must exceed."""
        reports = self.reports.values()
        return [max(item.acceptor.promised_ballot, item.latest.ballot) for item in reports]


def plan_resumption(
    committed: Chain,
    rule: Rule,
    reports: Mapping[int, SiteReport],
    members: Set[int],
    writable_sites: Set[int],
) -> ResumptionPlan | None:
    """Return None unless a majority of `members` reported, with a quorum that can write."""
    committee = committed.anchor.child_acceptors
    participants = tuple(
        Voter(site, reports[site].identity.voter_id)
        for site, _ in committee
        if site in reports and site in writable_sites
    )
    quorum_size = get_quorum_size(len(committee))
    if 2 * len(members & reports.keys()) <= len(members) or len(participants) < quorum_size:
        return None
    if rule is Rule.WITNESSES:
        # Without a spare participant, the certificate needs the vote of every witness.
        ranked = sorted(participants, key=lambda voter: voter not in committee)
        participants = tuple(ranked[:quorum_size])
    return ResumptionPlan(rule, participants, reports)


def select_resumed_chain(
    committed: Chain,
    plan: ResumptionPlan,
    promises: Mapping[Voter, AcceptorState],
    unobtainable_hashes: Collection[bytes],
) -> Chain | None:
    """Return the chain to continue, or None until every participant has promised.

    Proposals that other sites have seen count too, because their votes may have been forgotten.
    A promise whose weights are unobtainable is left out only if the other continuous acceptors
    intersect every quorum: a rebooted one may have forgotten its vote for that record.
    """
    if not promises.keys() >= set(plan.participants):
        return None
    committee = committed.anchor.child_acceptors
    reports = plan.reports
    accepted = {voter.site: promises[voter].accepted for voter in plan.participants}
    usable = {
        site: proposal
        for site, proposal in accepted.items()
        if proposal.chain.tail.hash not in unobtainable_hashes
    }
    witnesses = classify_acceptors(committed, committee, reports)[Continuity.CONTINUOUS]
    if len(witnesses & usable.keys()) >= get_witness_count(committee):
        accepted = usable
    reported = [
        proposal
        for proposal in list_obtainable_proposals(committed, reports.values())
        if proposal.chain.tail.hash not in unobtainable_hashes
    ]
    return select_chain(committed, [*accepted.values(), *reported])


def list_obtainable_proposals(
    committed: Chain, reports: Collection[SiteReport]
) -> Iterator[Proposal]:
    """Yield each prefix of a reported proposal for which some site has the weights."""
    known_hashes = {item for report in reports for item in report.weights_hashes}
    for report in reports:
        for proposal in (report.acceptor.accepted, report.latest):
            if (rebased := proposal.rebase(committed)) is None:
                continue
            for count, entry in enumerate(rebased.chain.entries[1:], 2):
                if rebased.is_votable(entry.record) and entry.record.weights_hash in known_hashes:
                    yield Proposal(rebased.ballot, rebased.chain.get_prefix(count))
