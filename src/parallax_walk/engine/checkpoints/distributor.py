"""An acceptor's answers to the sites whose turns are near. Nothing here can affect safety."""

import math
from collections.abc import Callable, Collection
from functools import partial
from operator import attrgetter

from parallax_walk.adapter.codec import encode_weights, round_weights
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.checkpoints.cohorts import (
    choose_grid_multiple,
    group_by_base,
    is_base_kept,
    plan_error_variance,
)
from parallax_walk.engine.checkpoints.delivery import Delivery
from parallax_walk.engine.checkpoints.logged_weights import Checkpoint, LoggedWeights
from parallax_walk.engine.checkpoints.messages import CheckpointRefused, CheckpointRequest, PathLost
from parallax_walk.engine.checkpoints.waiting import WaitingRequest, mark_due_requests
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.diff_log import DiffLog
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.visits.schedule import Schedule
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.messages import Commit
from parallax_walk.protocol.records import Record

# A site repeats its request while it waits.
REQUEST_LIFETIME_S = 6.0
# When a source fails, its cohort's retries arrive within this time, and each is already overdue.
RETRY_GATHERING_S = 0.15
# A site whose log is behind refuses the requests that have been due for this long.
REFUSAL_DELAY_S = 0.5
# Data may be on its way for this long, and the failure of a link takes seconds to show.
PATH_WATCH_S = 60.0
# A delta from a site's previous checkpoint is smaller than one from the published version.
BASE_BUDGET_BYTES = 256 << 20
# A base whose sites have not asked again after this many rounds is no longer theirs.
BASE_LIFETIME_ROUND_COUNT = 1.25


