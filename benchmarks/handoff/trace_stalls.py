"""The lines of `trace_phases` that explain late checkpoints and changes of the acceptors.

- `held`: an acceptor has held a due request for a second. The fields are the state of its log.
- `start_timeout`, `fetch_timeout`: a site has given up a request for a checkpoint, or for weights.
- `advertised`: these fields of the site's advertisement have changed.
- `collection`: a garbage collection has stopped the process for long.
"""

import gc
import pkgutil
import time

import msgspec

from benchmarks.handoff.trace_token import wrap_function

HELD_S, LONG_COLLECTION_S = 1.0, 0.05


def wrap_method(name):
    owner, _, attribute = name.rpartition(".")
    return wrap_function(pkgutil.resolve_name("parallax_walk." + owner), attribute)


class StallTracer:
    """Calls `add_line(context, kind, **fields)`. One tracer can serve all simulated sites."""

    def __init__(self, add_line):
        self._add_line = add_line
        # By acceptor, the time since which each request has been due, and that of its last line.
        self._due_times, self._reported_at = {}, {}
        self._collection_started_at = 0.0
        for name, wrapper in {
            "engine.checkpoints.distributor:Distributor._answer_due_requests": self._answer,
            "engine.checkpoints.start_weights:StartWeights._check_attempt": self._check_attempt,
            "engine.weights.fetcher:Fetcher._is_request_alive": self._check_request,
            "engine.routing.link_state:LinkState._replace_own": self._advertise,
        }.items():
            wrap_method(name)(wrapper)

    def trace_collections(self, context):
        def record_collection(phase, info):
            duration_s = time.monotonic() - self._collection_started_at
            if phase == "start":
                self._collection_started_at = time.monotonic()
            elif duration_s > LONG_COLLECTION_S:
                self._add_line(context, "collection", duration_s=duration_s, **info)

        gc.callbacks.append(record_collection)

    def _answer(self, function, distributor, schedule):
        function(distributor, schedule)
        context = distributor._context
        now, known = context.get_time(), self._due_times.get(context.site, {})
        due = {x.request.request_id: x.due_at for x in distributor._waiting.values() if x.due_at}
        times = self._due_times[context.site] = {key: known.get(key, now) for key in due}
        held_s = now - min(times.values(), default=now)
        if held_s < HELD_S or now - self._reported_at.get(context.site, 0) < HELD_S:
            return
        self._reported_at[context.site] = now
        logged, log = distributor._logged, distributor._diff_log
        chain, files = distributor._replica.latest.chain, log._files
        self._add_line(
            context,
            "held",
            held_s=round(held_s, 2),
            count=len(due),
            due_slot=min(record.slot for record in due.values()),
            checkpoint_slot=logged._checkpoint and logged._checkpoint.record.slot,
            anchor_slot=chain.anchor.slot,
            head_slot=logged.find_head().slot,
            tail_slot=chain.tail.slot,
            has_gap=chain.has_gap,
            is_building=logged._is_building,
            is_following=log.is_following,
            is_current=log._pool.is_log_current,
            has_anchor=files.is_verified(chain.anchor.weights_hash),
            unlogged_slots=[record.slot for record in log._unlogged.values()][:4],
            unlogged_count=len(log._unlogged),
            diff_fetch_count=len(log._pool._fetches),
            diff_timeout_factor=log._pool._timeout_factor,
            target_slot=log._target.committed and log._target.committed.anchor.slot,
            chain_length=log._chain_length,
            queued_counts=[files.queue_length, len(files._queued_diffs), len(files._writing_diffs)],
            unusable_count=len(files._unusable),
        )

    def _check_attempt(self, function, start_weights, attempt, schedule, timing, distance):
        failure_count = start_weights._failure_count
        function(start_weights, attempt, schedule, timing, distance)
        if start_weights._failure_count > failure_count:
            context = start_weights._context
            self._add_line(
                context,
                "start_timeout",
                source=attempt.source,
                idle_s=round(context.get_time() - attempt.progress_at, 2),
                slot=schedule.record.slot,
                distance=distance,
                timing=msgspec.structs.astuple(attempt.timing),
                checkpoint_distance=timing.checkpoint_distance,
                has_notice=attempt.target is not None,
                has_weights=attempt.weights is not None,
                delta_count=len(attempt.deltas),
                failure_count=failure_count,
            )

    def _check_request(self, function, fetcher, fetch, lineage):
        timeout_count, request = fetch.timeout_count, fetch.request
        is_alive = function(fetcher, fetch, lineage)
        if fetch.timeout_count > timeout_count:
            self._add_line(
                fetcher._context,
                "fetch_timeout",
                source=request.source,
                purposes=[key for key, item in fetcher._fetches.items() if item is fetch],
                priority=request.priority,
                has_begun=request.assembly.has_begun,
            )
        return is_alive

    def _advertise(self, function, link_state, sequence, **fields):
        changes = {key: x for key, x in fields.items() if x != link_state._own_fields[key]}
        function(link_state, sequence, **fields)
        self._add_line(link_state._context, "advertised", fields=repr(changes))
