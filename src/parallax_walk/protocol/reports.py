"""What a site reports in a survey, and what the reports show about the acceptors."""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Set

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
    # The diffs on its disk whose bases are not: the hash of each base, by that of the result.
    diff_bases: dict[bytes, bytes] = {}
    # Weight files that fail to be read. They may hold weights that this report omits.
    unreadable_file_count: int = 0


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


def find_rebuildable_weights(
    reports: Mapping[int, SiteReport], genesis_hash: bytes, failures: Set[tuple[int, bytes]]
) -> dict[bytes, bytes]:
    """Return the weights that no site has, and that diffs lead to from weights that one has.

    The value is the base of the last diff. `failures` has the site and hash of unusable files.
    """
    hashes, children = [genesis_hash], defaultdict(list)
    for site, report in sorted(reports.items()):
        hashes += (item for item in report.weights_hashes if (site, item) not in failures)
        for item, base in report.diff_bases.items():
            if (site, item) not in failures:
                children[base].append(item)
    stored_hashes, bases = set(hashes), dict[bytes, bytes]()
    for base in hashes:
        for item in children.pop(base, ()):
            if item not in stored_hashes and item not in bases:
                bases[item] = base
                hashes.append(item)
    return bases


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
