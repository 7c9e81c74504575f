"""Checks the ledger against docs/lookahead.md and the order by readiness of docs/walk.md."""

from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import pairwise

from benchmarks.faults.promises.history import History
from parallax_walk.adapter.linear_hash import is_linear_hash
from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.records import Record

# Multiples of the depth.
MAX_START_AGE_RATIO, MAX_OVERTAKEN_RATIO = 4, 8
MAX_YIELDS_PER_TURN = 2


def check_lookahead(
    history: History, records: Sequence[Record], manifests: Mapping[int, Manifest]
) -> dict[str, float]:
    """An early visit's ancestor is committed, recent, and not before the last rollback."""
    check, counts = history.check_condition, Counter[str]()
    # A step has two hashes if an idle holder has renamed its weights.
    versions = {(record.step, record.weights_hash) for record in records}
    rollback_step = turn_count = 0
    # The slot of each site's first yield since its last update.
    yield_slots: dict[int, int] = {}
    for parent, record in pairwise(records):
        depth = manifests[record.manifest_serial].training.get_lookahead_depth(parent.update_count)
        counts["max_depth"] = max(counts["max_depth"], depth)
        turn_count += record.kind != "yield"
        is_renamed = record.step == parent.step and record.weights_hash != parent.weights_hash
        counts["rename_count"] += is_renamed
        if record.kind == "yield":
            counts["yield_count"] += 1
            yield_slots.setdefault(record.author, record.slot)
            is_bounded = counts["yield_count"] <= MAX_YIELDS_PER_TURN * (turn_count + depth)
            check(depth and is_bounded, "P5", f"slot {record.slot} yields at depth {depth}")
        elif record.kind != "update":
            rollback_step = record.step if record.step > parent.step else rollback_step
        elif (ancestor := record.visit.ancestor) is None:
            check(not is_linear_hash(record.weights_hash), "lookahead", f"hash of {record}")
        else:
            counts["early_visit_count"] += 1
            counts["linear_hash_count"] += is_linear_hash(record.weights_hash)
            late_count = record.slot - yield_slots.pop(record.author, record.slot)
            check(
                (ancestor.step, ancestor.weights_hash) in versions
                and rollback_step <= ancestor.step <= parent.step
                and parent.step - ancestor.step <= ancestor.max_age + ancestor.overtaken_count
                and ancestor.max_age <= MAX_START_AGE_RATIO * depth
                and ancestor.overtaken_count <= min(late_count, MAX_OVERTAKEN_RATIO * depth)
                and record.visit.diff_hash is not None,
                "lookahead",
                f"slot {record.slot} at step {record.step} and depth {depth} has {record.visit}",
            )
    return dict(counts)
