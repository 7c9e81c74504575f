"""Which published versions a site keeps."""

from collections.abc import Collection, Iterable

from parallax_walk.protocol.versions import Version

MAX_CHECKPOINT_COUNT = 8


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
