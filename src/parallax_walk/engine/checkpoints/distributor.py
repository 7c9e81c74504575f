"""An acceptor's answers to the sites whose turns are near. Nothing here can affect safety."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from operator import attrgetter
from statistics import fmean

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
from parallax_walk.engine.checkpoints.messages import CheckpointRequest, PathLost
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.diff_log import DiffLog
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.visits.schedule import Schedule
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.forks import is_ancestor
from parallax_walk.protocol.messages import Commit
from parallax_walk.protocol.records import Record

# A site repeats its request while it waits.
REQUEST_LIFETIME_S = 6.0
# When a source fails, its cohort's retries arrive within this time, and each is already overdue.
RETRY_GATHERING_S = 0.15
# Data may be on its way for this long, and the failure of a link takes seconds to show.
PATH_WATCH_S = 60.0
# A delta from a site's previous checkpoint is smaller than one from the published version.
BASE_BUDGET_BYTES = 256 << 20
# A base whose sites have not asked again after this many rounds is no longer theirs.
BASE_LIFETIME_ROUND_COUNT = 1.25


@dataclass(slots=True)
class _Waiting:
    request: CheckpointRequest
    expires_at: float
    # The head of the log when the request fell due.
    due_at: Record | None = None
    # A held request is answered only together with another.
    is_held: bool = True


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
        self._waiting: dict[int, _Waiting] = {}
        # The id of each site's last answered request.
        self._answered_ids: dict[int, int] = {}
        self._deliveries: list[Delivery] = []
        # The delivery of each of those requests, until its paths need no more watching.
        self._watched: dict[int, tuple[Delivery, float]] = {}
        self._watched_edges: object = None
        # Earlier checkpoints and versions by hash, each with the slot at which it expires.
        self._bases: dict[bytes, tuple[Weights, int]] = {}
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
            self._mark_due_requests(self._schedule, head)
        self._answer_due_requests(self._schedule)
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
        for site, (delivery, expires_at) in list(self._watched.items()):
            if delivery.is_finished and context.get_time() > expires_at:
                del self._watched[site]
            elif delivery.has_lost_path(site, edges):
                del self._watched[site]
                delivery.remove_site(site)
                context.network.send(site, PathLost(self._answered_ids[site]))

    def _receive_request(self, origin: int, request: CheckpointRequest) -> None:
        if self._answered_ids.get(origin) == request.request_id:
            return
        for delivery in self._deliveries:
            delivery.remove_site(origin)
        old = self._waiting.get(origin)
        due_at = old.due_at if old and old.request.request_id == request.request_id else None
        expires_at = self._context.get_time() + REQUEST_LIFETIME_S
        self._waiting[origin] = item = _Waiting(request, expires_at, due_at)
        if request.is_retry:
            self._context.host.clock.call_later(
                RETRY_GATHERING_S, partial(self._admit_request, item)
            )
        else:
            self._admit_request(item)

    def _admit_request(self, item: _Waiting) -> None:
        item.is_held, self._examined = False, None
        self._context.request_poll()

    def _mark_due_requests(self, schedule: Schedule, head: Record) -> None:
        """A cohort is due when its sites are on average, or when one of them is far beyond."""
        now, tail_slot = self._context.get_time(), schedule.record.slot
        self._waiting = {
            site: item for site, item in self._waiting.items() if item.expires_at > now
        }
        cohorts: dict[tuple[int, int], list[tuple[_Waiting, int]]] = defaultdict(list)
        for site, item in self._waiting.items():
            timing, distance = item.request.timing, schedule.get_distance(site)
            if item.due_at and not is_ancestor(item.due_at, schedule.record):
                item.due_at = None
            if item.due_at or distance is None or tail_slot < item.request.known_slot:
                continue
            # The turns from the head to the record whose weights would suit the site.
            remaining = distance + tail_slot - head.slot - timing.checkpoint_distance
            # A site that should have started does not wait for the rest of its cohort.
            if distance + tail_slot - head.slot <= (timing.tail_distance or 0):
                remaining = min(remaining, -timing.cohort_size)
            cohorts[timing.cohort, timing.cohort_size].append((item, remaining))
        for (_, size), members in cohorts.items():
            members = [member for member in members if member[1] < size]
            counts = [remaining for _, remaining in members]
            is_admitted = not all(item.is_held for item, _ in members)
            if is_admitted and (fmean(counts) <= 0 or min(counts) <= -size):
                for item, _ in members:
                    item.due_at = head

    def _answer_due_requests(self, schedule: Schedule) -> None:
        due = {site: item.due_at for site, item in self._waiting.items() if item.due_at}
        if not due:
            return
        if (checkpoint := self._logged.require(min(due.values(), key=attrgetter("slot")))) is None:
            return
        context, requests = self._context, {}
        for site, record in due.items():
            if record.slot > checkpoint.record.slot:
                continue
            request = self._waiting.pop(site).request
            self._answered_ids[site] = request.request_id
            if site == context.site:
                self._receive_own(checkpoint.weights)
                self._create_delivery(checkpoint, {site: request}, schedule).start_tail()
            else:
                requests[site] = request
        if not requests:
            return
        context.network.multicast(requests, Commit(self._replica.committed))
        norm = self._weights.update_check.mean_square_norm
        variance = plan_error_variance(context, schedule, norm)
        multiple = choose_grid_multiple(variance, checkpoint.weights.grid_step)

        def send_rounded(weights: Weights | ParallaxError) -> None:
            if isinstance(weights, Weights):
                # A site that has asked again meanwhile gets the answer to its new request.
                current = {site: requests[site] for site in requests.keys() - self._waiting.keys()}
                self._send_deltas(
                    Checkpoint(checkpoint.record, weights, multiple), current, schedule
                )

        # The diffs of a tail apply only to exact weights.
        if multiple == 1 or any(x.timing.tail_distance is not None for x in requests.values()):
            self._send_deltas(checkpoint, requests, schedule)
        else:
            context.host.run_compute(
                partial(round_weights, checkpoint.weights, multiple), send_rounded
            )

    def _send_deltas(
        self, checkpoint: Checkpoint, requests: dict[int, CheckpointRequest], schedule: Schedule
    ) -> None:
        bases = {
            site: [*filter(self._has_base, request.base_hashes), None]
            for site, request in requests.items()
        }
        for base_hash, sites in group_by_base(bases).items():
            group = {site: requests[site] for site in sites}
            delivery = self._create_delivery(checkpoint, group, schedule)
            encode_delta = partial(self._encode_delta, delivery, checkpoint)
            # The delta of an earlier group may have evicted this base.
            if base_hash is None or not self._has_base(base_hash):
                encode_delta(None)
            elif base_hash in self._bases:
                encode_delta(CachedWeights(self._bases[base_hash][0]))
            else:
                self._weights.load(base_hash, encode_delta)
        if is_base_kept(self._context, checkpoint.record, checkpoint.weights):
            self._keep_base(checkpoint.weights)

    def _create_delivery(
        self, checkpoint: Checkpoint, requests: dict[int, CheckpointRequest], schedule: Schedule
    ) -> Delivery:
        timings = {site: request.timing for site, request in requests.items()}
        delivery = Delivery(
            self._context, self._weights, self._diff_log, checkpoint, timings, schedule
        )
        self._deliveries.append(delivery)
        expires_at = self._context.get_time() + PATH_WATCH_S
        self._watched |= dict.fromkeys(requests, (delivery, expires_at))
        return delivery

    def _has_base(self, weights_hash: bytes) -> bool:
        return weights_hash in self._bases or self._weights.has_snapshot(weights_hash)

    def _encode_delta(
        self, delivery: Delivery, checkpoint: Checkpoint, base: CachedWeights | ParallaxError | None
    ) -> None:
        weights = base.weights if isinstance(base, CachedWeights) else None
        if weights is not None and self._weights.has_snapshot(weights.weights_hash):
            self._keep_base(weights)
        self._context.host.run_compute(
            partial(encode_weights, checkpoint.weights, weights, checkpoint.grid_multiple),
            partial(delivery.send_checkpoint, weights.weights_hash if weights else None),
        )

    def _keep_base(self, weights: Weights) -> None:
        """Cohorts return in cyclic order, so a full cache keeps what it has."""
        slot, site_count = self._replica.anchor.slot, len(self._context.manifest.sites)
        self._bases = {key: item for key, item in self._bases.items() if item[1] > slot}
        if (len(self._bases) + 1) * weights.nbytes <= BASE_BUDGET_BYTES:
            lifetime = round(BASE_LIFETIME_ROUND_COUNT * site_count)
            self._bases[weights.weights_hash] = weights, slot + lifetime
