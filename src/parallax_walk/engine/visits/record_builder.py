"""Filling in the holder's next record: receiver, acceptors, versions and running estimates."""

import math
from collections.abc import Set
from typing import Any

from msgspec.structs import replace

from parallax_walk.config.manifest import Rollback
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.recipients import list_log_sites
from parallax_walk.engine.log.walk_speed import is_fast_walk
from parallax_walk.engine.versions.publisher import Publisher, get_version_fields
from parallax_walk.engine.versions.runs import get_order_fields
from parallax_walk.engine.visits.committee import CommitteeFields, plan_committee
from parallax_walk.engine.visits.walk_clock import ParentTime
from parallax_walk.engine.weights.cache import ChildWeights
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.holder import create_child
from parallax_walk.protocol.records import (
    Entry,
    Kind,
    Record,
    Visit,
)
from parallax_walk.protocol.reservation_table import select_batch_id
from parallax_walk.training.depth_control import DepthControl, add_overshoot
from parallax_walk.walk.state import WalkState, decode_walk_state, encode_walk_state
from parallax_walk.walk.view import UNSTABLE_DELAY_S

LOSS_SMOOTHING = 0.02
# The estimate of a typical visit follows short visits quickly and long ones slowly.
VISIT_ESTIMATE_GROWTH = 1.03
INTERVAL_SMOOTHING, MAX_INTERVAL_RATIO = 0.05, 20


class RecordBuilder:
    def __init__(
        self,
        context: Context,
        publisher: Publisher,
        parent_time: ParentTime,
        current_sites: Set[int],
    ) -> None:
        self._current_sites = current_sites
        self._parent_time = parent_time
        self._context = context
        self._publisher = publisher

    def create_entry(
        self,
        chain: Chain,
        kind: Kind,
        walk: WalkState,
        update: ChildWeights | None,
        visit: Visit | None,
        rollback: Rollback | None,
        min_interval_s: float,
    ) -> Entry:
        """Return the child of the tail. Its typical interval is at least `min_interval_s`."""
        context, parent, receiver = self._context, chain.tail, walk.route[0]
        changes: dict[str, Any] = {} if visit is None else _update_estimates(parent, visit)
        if rollback is not None:
            changes |= get_order_fields(parent, rollback)
        walk_time_ms = self._get_walk_time_ms(parent)
        # The cost of a path includes penalties for unstable links, which are no time.
        walk_time_ms += round(1000 * (context.network.get_cost_s(receiver, 0) % UNSTABLE_DELAY_S))
        if visit is not None:
            # The pacing of the budget counts from the last update, so the lag shortens no wait.
            walk_time_ms += round(1000 * self._parent_time.lag_s)
            interval_ms = walk_time_ms - parent.walk_time_ms
            changes["typical_interval_ms"] = max(
                _estimate_interval_ms(parent, interval_ms), round(1000 * min_interval_s)
            )
            changes["version_hashes"] = None
        current = parent.create_version(walk_time_ms)
        if update is not None and update.diff is not None:
            current = replace(current, step=parent.step + 1, weights_hash=update.weights_hash)
            changes["diff_size"] = len(update.diff)
        if rollback is not None:
            changes |= self._publisher.choose_order_versions(parent, current, rollback)._asdict()
        else:
            changes |= self._publisher.choose_versions(parent, current)._asdict()
        has_lookahead = context.manifest.training.get_lookahead_depth(parent.update_count) > 0
        size = 0 if has_lookahead else changes.get("diff_size", parent.diff_size)
        if has_lookahead and is_fast_walk(parent):
            path = context.network.avoid_busy_relays(receiver, list_log_sites(chain))
        else:
            path = context.network.get_path(receiver, size)
        serial = context.manifest.serial if kind is Kind.MEMBERSHIP else parent.manifest_serial
        # A committee consists of members of the manifest that its record names.
        is_manifest_current = serial == context.manifest.serial
        if is_manifest_current:
            changes["memberships"] = context.plan_memberships(parent)
            changes |= self._plan_committee(chain, walk)._asdict()
            changes |= context.upgrades.plan_activation(chain, receiver, changes["next_acceptors"])
        return create_child(
            parent,
            kind,
            context.site,
            encode_walk_state(walk),
            next_holder=context.topology.get_holder(receiver),
            weights_hash=current.weights_hash,
            manifest_serial=serial,
            walk_time_ms=walk_time_ms,
            visit=visit,
            reservation_batch_id=select_batch_id(parent, context.announced_batch_ids),
            hop_count=len(path or ()),
            **changes,
        )

    def has_pending_change(self, chain: Chain) -> bool:
        """Return whether an idle walk needs a record to publish or to change the committee."""
        parent = chain.tail
        current = parent.create_version(self._get_walk_time_ms(parent))
        if self._publisher.choose_versions(parent, current) != get_version_fields(parent):
            return True
        return self.needs_other_acceptors(chain) or self._context.upgrades.is_activation_due(chain)

    def needs_other_acceptors(self, chain: Chain) -> bool:
        if self._context.plan_memberships(chain.tail) != chain.tail.memberships:
            return True
        walk = decode_walk_state(chain.entries[-1].walk_state)
        return self._plan_committee(chain, walk).next_acceptors is not None

    def _get_walk_time_ms(self, parent: Record) -> int:
        elapsed_s = self._context.get_time() - self._parent_time.local_time
        return parent.walk_time_ms + round(1000 * elapsed_s)

    def _plan_committee(self, chain: Chain, walk: WalkState) -> CommitteeFields:
        publisher, parent = self._publisher, chain.tail
        is_idle = publisher.is_walk_idle(parent) or bool(publisher.get_pending_rollback(parent))
        return plan_committee(self._context, chain, walk.route, is_idle, self._current_sites)


def _estimate_interval_ms(parent: Record, interval_ms: int) -> int:
    """A stall counts little, so the estimate stays that of a running walk."""
    typical_ms = parent.typical_interval_ms or interval_ms
    interval_ms = min(interval_ms, MAX_INTERVAL_RATIO * typical_ms)
    return max(1, round(typical_ms + INTERVAL_SMOOTHING * (interval_ms - typical_ms)))


def _update_estimates(parent: Record, visit: Visit) -> dict[str, Any]:
    visit_ms, typical_ms = max(1, round(1000 * visit.train_s)), parent.typical_visit_ms
    if not typical_ms:
        typical_ms = visit_ms
    elif visit_ms < typical_ms:
        typical_ms = (typical_ms + visit_ms) // 2
    else:
        typical_ms = min(visit_ms, int(typical_ms * VISIT_ESTIMATE_GROWTH) + 1)
    loss = parent.recent_loss
    if visit.held_out_loss is not None and math.isfinite(visit.held_out_loss):
        weight = max(LOSS_SMOOTHING, 1 / (parent.update_count + 1))
        loss = visit.held_out_loss if loss is None else loss + weight * (visit.held_out_loss - loss)
    age = visit.ancestor.max_age if visit.ancestor else 0
    control = DepthControl(parent.mean_overshoot, parent.depth_level)
    control = add_overshoot(control, visit.overshoot, age)
    return {"typical_visit_ms": typical_ms, "recent_loss": loss, **control._asdict()}
