"""The number of acceptors that a term must have."""

from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.records import Record

COMMITTEE_SIZE = 7
# The voter id of an acceptor that has advertised none. It counts for the size and never votes.
UNKNOWN_VOTER_ID = 0


def get_committee_size(member_count: int) -> int:
    return min(COMMITTEE_SIZE, member_count)


def is_committee_too_small(record: Record, environment: Environment) -> bool:
    """Return whether `record.next_acceptors` has fewer sites than the membership requires.

    The manifest of an older record may have had fewer members, so such a record must only not
    reduce the size.
    """
    if record.next_acceptors is None:
        return False
    required_size = get_committee_size(len(environment.get_membership().members))
    if record.manifest_serial < environment.manifest_serial:
        required_size = min(required_size, len(record.acceptors))
    return len({voter.site for voter in record.next_acceptors}) < required_size
