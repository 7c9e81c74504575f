"""A site's identity as a voter, and what becomes of it when the disk may have gone back.

Only a process that can prove that its disk lost no write keeps its voter id. Any other takes a
new id, which no committee names yet. A voter therefore never forgets: it only stops, however many
sites are restored. The next term names the new id.
"""

from collections.abc import Collection, Iterable
from enum import StrEnum
from itertools import takewhile

import msgspec
from msgspec.structs import replace

from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.committees import UNKNOWN_VOTER_ID
from parallax_walk.protocol.records import Position, Voter

# The number of former ids that are kept although no known committee names them.
MAX_FORMER_ID_COUNT = 32


class Continuity(StrEnum):
    """What is known about a disk since some earlier moment."""

    # It has every write.
    CONTINUOUS = "continuous"
    # Nothing shows a restore, but a power loss looks the same as a block-level restore.
    REBOOTED = "rebooted"
    # It was restored or wiped.
    RESTORED = "restored"


class Identity(msgspec.Struct, frozen=True, array_like=True):
    """`former_ids` are the voter ids that this disk had before reboots, oldest first.

    `has_lost_state` holds from an empty or restored disk until `startup.finish_rejoin` ends it.
    Until then the site counts in no quorum of members. `is_restored` tells such a disk from that
    of an enrolled site which has not run yet.
    """

    voter_id: int
    former_ids: tuple[int, ...] = ()
    has_lost_state: bool = False
    # Ignored. Release 0.5.0 listed boot ids in this position.
    reserved: tuple[int, ...] = ()
    is_restored: bool = False

    @property
    def voter_ids(self) -> tuple[int, ...]:
        return *self.former_ids, self.voter_id


def renew_identity(
    stored: Identity, continuity: Continuity, new_id: int, named_ids: Collection[int] = ()
) -> Identity:
    """Return the identity of a process whose disk has `continuity` since its last write.

    `named_ids` are the voter ids in the committees that the disk knows.
    """
    if continuity is Continuity.CONTINUOUS:
        return stored
    if continuity is Continuity.RESTORED:
        return Identity(new_id, (), has_lost_state=True, is_restored=True)
    ids = stored.voter_ids
    older_ids = [item for item in ids[:-MAX_FORMER_ID_COUNT] if item in named_ids]
    former_ids = (*older_ids, *ids[-MAX_FORMER_ID_COUNT:])
    return replace(stored, voter_id=new_id, former_ids=former_ids)


def list_intact_ids(
    site: int, identity: Identity, accepted_position: Position, certified: Iterable[Chain]
) -> list[int]:
    """Return the ids of `identity`, oldest first, that precede no vote which its disk lacks.

    The id that cast a vote precedes it, and so do the ids that its record names, and all older
    ones. Any newer id was taken on a disk that already lacked the vote.
    """
    ended_ids = set()
    for chain in certified:
        record = chain.anchor
        # The author of a replacement may send it before storing it.
        for vote in () if record.is_replacement else chain.certificate.votes:
            if vote.site == site and record.position > accepted_position:
                named = (*record.acceptors, *record.child_acceptors)
                ended_ids |= {
                    vote.voter_id,
                    *(item.voter_id for item in named if item.site == site),
                }
    return [*takewhile(lambda item: item not in ended_ids, reversed(identity.voter_ids))][::-1]


def get_continuity(
    voter: Voter, identity: Identity, accepted_position: Position, certified: Iterable[Chain]
) -> Continuity:
    """Return the continuity of a site's disk since a committee named it as `voter`."""
    intact_ids = list_intact_ids(voter.site, identity, accepted_position, certified)
    if voter.voter_id == UNKNOWN_VOTER_ID and len(intact_ids) == len(identity.voter_ids):
        return Continuity.REBOOTED
    if voter.voter_id not in intact_ids:
        return Continuity.RESTORED
    return Continuity.CONTINUOUS if voter.voter_id == identity.voter_id else Continuity.REBOOTED
