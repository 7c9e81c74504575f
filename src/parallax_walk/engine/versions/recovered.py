"""The versions that a site still knows after a recovery, whose plan lists only the planner's."""

from collections.abc import Collection, Iterator

from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.versions.retention import is_promised
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.protocol.forks import is_history_abandoned
from parallax_walk.protocol.inventory import Provenance
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.protocol.steps import get_update_count
from parallax_walk.protocol.versions import Version


def list_recovered_versions(
    manifest: Manifest,
    previous: Record,
    record: Record,
    versions: list[Version],
    leased_steps: Collection[int],
    has_left_fork: bool,
) -> list[Version]:
    """Return the versions that stay after `record`, the first one of a new generation.

    The site had `versions` at the record `previous`.
    """
    if (details := record.recovery) is None:
        # A record from before release 0.5.0 does not list them.
        is_next = record.kind is Kind.RECOVER and record.generation == previous.generation + 1
        last_step = record.published.step if is_next and not has_left_fork else 0
        return [item for item in versions if item.step <= last_step]
    # Only another history, or a recovery by such a release, can have used a step again.
    may_repeat_steps = (
        has_left_fork
        or is_history_abandoned(previous, record)
        or details.legacy_generation > previous.generation
    )
    promised = [v for v in versions if is_promised(manifest, v, leased_steps)]
    by_step = {item.step: item for item in ([] if may_repeat_steps else promised)}
    by_step |= {item.step: item for item in details.versions}
    return [by_step[step] for step in sorted(by_step)]


def find_unlisted_retained(
    manifest: Manifest, anchor: Record, versions: list[Version], weights: WeightStore
) -> Iterator[Version]:
    """Yield the retained versions whose files have outlived a restore of every site's list."""
    listed_steps = {item.step for item in versions}
    for order in manifest.retained_versions:
        is_unlisted = order.step < anchor.step_offset and order.step not in listed_steps
        if not (is_unlisted and weights.has_snapshot(order.weights_hash)):
            continue
        label = weights.files.get_label(order.weights_hash)
        # A label of step 0 excludes the history of the file.
        if label and label.step and label.provenance is not Provenance.UNKNOWN:
            # The label can have a later step, which a rollback or a recovery gave the weights.
            count = get_update_count(order.step, label.step_offset)
            offset = order.step - min(count, label.total_update_count, order.step)
            yield Version(order.step, order.weights_hash, 0, step_offset=offset, run=label.run)
