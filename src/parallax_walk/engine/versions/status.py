"""What a site reports about versions."""

from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.versions.explanations import explain_hold
from parallax_walk.engine.versions.verdict import get_loss_source
from parallax_walk.protocol.versions import Review, Version
from parallax_walk.status import HeldVersionStatus, VersionStatus


def describe_versions(
    manifest: Manifest, review: Review, versions: list[Version]
) -> list[VersionStatus]:
    """A loss that was measured on other text is left out, because it is not comparable."""
    source = get_loss_source(manifest)
    # These can have been measured after their publication.
    reviewed = {item.step: item for item in (review.baseline, review.best, review.initial) if item}
    versions = [reviewed.get(item.step, item) for item in versions]
    return [
        VersionStatus(
            step=item.step,
            weights_hash=item.weights_hash.hex(),
            held_out_loss=item.held_out_loss if item.loss_source == source else None,
            is_best=item == review.best and item.loss_source == source,
            loss_error=item.loss_error if item.loss_source == source else None,
        )
        for item in versions
    ]


def describe_held_versions(review: Review) -> list[HeldVersionStatus]:
    return [HeldVersionStatus(item.step, item.cause, explain_hold(item)) for item in review.held]
