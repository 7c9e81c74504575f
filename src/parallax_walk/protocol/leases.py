"""The majority lease, which ends an old generation's reads before a recovery starts the next.

A recovery fences a majority of members, which need not include a single acceptor. An acceptor
therefore confirms a read only while a majority has recently stated that it is not fenced, and a
recovery that may have missed a quorum of acceptors waits until their leases have expired.

This is the only rule that depends on clocks. The alternative is a round trip to half of all
members for every read; see journal/restores-and-proof.md.
"""

from collections.abc import Sequence, Set
from typing import NamedTuple

LEASE_DURATION_S = 20.0
# No site's clock may run this many times as fast as another's.
MAX_CLOCK_RATE_RATIO = 2.0
RECOVERY_DELAY_S = LEASE_DURATION_S * MAX_CLOCK_RATE_RATIO

_NEVER = float("-inf")


class Grant(NamedTuple):
    """`requested_at` is the time of the request, on the clock of the site that sent it."""

    requested_at: float
    has_lost_state: bool


def may_grant_lease(manifest_generation: int, requested_generation: int) -> bool:
    return manifest_generation <= requested_generation


def find_unfenced_majority(
    committed_members: Set[int], added_sites: Sequence[int], fenced_sites: Set[int]
) -> list[int]:
    """Return the sites that can still grant a lease under some manifest, or an empty list.

    `committed_members` are those of the newest committed record, and later manifests have added
    `added_sites` in that order. Later removals count for nothing, since a site that is cut off
    does not hear of its own.
    """
    for count in range(len(added_sites), -1, -1):
        members = {*committed_members, *added_sites[:count]}
        if 2 * len(members - fenced_sites) > len(members):
            return sorted(members - fenced_sites)
    return []


class MajorityLease:
    """The grants that one process has collected. All times are on its own clock."""

    def __init__(self) -> None:
        self.expires_at = _NEVER
        self._grace_ends_at = _NEVER
        self._grants: dict[int, Grant] = {}

    def is_valid(self, now: float) -> bool:
        """Return whether this process may answer a quorum read."""
        return now < self.expires_at

    def is_lapsed(self, now: float) -> bool:
        """Return whether an acceptor must stop voting too."""
        return now >= max(self.expires_at, self._grace_ends_at)

    def extend_grace_period(self, now: float) -> None:
        """Let a site that is no acceptor at `now` vote at once when it becomes one."""
        self._grace_ends_at = now + LEASE_DURATION_S

    def get_grant_time(self, site: int) -> float:
        return self._grants[site].requested_at if site in self._grants else _NEVER

    def add_grant(self, site: int, grant: Grant) -> None:
        if grant.requested_at > self.get_grant_time(site):
            self._grants[site] = grant

    def update_expiry(self, members: Set[int], reachable: Set[int]) -> None:
        """Extend the lease to the newest request that a majority of `members` has granted.

        A site that lost its state may have forgotten a fence, so it counts only if every
        `reachable` member has granted too.
        """
        majority_size = len(members) // 2 + 1
        times = [
            grant.requested_at
            for site, grant in self._grants.items()
            if site in members and not grant.has_lost_state
        ]
        start_times = sorted(times, reverse=True)[majority_size - 1 : majority_size]
        if len(reachable) >= majority_size:
            start_times.append(min(map(self.get_grant_time, reachable)))
        self.expires_at = max([self.expires_at, *(item + LEASE_DURATION_S for item in start_times)])
