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
    RunLimits,
    add_agreement,
    compute_run_limits,
    list_uplink_classes,
)
from parallax_walk.walk.state import WalkState
from parallax_walk.walk.sweep import estimate_link_cost_s
from parallax_walk.walk.view import NetworkView


def plan_run_limits(
    manifest: Manifest, view: NetworkView, state: WalkState, parent: Record
) -> RunLimits:
    """Return the limits for the visit that a child of `parent` appends to the route of `state`."""
    training, step = manifest.training, parent.update_count + len(state.route)
    if training.privacy.enabled:
        rate_factor = get_schedule_factor(training, manifest.model.parameter_count, step)
    else:
        rate_factor = training.get_schedule_factor(step)
    interval_s = max(1, parent.typical_visit_ms) / 1000 / (1 + training.get_lookahead_depth(step))
    link_share = estimate_link_cost_s(view, parent.diff_size) / interval_s
    delay_share = estimate_link_cost_s(view, 0) / (parent.typical_visit_ms / 1000 or math.inf)
    return compute_run_limits(
        state.skew, view, manifest.walk.region_mixing, rate_factor, link_share, delay_share
    )


class AgreementMeter:
    """Compares the holder's update with that of `parent`, if its diff has arrived in time."""

    def __init__(self, context: Context, parent: Record, weights: WeightStore) -> None:
        self._context = context
        self._parent = parent
        self._weights = weights
        view = context.topology.get_view()
        has_groups = len({*view.regions, *list_uplink_classes(view)}) > 2
        self._needs_diff = has_groups and parent.kind is Kind.UPDATE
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
        self._needs_diff = False
        return entry.diff

    def _store_update(self, result: Update | ParallaxError | None) -> None:
        if isinstance(result, Update):
            self._parent_update = result


def _decode_update(diff: bytes) -> Update | None:
    return decode_deltas(diff, MAX_DECODED_DELTA_COUNT)
