"""What one site currently knows about the network."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

# The delay of a congested edge, or one to a repeatedly suspended site, so that paths avoid it.
UNSTABLE_DELAY_S = 2.0


class Edge(NamedTuple):
    """One direction of a live link. `bytes_per_s` includes the uplink caps of both ends."""

    neighbor: int
    delay_s: float
    bytes_per_s: float


@dataclass(frozen=True)
class NetworkView:
    """Sequences are indexed by site. A rate without a declared cap is large but finite.

    `members` are the sites not removed from the manifest. `reachable` are the members connected
    to this site, itself included. `trainable` are the reachable sites ready to take the token,
    and `durable` those that are caught up and can write to disk.
    """

    regions: Sequence[str]
    uplink_bytes_per_s: Sequence[float]
    edges: Sequence[Sequence[Edge]]
    members: frozenset[int]
    reachable: frozenset[int]
    trainable: frozenset[int]
    durable: frozenset[int]
    # An estimate of the encoded size of complete weights, in bytes.
    snapshot_size: int = 0

    @property
    def majority_size(self) -> int:
        return len(self.members) // 2 + 1

    @property
    def has_majority(self) -> bool:
        """Whether more than half of the members are reachable."""
        return 2 * len(self.reachable) > len(self.members)
