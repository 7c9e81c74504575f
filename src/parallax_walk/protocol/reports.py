"""What a site reports in a survey, and what the reports show about the acceptors."""

from collections.abc import Collection, Iterator, Mapping

import msgspec

from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.records import INITIAL_BALLOT, Ballot, Committee
from parallax_walk.protocol.rejoin import Continuity, Identity, get_continuity


class SiteReport(msgspec.Struct, frozen=True, array_like=True):
    """One site's answer to a survey."""

    identity: Identity
    acceptor: AcceptorState
    latest: Proposal
    # The weights on its disk, and those of `latest` in its memory.
    weights_hashes: list[bytes]
    promised_configuration: Ballot = INITIAL_BALLOT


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


def list_obtainable_proposals(
    committed: Chain, reports: Collection[SiteReport]
) -> Iterator[Proposal]:
    """Yield each prefix of a reported proposal for which some site has the weights."""
    known_hashes = {item for report in reports for item in report.weights_hashes}
    for report in reports:
        for proposal in (report.acceptor.accepted, report.latest):
            if (rebased := proposal.rebase(committed)) is None:
                continue
            for count, entry in enumerate(rebased.chain.get_linked_prefix().entries[1:], 2):
                if rebased.is_votable(entry.record) and entry.record.weights_hash in known_hashes:
                    yield Proposal(rebased.ballot, rebased.chain.get_prefix(count))
