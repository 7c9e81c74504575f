"""Connects the route planner to the learning rate and to the agreement between updates."""

import math
from dataclasses import replace

from parallax_walk.adapter.agreement import MAX_DECODED_DELTA_COUNT, compute_agreement
from parallax_walk.adapter.update import Update
from parallax_walk.adapter.update_codec import decode_deltas
from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.context import Context
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.training.privacy.step_size import get_schedule_factor
from parallax_walk.walk.region_skew import (
    MAX_RUN_LENGTH,
    RUN_RATE_PRODUCT,
    RunLimits,
    add_agreement,
    compute_run_limits,
    get_skewed_run_length,
    list_uplink_classes,
)
from parallax_walk.walk.state import WalkState
from parallax_walk.walk.sweep import estimate_link_cost_s
from parallax_walk.walk.tour import TourOrders
from parallax_walk.walk.view import NetworkView

# Longer runs hardly shorten the mean handoff. See journal/tour.md.
MAX_TOUR_RUN_LENGTH = 32
# The share of the time between updates that the links' delays may take on a tour. On busy
# machines, a handoff takes up to three times those delays.
MAX_HANDOFF_SHARE = 0.25


def plan_run_limits(
    manifest: Manifest, view: NetworkView, state: WalkState, parent: Record
) -> RunLimits:
    """Return the limits for the visit that a child of `parent` appends to the route of `state`."""
    rate_factor = _get_rate_factor(manifest, parent.update_count + len(state.route))
    interval_s = max(1, parent.typical_visit_ms) / 1000
    link_share = estimate_link_cost_s(view, parent.diff_size) / interval_s
    delay_share = estimate_link_cost_s(view, 0) / (parent.typical_visit_ms / 1000 or math.inf)
    return compute_run_limits(
        state.skew, view, manifest.walk.region_mixing, rate_factor, link_share, delay_share
    )


def plan_tour_run_length(
    manifest: Manifest, orders: TourOrders, step: int, depth: int, interval_s: float
) -> float:
    """Return the run length for differing regions, or the shortest with which the token keeps up.

    No holder sees the previous update under lookahead, so `adaptive` takes the regions to differ.
    `interval_s` is the least time between updates around `step`, or 0 if it is unknown.
    """
    mixing, factor = manifest.walk.region_mixing, _get_rate_factor(manifest, step)
    if mixing == "alternate":
        return 1.0
    run_length = MAX_RUN_LENGTH if mixing == "local" else get_skewed_run_length(factor)
    # The visits that run at once still cover every region.
    max_length = min((depth + 1) / orders.region_count, MAX_TOUR_RUN_LENGTH)
    inner_s, outer_s = orders.link_delays_s
    needed_length = outer_s / max(MAX_HANDOFF_SHARE * interval_s - inner_s, 1e-6)
    # A fixed depth lowers the rate, which permits runs that much longer.
    harmless_length = RUN_RATE_PRODUCT / min(factor, manifest.training.get_age_factor(depth))
    return max(run_length, min(max(needed_length, harmless_length), max_length))


def _get_rate_factor(manifest: Manifest, step: int) -> float:
    if manifest.training.privacy.enabled:
        return get_schedule_factor(manifest.training, manifest.model.parameter_count, step)
    return manifest.training.get_schedule_factor(step)


class AgreementMeter:
    """Compares the holder's update with that of `parent`, if its diff has arrived in time."""

    def __init__(self, context: Context, parent: Record, weights: WeightStore) -> None:
        self._context = context
        self._parent = parent
        self._weights = weights
        self._needs_diff = parent.kind is Kind.UPDATE
        self._parent_update: Update | None = None
        self._agreement: float | None = None

    def start_decoding(self) -> None:
        """Call this during the visit. If it ends first, nothing is measured."""
        if diff := self._take_diff():
            self._context.host.run_compute(lambda: _decode_update(diff), self._store_update)

    def measure_update(self, update: Update) -> None:
        if diff := self._take_diff():
            self._parent_update = _decode_update(diff)
        if self._parent_update is not None:
            self._agreement = compute_agreement(self._parent_update, update)
        self._parent_update = None

    def record_agreement(self, state: WalkState) -> WalkState:
        if self._agreement is None:
            return state
        context = self._context
        view, sites = context.topology.get_view(), (self._parent.author, context.site)
        return replace(state, skew=add_agreement(state.skew, view, sites, self._agreement))

    def _take_diff(self) -> bytes | None:
        entry = self._weights.get(self._parent.weights_hash) if self._needs_diff else None
        if entry is None:
            return None
        self._needs_diff, view = False, self._context.topology.get_view()
        has_groups = len({*view.regions, *list_uplink_classes(view)}) > 2
        return entry.diff if has_groups else None

    def _store_update(self, result: Update | ParallaxError | None) -> None:
        if isinstance(result, Update):
            self._parent_update = result


def _decode_update(diff: bytes) -> Update | None:
    return decode_deltas(diff, MAX_DECODED_DELTA_COUNT)
