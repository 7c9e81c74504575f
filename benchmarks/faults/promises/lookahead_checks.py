"""Checks the ledger against docs/lookahead.md and the passes of docs/walk.md."""

from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise

from benchmarks.faults.promises.history import History
from parallax_walk.adapter.linear_hash import is_linear_hash
from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.records import Record

# A multiple of depth + 1.
MAX_START_AGE_RATIO = 32


def check_lookahead(
    history: History, records: Sequence[Record], manifests: Mapping[int, Manifest]
) -> dict[str, float]:
    """`records` are ordered by position, and include those that a recovery abandoned."""
    depths, renames = [0], set[bytes]()
    for branch in _list_branches(records):
        _check_branch(history, branch, manifests)
        for parent, record in pairwise(branch):
            depths.append(_get_depth(parent, record, manifests))
            if record.step == parent.step and record.weights_hash != parent.weights_hash:
                renames.add(record.hash)
    early = [item for item in records if item.kind == "update" and item.visit.ancestor]
    return {
        "max_depth": max(depths),
        "rename_count": len(renames),
        "pass_count": sum(item.kind == "pass" for item in records),
        "early_visit_count": len(early),
        "linear_hash_count": sum(is_linear_hash(item.weights_hash) for item in early),
    }


def _list_branches(records: Sequence[Record]) -> Iterator[list[Record]]:
    """Yield the path from the genesis to each record that has no child."""
    by_hash, parents = {item.hash: item for item in records}, dict[bytes, Record]()
    for index, record in enumerate(records[1:], 1):
        # If no ledger has the parent, the branch continues at the last record of an earlier slot.
        parents[record.hash] = by_hash.get(record.parent_hash) or next(
            item for item in records[index::-1] if item.slot < record.slot
        )
    parent_hashes = {item.hash for item in parents.values()}
    for record in records:
        if record.hash not in parent_hashes:
            branch = [record]
            while parent := parents.get(branch[-1].hash):
                branch.append(parent)
            yield branch[::-1]


def _get_depth(parent: Record, record: Record, manifests: Mapping[int, Manifest]) -> int:
    return manifests[record.manifest_serial].training.get_lookahead_depth(parent.update_count)


def _check_branch(
    history: History, records: Sequence[Record], manifests: Mapping[int, Manifest]
) -> None:
    """An early visit's ancestor is committed, recent, and not before the last rollback."""
    check = history.check_condition
    # A step has two hashes if an idle holder has renamed its weights.
    versions = {(record.step, record.weights_hash) for record in records}
    rollback_step = 0
    # By site, the steps of its passes since its last update.
    pass_steps: dict[int, list[int]] = {}
    for parent, record in pairwise(records):
        depth = _get_depth(parent, record, manifests)
        if record.kind == "pass":
            pass_steps.setdefault(record.author, []).append(record.step)
            check(depth > 0, "P5", f"slot {record.slot} passes at depth {depth}")
        elif record.kind != "update":
            rollback_step = record.step if record.step > parent.step else rollback_step
        elif (ancestor := record.visit.ancestor) is None:
            check(not is_linear_hash(record.weights_hash), "lookahead", f"hash of {record}")
        else:
            site_count = len(manifests[record.manifest_serial].sites)
            # A visit waits for at most two rounds of two tours beyond its plan, or its last pass.
            steps = [ancestor.step + ancestor.max_age, *pass_steps.pop(record.author, ())]
            due_step = max(steps) + 2 * max(2 * site_count - 1, site_count + 16)
            check(
                (ancestor.step, ancestor.weights_hash) in versions
                and rollback_step <= ancestor.step <= parent.step
                and parent.step - ancestor.step <= ancestor.max_age + ancestor.overtaken_count
                and ancestor.max_age <= MAX_START_AGE_RATIO * (depth + 1) * (depth > 0)
                and parent.step <= due_step
                and ancestor.overtaken_count <= max(0, parent.step - steps[0])
                and record.visit.diff_hash is not None,
                "lookahead",
                f"slot {record.slot} at step {record.step} and depth {depth} has {record.visit}",
            )
