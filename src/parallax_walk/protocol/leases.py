"""The read lease, which ends a committee's reads before its successor publishes.

A replacement or a recovery fences a majority of members, which need not include a single acceptor.
A read therefore counts only while a recent witness round has shown that its configuration is not
fenced. A successor that may have missed a quorum of acceptors waits until those leases expire.

This is the only rule that depends on clocks. The alternative is a witness round for every read;
see journal/restores-and-proof.md.
"""

import math
from collections.abc import Sequence, Set
from typing import NamedTuple

from parallax_walk.protocol.records import INITIAL_BALLOT, Ballot, Record

LEASE_DURATION_S = 20.0
# No site's clock may run this many times as fast as another's.
MAX_CLOCK_RATE_RATIO = 2.0
RECOVERY_DELAY_S = LEASE_DURATION_S * MAX_CLOCK_RATE_RATIO


class Lease(NamedTuple):
    """`expires_at` is on the clock of the process that has the lease."""

    generation: int = 0
    configuration: Ballot = INITIAL_BALLOT
    expires_at: float = -math.inf

    def get_remaining_s(self, anchor: Record, now: float) -> float:
        is_current = (self.generation, self.configuration) == anchor.rank[:2]
        return max(0.0, self.expires_at - now) if is_current else 0.0


def may_publish(parent: Record, configuration_age_s: float) -> bool:
    """`configuration_age_s` is how long the author has known the configuration of `parent`."""
    return parent.leased_step != parent.published.step or configuration_age_s >= RECOVERY_DELAY_S


def find_unfenced_majority(
    committed_members: Set[int], added_sites: Sequence[int], fenced_sites: Set[int]
) -> list[int]:
    """Return the sites that can still renew a lease under some manifest, or an empty list.

    `committed_members` are those of the newest committed record, and later manifests have added
    `added_sites` in that order. Later removals count for nothing, since a site that is cut off
    does not hear of its own.
    """
    for count in range(len(added_sites), -1, -1):
        members = {*committed_members, *added_sites[:count]}
        if 2 * len(members - fenced_sites) > len(members):
            return sorted(members - fenced_sites)
    return []
