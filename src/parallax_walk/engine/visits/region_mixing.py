"""Connects the route planner to the learning rate and to the agreement between updates."""

from collections.abc import Sequence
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
from parallax_walk.walk.region_skew import add_agreement, compute_run_limits
from parallax_walk.walk.state import WalkState

# An update that was ready before the token leaves no time for decoding, so few of them pay for it.
INLINE_DECODING_SHARE = 0.25


def plan_run_limits(
    manifest: Manifest, regions: Sequence[str], state: WalkState, step: int
) -> dict[str, float]:
    """Return the limits for the visit that is appended to the route of `state` at `step`."""
    training, step = manifest.training, step + len(state.route)
    if training.privacy.enabled:
        rate_factor = get_schedule_factor(training, manifest.model.parameter_count, step)
    else:
        rate_factor = training.get_schedule_factor(step)
    return compute_run_limits(state.skew, regions, manifest.walk.region_mixing, rate_factor)


class AgreementMeter:
    """Compares the holder's update with that of `parent`, if its diff has arrived in time."""

    def __init__(self, context: Context, parent: Record, weights: WeightStore) -> None:
        self._context = context
        self._parent = parent
        self._weights = weights
        has_regions = len(set(context.topology.get_view().regions)) > 1
        self._needs_diff = has_regions and parent.kind is Kind.UPDATE
        self._parent_update: Update | None = None
        self._agreement: float | None = None

    def start_decoding(self) -> None:
        """Call this during the visit. If it ends first, nothing is measured."""
        if diff := self._take_diff():
            self._context.host.run_compute(lambda: _decode_update(diff), self._store_update)

    def measure_update(self, update: Update) -> None:
        if self._parent.hash[0] < 256 * INLINE_DECODING_SHARE and (diff := self._take_diff()):
            self._parent_update = _decode_update(diff)
        if self._parent_update is not None:
            self._agreement = compute_agreement(self._parent_update, update)
        self._parent_update = None

    def record_agreement(self, state: WalkState) -> WalkState:
        if self._agreement is None:
            return state
        context = self._context
        regions, sites = context.topology.get_view().regions, (self._parent.author, context.site)
        return replace(state, skew=add_agreement(state.skew, regions, sites, self._agreement))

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
