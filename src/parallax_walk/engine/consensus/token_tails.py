"""The token as its newest entry alone, for a receiver that has been sent its certificate ahead.

The complete proposal always follows, so a receiver that cannot use the tail loses only its
transmission time. See journal/token-serial-path.md.
"""

from parallax_walk.engine.log.messages import TokenTail
from parallax_walk.engine.log.walk_speed import is_fast_walk
from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.forks import is_on_line
from parallax_walk.protocol.holder import MAX_UNCOMMITTED_COUNT
from parallax_walk.protocol.records import Record

# A certificate of this age is as good as a newer one of the sender, which costs four signatures.
MAX_ANCHOR_AGE_MS = 750


def create_token_tail(proposal: Proposal) -> TokenTail | None:
    """Return None unless `expand_token_tail` can restore the ballot and the descent."""
    chain = proposal.chain
    if is_fast_walk(chain.tail) and proposal.ballot == chain.tail.ballot:
        is_plain = _continues_term(chain.anchor, chain.tail)
        return TokenTail(chain.anchor.rank, chain.entries[-1]) if is_plain else None
    return None


def expand_token_tail(message: TokenTail, committed: Chain) -> Proposal | None:
    """Return the sender's proposal with the anchor of `committed`, or None if that is too old."""
    anchor, tail = committed.anchor, message.entry.record
    is_recent = anchor.rank >= message.anchor_rank or (
        tail.walk_time_ms - anchor.walk_time_ms <= MAX_ANCHOR_AGE_MS
        and tail.slot - anchor.slot <= MAX_UNCOMMITTED_COUNT // 2
    )
    if not (is_recent and _continues_term(anchor, tail)):
        return None
    return Proposal(tail.ballot, committed.append_entry(message.entry))


def _continues_term(anchor: Record, tail: Record) -> bool:
    return (
        anchor.slot < tail.slot
        and (anchor.child_term, anchor.configuration) == (tail.term, tail.configuration)
        and anchor.election_id == tail.election_id
        and is_on_line(anchor, tail)
    )
