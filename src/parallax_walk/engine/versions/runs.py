"""Starting the run that the manifest orders.

A run starts like a rollback, to initial weights that every site derives. Its record publishes them,
and so a record's run is that of its published version. See journal/next-run.md.
"""

import math
from typing import Any

from msgspec.structs import replace

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Manifest, Rollback, RunModel
from parallax_walk.engine.context import Context
from parallax_walk.engine.versions.review import is_run_pending
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.versions import RunStart

# The wait for the last verdict of the previous run, and for enough sites to load the new model.
START_TIMEOUT_S = 600.0


class RunStarter:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._waiting_since = math.inf

    def poll(self, anchor: Record) -> None:
        context = self._context
        if is_run_pending(context.manifest, anchor):
            self._waiting_since = min(self._waiting_since, context.get_time())
        else:
            self._waiting_since = math.inf

    def get_due_order(self, parent: Record, is_finished: bool) -> Rollback | None:
        """Return the order that starts the manifest's run after `parent`, or None to wait.

        `is_finished` says that the run of `parent` has no version left to stage or to judge.
        Until some site has loaded the new model, the previous one keeps answering.
        """
        context, manifest = self._context, self._context.manifest
        run, now = manifest.run, context.get_time()
        ready_count, required_count = self._count_ready_sites()
        is_overdue = now >= self._waiting_since + START_TIMEOUT_S
        if not (ready_count and (is_overdue or (is_finished and ready_count >= required_count))):
            return None
        # Early visits and the optimizer's momentum are discarded at a change of the serial.
        serial = max(run.serial, parent.rollback_serial + 1)
        return Rollback(serial, manifest.create_initial_version(RunStart(run.run_id)))

    def describe_wait(self) -> str:
        ready_count, required_count = self._count_ready_sites()
        return (
            f"run {len(self._context.manifest.runs)} starts after the last evaluation of the "
            f"previous run, once {required_count} sites are ready to train its model, or any one "
            f"after {START_TIMEOUT_S:g} s; {ready_count} are ready, and `parallax fleet` lists "
            "the sites whose trainer failed"
        )

    def _count_ready_sites(self) -> tuple[int, int]:
        """Return the number of sites that have loaded the new model, and the number to wait for."""
        topology, manifest = self._context.topology, self._context.manifest
        view, known = topology.get_ready_view(), topology.advertisements
        count = sum(known[site].manifest_serial >= manifest.run.serial for site in view.trainable)
        return count, min(manifest.walk.start_site_count or view.majority_size, len(view.members))


def get_order_fields(parent: Record, order: Rollback) -> dict[str, Any]:
    """Return the estimates that a record resets when it carries out `order`."""
    fields: dict[str, Any] = {"rollback_serial": order.serial, "recent_loss": None}
    if order.version.run.run_id != parent.run.run_id:
        fields |= {"typical_visit_ms": 0, "typical_interval_ms": 0}
        fields |= {"mean_overshoot": 0.0, "depth_level": 0.0}
    return fields


def derive_run_weights(context: Context, manifest: Manifest, item: RunModel) -> Weights:
    """Return the initial weights of a run after the first. It runs as a compute job."""
    model, training = replace(item.model, seed=item.run.run_id), item.run.training
    return context.host.trainer.create_initial_weights(
        replace(manifest, model=model, training=training)
    )