class Distributor:
    """`receive_own` takes a checkpoint for this site itself, which needs no encoding."""

    def __init__(
        self,
        context: Context,
        replica: ReplicaView,
        weights: WeightStore,
        diff_log: DiffLog,
        receive_own: Callable[[Weights], None],
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._diff_log = diff_log
        self._receive_own = receive_own
        self._logged = LoggedWeights(context, replica, weights, diff_log)
        self._waiting: dict[int, WaitingRequest] = {}
        # The id of each site's last answered request.
        self._answered_ids: dict[int, int] = {}
        self._deliveries: list[Delivery] = []
        # Each site's last delivery and its request's id, until the paths need no more watching.
        self._watched: dict[int, tuple[Delivery, int, float]] = {}
        self._watched_edges: object = None
        # Earlier checkpoints and versions by hash, each with the slot at which it expires.
        self._bases: dict[bytes, tuple[Weights, int]] = {}
        # Since when requests have been due while the log was behind.
        self._blocked_since = math.inf
        self._schedule: Schedule | None = None
        # The schedule and the head's slot for which all requests have been examined.
        self._examined: tuple[Schedule, int] | None = None
        context.network.subscribe(CheckpointRequest, self._receive_request)

    def poll(self) -> None:
        self._logged.poll(bool(self._waiting))
        if self._watched:
            self._report_lost_paths()
        if not self._waiting and not self._deliveries:
            if self._bases and not self._diff_log.is_following:
                self._bases.clear()
            return
        chain = self._replica.latest.chain
        if self._schedule is None or not self._schedule.is_current(chain.tail):
            self._schedule = Schedule(self._context, chain.entries[-1])
        if self._examined != (self._schedule, (head := self._logged.find_head()).slot):
            self._examined = self._schedule, head.slot
            now = self._context.get_time()
            self._waiting = {site: x for site, x in self._waiting.items() if x.expires_at > now}
            mark_due_requests(self._context, self._waiting, self._schedule, head)
        self._answer_due_requests(self._schedule)
        self._refuse_blocked_requests()
        self._send_due_prefetches(self._schedule)
        if self._waiting:
            self._logged.extend_sum(head)
        for delivery in self._deliveries:
            delivery.send_tail(chain, self._schedule)
        self._deliveries = [item for item in self._deliveries if not item.is_finished]

    def _report_lost_paths(self) -> None:
        """Only the sender knows the paths, and a site's timeout can be long on a backup link."""
        context, edges = self._context, self._context.topology.get_view().edges
        if edges is self._watched_edges:
            return
        self._watched_edges = edges
        for site, (delivery, request_id, expires_at) in list(self._watched.items()):
            if delivery.is_finished and context.get_time() > expires_at:
                del self._watched[site]
            elif delivery.has_lost_path(site, edges):
                del self._watched[site]
                delivery.remove_site(site)
                context.network.send(site, PathLost(request_id))

    def _receive_request(self, origin: int, request: CheckpointRequest) -> None:
        if self._answered_ids.get(origin) == request.request_id:
            return
        expires_at = self._context.get_time() + REQUEST_LIFETIME_S
        item = self._waiting.get(origin)
        if item is not None and item.request.request_id == request.request_id:
            item.request, item.expires_at = request, expires_at
        else:
            for delivery in self._deliveries:
                delivery.remove_site(origin)
            self._waiting[origin] = item = WaitingRequest(request, expires_at)
            item.may_prefetch = request.accepts_prefetch and origin != self._context.site
        if request.is_retry:
            self._context.host.clock.call_later(
                RETRY_GATHERING_S, partial(self._admit_request, item)
            )
        else:
            self._admit_request(item)

    def _admit_request(self, item: WaitingRequest) -> None:
        item.is_held, self._examined = False, None
        self._context.request_poll()

    def _answer_due_requests(self, schedule: Schedule) -> None:
        due = {site: item.due_at for site, item in self._waiting.items() if item.due_at}
        if (checkpoint := self._require_checkpoint(due)) is None:
            return
        context, items = self._context, {}
        for site, record in due.items():
            if record.slot > checkpoint.record.slot:
                continue
            item = self._waiting.pop(site)
            self._answered_ids[site] = item.request.request_id
            if site == context.site:
                self._receive_own(checkpoint.weights)
                self._create_delivery(checkpoint, {site: item.request}, schedule).start_tail()
            else:
                items[site] = item
        if not items:
            return
        context.network.multicast(items, Commit(self._replica.committed))

        def send_rounded(rounded: Checkpoint) -> None:
            # A site that has asked again meanwhile gets the answer to its new request.
            current = {site: items[site] for site in items if site not in self._waiting}
            self._send_deltas(rounded, current, schedule, is_prefetch=False)

        self._round_checkpoint(checkpoint, items.values(), schedule, send_rounded)

    def _refuse_blocked_requests(self) -> None:
        """Their sites then turn to the next acceptor together, and so still share a checkpoint."""
        now, due = self._context.get_time(), [site for site, x in self._waiting.items() if x.due_at]
        is_blocked = bool(due) and self._diff_log.is_behind
        self._blocked_since = min(self._blocked_since, now) if is_blocked else math.inf
        if now - self._blocked_since >= REFUSAL_DELAY_S:
            self._blocked_since = math.inf
            for site in due:
                request_id = self._waiting.pop(site).request.request_id
                self._context.network.send(site, CheckpointRefused(request_id))

    def _send_due_prefetches(self, schedule: Schedule) -> None:
        due = {site: x.prefetch_at for site, x in self._waiting.items() if x.prefetch_at}
        if (checkpoint := self._require_checkpoint(due)) is None:
            return
        slot = checkpoint.record.slot
        items = {site: self._waiting[site] for site, record in due.items() if record.slot <= slot}
        for item in items.values():
            item.prefetch_at = None

        def send_rounded(rounded: Checkpoint) -> None:
            current = {site: x for site, x in items.items() if self._waiting.get(site) is x}
            self._send_deltas(rounded, current, schedule, is_prefetch=True)
            for item in current.values():
                item.prefetch = rounded

        self._round_checkpoint(checkpoint, items.values(), schedule, send_rounded)

    def _require_checkpoint(self, due: dict[int, Record]) -> Checkpoint | None:
        return self._logged.require(min(due.values(), key=attrgetter("slot"))) if due else None

    def _round_checkpoint(
        self,
        checkpoint: Checkpoint,
        items: Collection[WaitingRequest],
        schedule: Schedule,
        callback: Callable[[Checkpoint], None],
    ) -> None:
        """After a failure there is no callback, and the sites ask again."""
        context, norm = self._context, self._weights.update_check.mean_square_norm
        variance = plan_error_variance(context, schedule, norm)
        multiple = choose_grid_multiple(variance, checkpoint.weights.grid_step)
        # The difference from a prefetch is smallest if both have the same multiple.
        multiple = min([multiple, *(x.prefetch.grid_multiple for x in items if x.prefetch)])

        def finish_rounding(weights: Weights | ParallaxError) -> None:
            if isinstance(weights, Weights):
                callback(Checkpoint(checkpoint.record, weights, multiple))

        # The diffs of a tail apply only to exact weights.
        if multiple == 1 or any(x.request.timing.tail_distance is not None for x in items):
            callback(checkpoint)
        else:
            context.host.run_compute(
                partial(round_weights, checkpoint.weights, multiple), finish_rounding
            )

    def _send_deltas(
        self,
        checkpoint: Checkpoint,
        items: dict[int, WaitingRequest],
        schedule: Schedule,
        is_prefetch: bool,
    ) -> None:
        prefetches = {
            x.prefetch.weights.weights_hash: x.prefetch.weights
            for x in items.values()
            if x.prefetch
        }
        bases = {site: self._list_bases(item) for site, item in items.items()}
        for base_hash, sites in group_by_base(bases).items():
            group = {site: items[site].request for site in sites}
            delivery = self._create_delivery(checkpoint, group, schedule)
            send_delta = delivery.send_prefetch if is_prefetch else delivery.send_checkpoint
            encode_delta = partial(self._encode_delta, send_delta, checkpoint)
            if base_hash in prefetches:
                delivery.is_urgent = True
                encode_delta(CachedWeights(prefetches[base_hash]))
            # The delta of an earlier group may have evicted this base.
            elif base_hash is None or not self._has_base(base_hash):
                encode_delta(None)
            elif base_hash in self._bases:
                encode_delta(CachedWeights(self._bases[base_hash][0]))
            else:
                self._weights.load(base_hash, encode_delta)
        is_new_base = not all(item.prefetch for item in items.values())
        if is_new_base and is_base_kept(self._context, checkpoint.record, checkpoint.weights):
            self._keep_base(checkpoint.weights)

    def _list_bases(self, item: WaitingRequest) -> list[bytes | None]:
        if item.prefetch is not None:
            return [item.prefetch.weights.weights_hash, None]
        return [*filter(self._has_base, item.request.base_hashes), None]

    def _create_delivery(
        self, checkpoint: Checkpoint, requests: dict[int, CheckpointRequest], schedule: Schedule
    ) -> Delivery:
        timings = {site: request.timing for site, request in requests.items()}
        delivery = Delivery(
            self._context, self._weights, self._diff_log, checkpoint, timings, schedule
        )
        self._deliveries.append(delivery)
        expires_at = self._context.get_time() + PATH_WATCH_S
        self._watched |= {
            site: (delivery, request.request_id, expires_at) for site, request in requests.items()
        }
        return delivery

    def _has_base(self, weights_hash: bytes) -> bool:
        return weights_hash in self._bases or self._weights.has_snapshot(weights_hash)

    def _encode_delta(
        self,
        send_delta: Callable[[bytes | None, bytes | ParallaxError], None],
        checkpoint: Checkpoint,
        base: CachedWeights | ParallaxError | None,
    ) -> None:
        weights = base.weights if isinstance(base, CachedWeights) else None
        if weights is not None and self._weights.has_snapshot(weights.weights_hash):
            self._keep_base(weights)
        self._context.host.run_compute(
            partial(encode_weights, checkpoint.weights, weights, checkpoint.grid_multiple),
            partial(send_delta, weights.weights_hash if weights else None),
        )

    def _keep_base(self, weights: Weights) -> None:
        """Cohorts return in cyclic order, so a full cache keeps what it has."""
        slot, site_count = self._replica.anchor.slot, len(self._context.manifest.sites)
        self._bases = {key: item for key, item in self._bases.items() if item[1] > slot}
        if (len(self._bases) + 1) * weights.nbytes <= BASE_BUDGET_BYTES:
            lifetime = round(BASE_LIFETIME_ROUND_COUNT * site_count)
            self._bases[weights.weights_hash] = weights, slot + lifetime
