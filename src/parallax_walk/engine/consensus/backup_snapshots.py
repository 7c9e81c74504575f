"""The coordinator's requests for a snapshot of each round's weights outside the log.

One snapshot is under way at a time. A round waits for its own only while the last one was quick.
After a slow one, the rounds count the diffs and the next request is delayed.
See journal/round-snapshots.md.
"""

import math
from typing import NamedTuple

from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.backup_messages import SnapshotRequest
from parallax_walk.engine.log.recipients import is_spare_acceptor
from parallax_walk.engine.weights.fetcher import ENCODED_BYTES_PER_S
from parallax_walk.overlay.topology import decode_extensions
from parallax_walk.protocol.backups import has_single_disk_backup, needs_backups
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.environment import BackupDesign
from parallax_walk.protocol.records import Record

# A round waits at most this long for its snapshot.
MAX_WAIT_S = 1.0
# Snapshots that take longer are under way for at most this share of the time.
MAX_BUSY_SHARE = 0.25
# The wait for a receipt of complete weights, beside two transfers. It doubles with each request.
WEIGHTS_TIMEOUT_S, MAX_BACKOFF_EXPONENT = 1.0, 4
# A log site whose snapshot has timed out is asked last for this long.
SOURCE_PENALTY_S = 20.0


class _Request(NamedTuple):
    record: Record
    source: int
    sent_at: float


def get_weights_timeout_s(context: Context, failure_count: int) -> float:
    size, rate = context.snapshot_size, context.network.slowest_bytes_per_s
    timeout_s = WEIGHTS_TIMEOUT_S + 2 * (size / rate + size / ENCODED_BYTES_PER_S)
    return timeout_s * (1 << min(failure_count, MAX_BACKOFF_EXPONENT))


def supports_snapshots(context: Context, site: int | None) -> bool:
    """Release 0.6.0 ignores their messages."""
    advertisement = None if site is None else context.topology.advertisements.get(site)
    return advertisement is not None and decode_extensions(advertisement).has_snapshots


class SnapshotRequester:
    def __init__(self, context: Context, replica: Replica) -> None:
        self._context = context
        self._replica = replica
        self._request: _Request | None = None
        # The time from the last request to its receipt, or infinity if none came.
        self._duration_s = math.inf
        self._next_request_at = -math.inf
        self._failure_count = 0
        self._failed_at: dict[int, float] = {}

    def get_lead_s(self) -> float:
        """Return how long the next round would wait for its snapshot."""
        is_expected = self._request is None and self._may_wait(self._replica.anchor)
        return self._duration_s if is_expected else 0.0

    def is_awaited(self, record: Record) -> bool:
        request = self._request
        return (
            request is not None
            and request.record.weights_hash == record.weights_hash
            and self._context.get_time() < request.sent_at + MAX_WAIT_S
            and self._may_wait(record)
        )

    def request_snapshot(self, committed: Chain) -> None:
        """Callers repeat the call until the round of `committed` starts."""
        context, replica, now = self._context, self._replica, self._context.get_time()
        self._expire_request()
        if (
            self._request is None
            and now >= self._next_request_at
            and context.backup_design is not BackupDesign.DIFFS
            and needs_backups(replica.state, replica.environment)
            and not has_single_disk_backup(replica.state, replica.environment, committed.anchor)
        ):
            source, *fallback_sites = self._list_sources()
            context.network.send(source, SnapshotRequest(committed, tuple(fallback_sites)))
            self._request = _Request(committed.anchor, source, now)

    def observe_receipt(self, weights_hash: bytes) -> None:
        """Call this for each receipt of complete weights."""
        context, request = self._context, self._request
        if request is None or request.record.weights_hash != weights_hash:
            return
        self._request, self._failure_count = None, 0
        self._duration_s = context.get_time() - request.sent_at
        if self._duration_s > MAX_WAIT_S and context.backup_design is BackupDesign.SNAPSHOTS:
            self._next_request_at = request.sent_at + self._duration_s / MAX_BUSY_SHARE

    def cancel_request(self) -> None:
        self._request = None

    def _may_wait(self, record: Record) -> bool:
        """Saves after a failover, reads during a publication and new leases do not wait."""
        state = self._replica.state
        anchor, witnessed = state.anchor, state.witnessed
        return (
            self._duration_s <= MAX_WAIT_S
            and record.step > witnessed.step
            and (anchor.election_id, anchor.published)
            == (witnessed.election_id, witnessed.published)
            and not any(item.request.is_urgent for item in state.confirmations.values())
            and needs_backups(state, self._replica.environment)
        )

    def _expire_request(self) -> None:
        context, request, now = self._context, self._request, self._context.get_time()
        if request is None:
            return
        is_abandoned = request.record.rank[:2] != self._replica.anchor.rank[:2]
        if is_abandoned or request.source not in context.topology.get_view().reachable:
            self._request = None
        elif now - request.sent_at > get_weights_timeout_s(context, self._failure_count):
            self._request, self._duration_s = None, math.inf
            self._failure_count += 1
            self._failed_at[request.source] = now

    def _list_sources(self) -> list[int]:
        """The learner neither votes nor sends checkpoints, and the coordinator is the busiest."""
        context, anchor, chain = self._context, self._replica.anchor, self._replica.latest.chain
        min_time = context.get_time() - SOURCE_PENALTY_S
        self._failed_at = {site: at for site, at in self._failed_at.items() if at > min_time}
        sites = context.topology.get_view().durable & {*anchor.child_acceptor_sites, anchor.learner}
        return sorted(
            {context.site, *(site for site in sites if supports_snapshots(context, site))},
            key=lambda site: (
                context.topology.is_impaired(site) or is_spare_acceptor(context, chain, site),
                self._failed_at.get(site, -math.inf),
                site != anchor.learner,
                site == context.site,
                -context.network.get_path_rate(site),
                site,
            ),
        )
