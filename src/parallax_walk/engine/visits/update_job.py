"""From a visit's deltas to the child's weights, with the diff on its way in the meantime."""

from collections.abc import Callable, Sequence
from functools import partial

from parallax_walk.adapter.update import Update
from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.visits.handoff_sender import HandoffSender
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.diff_sender import UpdatePush
from parallax_walk.errors import MachineFaultError, ParallaxError
from parallax_walk.training.update import TrainedUpdate
from parallax_walk.training.update_limit import check_update, compute_norm_limit

JobCallback = Callable[[TrainedUpdate | None, CachedWeights | ParallaxError], None]


def check_result(
    manifest: Manifest, step: int, age: int, result: TrainedUpdate | ParallaxError
) -> TrainedUpdate | ParallaxError:
    """Return `result`, or an error in place of an update beyond its limit."""
    if isinstance(result, TrainedUpdate):
        count, step_count = manifest.model.parameter_count, result.visit.step_count
        limit = compute_norm_limit(manifest.training, count, step, step_count, age)
        try:
            check_update(result.update, limit)
        except MachineFaultError as error:
            return error
    return result


class UpdateJob:
    """`send_deltas` and `finish` are a trainer's callbacks. After `cancel` they do nothing."""

    def __init__(
        self,
        sender: HandoffSender,
        parent: Weights,
        plan_route: Callable[[], Sequence[int]],
        callback: JobCallback,
    ) -> None:
        self._sender = sender
        self._parent = parent
        self._plan_route = plan_route
        self._callback: JobCallback | None = callback
        self._push: UpdatePush | None = None

    def cancel(self) -> None:
        self._callback = None

    def send_deltas(self, update: Update, ready_count: int) -> None:
        if self._callback is not None:
            self._get_push(update).send_deltas(ready_count)

    def finish(self, trained: TrainedUpdate | ParallaxError) -> None:
        if isinstance(trained, ParallaxError):
            self._report_result(None, trained)
        elif self._callback is not None:
            self._get_push(trained.update).finish(partial(self._report_result, trained))

    def _get_push(self, update: Update) -> UpdatePush:
        if self._push is None:
            self._push = self._sender.start_push(self._parent, update, self._plan_route())
        return self._push

    def _report_result(
        self, trained: TrainedUpdate | None, result: CachedWeights | ParallaxError
    ) -> None:
        callback, self._callback = self._callback, None
        if callback is not None:
            callback(trained, result)
