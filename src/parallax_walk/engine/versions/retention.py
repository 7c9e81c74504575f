"""Which published versions a site keeps."""

from collections.abc import Collection, Iterable

from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.versions.governance import get_retention_reason, is_withdrawn
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.versions import Version

MAX_CHECKPOINT_COUNT = 8


def select_kept_versions(
    manifest: Manifest,
    anchor: Record,
    known: Iterable[Version],
    newest_count: int,
    leased_steps: Collection[int],
    busy_steps: Collection[int],
) -> list[Version]:
    """Return the versions that a site must keep, oldest first. Nothing else decides that.

    `manifest` is a result of `resolve_orders`. Of two `known` versions with one step, the later
    one counts. `busy_steps` are those that are being downloaded or served as the newest.
    """
    review = anchor.review
    by_step = {item.step: item for item in known if item.step <= anchor.published.step}
    compared = filter(None, (review.baseline, review.verified, review.best))
    # Even if it is withdrawn, such a version stays while a verdict or a recovery can need it.
    needed_steps = {0, anchor.published.step, *busy_steps, *(item.step for item in compared)}
    candidates = [
        item
        for item in by_step.values()
        if item.step in needed_steps or not is_withdrawn(manifest, item)
    ]
    pinned_steps = {*needed_steps, *(item.step for item in review.list_versions())}
    pinned_steps.update(
        item.step
        for item in candidates
        if is_promised(manifest, item, leased_steps)
        or (item.run == anchor.run and not item.update_count)
    )
    if manifest.rollback is not None:
        pinned_steps.add(manifest.rollback.version.step)
    # The version that release 0.2.0 kept as its best.
    if earlier := [item for item in candidates if item.held_out_loss and not item.loss_source]:
        pinned_steps.add(min(earlier, key=lambda item: item.held_out_loss or 0.0).step)
    return select_retained_versions(candidates, newest_count, pinned_steps)


def is_promised(manifest: Manifest, version: Version, leased_steps: Collection[int]) -> bool:
    """Return whether the authority has retained `version`, or a reader has pinned it."""
    return version.step in leased_steps or get_retention_reason(manifest, version) is not None


def select_retained_versions(
    versions: Iterable[Version], newest_count: int, pinned_steps: Collection[int]
) -> list[Version]:
    """Return the newest versions, the pinned ones and the checkpoints, oldest first.

    The run is divided into intervals of a power of two updates, and the first version of each is a
    checkpoint. When the intervals double, every new checkpoint already was one, so sites that
    merge their lists agree without coordination.
    """
    ordered = sorted(versions, key=lambda item: item.step)
    steps = [item.step for item in ordered]
    shift = (max(item.total_update_count for item in ordered) // MAX_CHECKPOINT_COUNT).bit_length()
    checkpoints = {item.total_update_count >> shift: item.step for item in reversed(ordered)}
    retained = {*checkpoints.values(), *steps[-max(1, newest_count) :], *pinned_steps}
    return [item for item in ordered if item.step in retained]
