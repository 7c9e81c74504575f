"""Flooding link-state advertisements."""

from typing import Any

import msgspec

from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import Advertisements
from parallax_walk.engine.routing.hint_limiter import HintLimiter
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.engine.routing.rate_probes import RateProbes
from parallax_walk.overlay.topology import (
    Advertisement,
    AdvertisementExtensions,
    decode_extensions,
    rank_advertisement,
)
from parallax_walk.protocol.records import Rank
from parallax_walk.walk.state import MAX_SITE_COUNT

# The first change is sent at once, and the changes that follow it in batches. The interval grows
# while batches are large, as when a whole network starts.
MIN_BATCH_INTERVAL_S, MAX_BATCH_INTERVAL_S = 0.02, 1.0
BATCH_INTERVAL_PER_ITEM_S = 0.004
# A neighbor whose database differs gets a full copy once nothing has changed for the first delay.
# While some site keeps changing, it gets one after differing for the second.
RESYNC_DELAY_S, MAX_RESYNC_DELAY_S = 5.0, 10.0
# The copy grows with the members, and in an overload every database always differs.
MAX_RESYNC_DELAY_PER_MEMBER_S = 0.1
# Keeps a sequence that outbids another within the 64 bits of a msgpack integer.
MAX_SEQUENCE = 1 << 46


class LinkState:
    def __init__(
        self,
        context: Context,
        neighbors: Neighbors,
        boot_rank: Rank,
    ) -> None:
        self._context = context
        self._topology = context.topology
        self._neighbors = neighbors
        extensions = msgspec.msgpack.encode(AdvertisementExtensions(has_ready_notices=True))
        self._own = Advertisement(
            context.site, 1, context.holder.boot_id, 0, boot_rank, extensions=extensions
        )
        self._own_fields = msgspec.structs.asdict(self._own)
        self._topology.merge(self._own)
        # The sites whose advertisements changed, each with the neighbor that sent the change.
        self._unsent: dict[int, int] = {}
        self._is_batch_open = False
        self._changed_at = context.get_time()
        self._differing_since: dict[int, float] = {}
        self._limiter = HintLimiter(context)
        self._probes = RateProbes(context)
        context.network.subscribe(Advertisements, self._receive_advertisements)

    def advertise(self, **fields: Any) -> None:
        """Update this site's advertisement, and flood it if it changed."""
        throughput = self._context.network.throughput
        throughput.record_site_rate(self._topology.get_measured_rate(self._own.site))
        fields["slow_links"] = throughput.slow_links
        if throughput.slow_links:
            self._probes.poll()
        if fields.items() <= self._own_fields.items():
            self._limiter.withdraw_hints(fields.keys())
            return
        fields = self._limiter.limit_fields(self._own, fields)
        if any(getattr(self._own, name) != value for name, value in fields.items()):
            self._replace_own(self._own.sequence + 1, **fields)

    def advertise_extensions(self, **fields: Any) -> None:
        """Update fields of this site's `AdvertisementExtensions`."""
        extensions = msgspec.structs.replace(decode_extensions(self._own), **fields)
        self.advertise(extensions=msgspec.msgpack.encode(extensions))

    def send_database(self, neighbor: int) -> None:
        self._differing_since.pop(neighbor, None)
        message = Advertisements(list(self._topology.advertisements.values()))
        self._context.network.send_to_neighbors([neighbor], message)

    def compare_digest(self, neighbor: int, digest: int) -> None:
        now = self._context.get_time()
        if digest == self._topology.digest:
            self._differing_since.pop(neighbor, None)
            return
        differing_s = now - self._differing_since.setdefault(neighbor, now)
        member_count = len(self._topology.static_view.members)
        max_delay_s = max(MAX_RESYNC_DELAY_S, MAX_RESYNC_DELAY_PER_MEMBER_S * member_count)
        if now - self._changed_at > RESYNC_DELAY_S or differing_s > max_delay_s:
            self.send_database(neighbor)

    def _replace_own(self, sequence: int, **fields: Any) -> None:
        old, self._own = self._own, msgspec.structs.replace(self._own, sequence=sequence, **fields)
        self._own_fields = msgspec.structs.asdict(self._own)
        self._limiter.record_change(old, self._own)
        self._topology.merge(self._own)
        self._unsent[self._own.site] = self._own.site
        self._record_change()

    def _receive_advertisements(self, origin: int, message: Advertisements) -> None:
        is_changed = False
        for advertisement in message.advertisements:
            site, old = advertisement.site, self._topology.advertisements.get(advertisement.site)
            if not 0 <= advertisement.sequence < MAX_SEQUENCE:
                continue
            if site == self._own.site:
                # An advertisement of an earlier process must be outbid.
                is_other = rank_advertisement(advertisement) != rank_advertisement(self._own)
                if advertisement.sequence >= self._own.sequence and is_other:
                    self._replace_own(advertisement.sequence + 1)
            elif 0 <= site < MAX_SITE_COUNT and self._topology.merge(advertisement):
                self._limiter.record_change(old, advertisement)
                self._unsent[site] = origin
                is_changed = True
        if is_changed:
            self._record_change()

    def _record_change(self) -> None:
        self._changed_at = self._context.get_time()
        if not self._is_batch_open:
            self._is_batch_open = True
            self._context.host.clock.call_later(0, self._send_batch)

    def _send_batch(self) -> None:
        if not self._unsent:
            self._is_batch_open = False
            return
        unsent, self._unsent = self._unsent, {}
        known = self._topology.advertisements
        for neighbor in self._neighbors.list_live():
            items = [known[site] for site, sender in unsent.items() if sender != neighbor]
            if items:
                self._context.network.send_to_neighbors([neighbor], Advertisements(items))
        interval_s = MIN_BATCH_INTERVAL_S + BATCH_INTERVAL_PER_ITEM_S * len(unsent)
        self._context.host.clock.call_later(min(interval_s, MAX_BATCH_INTERVAL_S), self._send_batch)
        self._context.request_poll()
