"""Exchanging status with neighbors: certificates, manifests, and catching up after a start."""

import math

from msgspec.structs import replace

from parallax_walk.engine import events
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.manifests import ManifestKeeper
from parallax_walk.engine.messages import NeighborStatus, TreeRequest
from parallax_walk.engine.routing.link_state import LinkState
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.engine.routing.network import CONTROL_SIZE
from parallax_walk.errors import InvalidMessageError
from parallax_walk.protocol.forks import is_conflict, is_first_history, is_root
from parallax_walk.protocol.inputs import CatchUp, LearnChain, LearnWitnessed
from parallax_walk.protocol.learning import is_descent_hidden
from parallax_walk.protocol.messages import WitnessRequest
from parallax_walk.protocol.records import Record

ROUTINE_INTERVAL_S = 2.0
UNCHANGED_INTERVAL_S = 6.0
# Bulk data may still be queued on a slow link for this long.
BULK_LIFETIME_S = 10.0
MAJORITY_CHECK_INTERVAL_S = 0.2
# After a partition, a neighbor relays the majority's advertisements before it finds itself behind.
RECONNECTION_DELAY_S = 2.0


class Gossip:
    def __init__(
        self,
        context: Context,
        replica: Replica,
        neighbors: Neighbors,
        link_state: LinkState,
        manifests: ManifestKeeper,
    ) -> None:
        self._context = context
        self._replica = replica
        self._neighbors = neighbors
        self._link_state = link_state
        self._manifests = manifests
        self._sent_at = self._checked_at = self._learned_at = float("-inf")
        self._lacked_majority_at = self._called_at = self._broadcast_at = float("-inf")
        self._sent_urgent_state: object = None
        self._sent_routine_state: object = None
        context.network.subscribe(NeighborStatus, self._receive_status)
        context.network.subscribe(TreeRequest, self._record_call)

    def send_status(self, neighbors: list[int]) -> None:
        replica = self._replica
        status = NeighborStatus(
            replica.committed,
            replica.is_caught_up,
            self._manifests.identifiers,
            replica.writer.ledger_end,
            self._context.topology.digest,
            self._context.get_time(),
            witnessed=None if replica.state.witnessed == replica.anchor else replica.witnessed,
            boot_id=self._context.holder.boot_id,
        )
        for neighbor in neighbors:
            self._context.congestion.record_sent_status(neighbor, status.sent_at)
            echo_time = self._context.congestion.get_echo_time(neighbor, status.sent_at)
            has_sent_bulk = self._has_sent_bulk(neighbor, status.sent_at)
            self._context.network.send_to_neighbors(
                [neighbor], replace(status, echo_time=echo_time, has_sent_bulk=has_sent_bulk)
            )

    def poll(self) -> None:
        replica, now = self._replica, self._context.get_time()
        is_due = now - self._learned_at >= ROUTINE_INTERVAL_S
        if is_due or not replica.is_caught_up or is_root(replica.anchor):
            self._learned_at = now
            self._learn_newest_certificate()
        anchor = replica.anchor
        if not replica.is_caught_up and self._has_caught_up():
            replica.apply_input(CatchUp())
        urgent_state = (
            _get_urgent_fields(anchor),
            replica.is_caught_up or anchor.slot,
            self._manifests.identifiers,
        )
        routine_state = (anchor.slot, replica.state.witnessed.slot, replica.writer.ledger_end)
        is_changed = routine_state != self._sent_routine_state
        interval_s = ROUTINE_INTERVAL_S if is_changed else UNCHANGED_INTERVAL_S
        is_urgent = urgent_state != self._sent_urgent_state
        if is_urgent or now - self._sent_at >= interval_s:
            self._sent_urgent_state, self._sent_routine_state = urgent_state, routine_state
            self._sent_at, neighbors = now, self._neighbors.list_live()
            # The witness round that reached this site brings its certificate to the neighbors too.
            is_redundant = not is_urgent and now - self._called_at < ROUTINE_INTERVAL_S
            if is_redundant and now - self._broadcast_at < UNCHANGED_INTERVAL_S:
                neighbors = [site for site in neighbors if self._may_be_congested(site, now)]
            else:
                self._broadcast_at = now
            self.send_status(neighbors)

    def _may_be_congested(self, neighbor: int, now: float) -> bool:
        """A status measures the round trip, which only bulk data can lengthen."""
        status = self._neighbors.statuses[neighbor]
        return self._has_sent_bulk(neighbor, now) or (status is not None and status.has_sent_bulk)

    def _has_sent_bulk(self, neighbor: int, now: float) -> bool:
        return now - self._context.network.bulk_times.get(neighbor, -math.inf) < BULK_LIFETIME_S

    def _record_call(self, origin: int, message: TreeRequest) -> None:
        if isinstance(message.request, WitnessRequest):
            self._called_at = self._context.get_time()

    def _learn_newest_certificate(self) -> None:
        """Verify one certificate per interval, instead of one per neighbor."""
        statuses = self._neighbors.list_statuses()
        if not statuses:
            return
        neighbor, status = max(statuses, key=lambda item: item[1].committed.anchor.rank)
        is_newer = status.committed.anchor.rank > self._replica.anchor.rank
        if is_newer and (not self._is_first_certificate(status) or self._is_current(status)):
            self._apply_status_input(neighbor, LearnChain(status.committed))
        chains = ((site, item.witnessed or item.committed) for site, item in statuses)
        neighbor, witnessed = max(chains, key=lambda item: item[1].anchor.rank)
        if self._replica.state.witnessed.rank < witnessed.anchor.rank <= self._replica.anchor.rank:
            self._apply_status_input(neighbor, LearnWitnessed(witnessed))

    def _apply_status_input(self, neighbor: int, event: LearnChain | LearnWitnessed) -> None:
        try:
            self._replica.apply_input(event)
        except InvalidMessageError as error:
            self._neighbors.statuses[neighbor] = None
            self._context.log_event(events.MessageRejected(neighbor=neighbor, cause=str(error)))

    def _is_first_certificate(self, status: NeighborStatus) -> bool:
        return is_first_history(self._replica.anchor, status.committed.anchor)

    def _is_current(self, newest: NeighborStatus) -> bool:
        """Return False while `newest` may predate every ledger row, and so could not be left."""
        now = self._context.get_time()
        if not self._context.topology.get_view().has_majority:
            self._lacked_majority_at = now
        return (
            newest.is_caught_up
            and None not in self._neighbors.statuses.values()
            and now - self._lacked_majority_at >= RECONNECTION_DELAY_S
        )

    def _has_caught_up(self) -> bool:
        """Return whether this site knows as much as a caught-up neighbor, or as a majority."""
        rank, topology = self._replica.anchor.rank, self._context.topology
        statuses = [status for _, status in self._neighbors.list_statuses()]
        anchors = self._neighbors.get_anchors().values()
        if any(is_descent_hidden(self._replica.state, anchor) for anchor in anchors):
            return False
        if any(map(self._is_first_certificate, statuses)):
            return False
        for status in statuses:
            if status.is_caught_up and status.committed.anchor.rank <= rank:
                return True
        majority, now = topology.static_view.majority_size, self._context.get_time()
        if len(topology.advertisements) < majority:
            return False
        if now - self._checked_at < MAJORITY_CHECK_INTERVAL_S:
            return False
        self._checked_at = now
        known = [topology.advertisements[site] for site in topology.get_view().reachable]
        return len(known) >= majority and all(item.boot_rank <= rank for item in known)

    def _record_round_trip(self, neighbor: int, status: NeighborStatus) -> None:
        """Count only the time that the link's declared delay and rate do not explain."""
        context, echo_time = self._context, status.echo_time
        for edge in context.topology.static_view.edges[context.site]:
            if edge.neighbor == neighbor and echo_time is not None:
                echo_time += 2 * (edge.delay_s + CONTROL_SIZE / edge.bytes_per_s)
        context.congestion.record_status(neighbor, status.sent_at, echo_time, context.get_time())

    def _receive_status(self, origin: int, status: NeighborStatus) -> None:
        context, witnessed = self._context, status.witnessed or status.committed
        if not (status.committed.entries and witnessed.entries):
            raise InvalidMessageError("a neighbor's status has no committed record")
        is_urgent = _get_urgent_fields(status.committed.anchor) != _get_urgent_fields(
            self._replica.anchor
        )
        is_fork = is_conflict(status.committed.anchor, self._replica.anchor)
        is_first = self._is_first_certificate(status)
        if is_fork or (not is_first and (is_urgent or not self._replica.is_caught_up)):
            self._replica.learn_chain(status.committed)
        if is_conflict(witnessed.anchor, self._replica.state.witnessed):
            self._replica.apply_input(LearnWitnessed(witnessed))
        if origin not in self._neighbors.statuses:
            return
        self._record_round_trip(origin, status)
        previous, self._neighbors.statuses[origin] = self._neighbors.statuses[origin], status
        self._link_state.compare_digest(origin, status.topology_digest)
        self._manifests.offer_manifests(origin, status)
        if is_first or not self._replica.is_caught_up or not previous:
            context.request_poll()


def _get_urgent_fields(record: Record) -> tuple[int, ...]:
    """Return the fields whose changes spread at once instead of at the routine interval."""
    return (
        record.election_id,
        record.staged.step,
        record.published.step,
        record.review.held[-1].step if record.review.held else 0,
    )
