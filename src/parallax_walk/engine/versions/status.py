"""What a site reports about versions."""

from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.versions.explanations import explain_hold
from parallax_walk.engine.versions.governance import get_retention_reason
from parallax_walk.engine.versions.review import (
    get_best_version,
    get_loss_source,
    list_comparable_sources,
)
from parallax_walk.protocol.versions import Review, Version
from parallax_walk.status import HeldVersionStatus, VersionStatus


def describe_versions(
    manifest: Manifest, review: Review, versions: list[Version]
) -> list[VersionStatus]:
    """Figures that were measured on other text are left out, because they are not comparable."""
    source = get_loss_source(manifest)
    best = get_best_version(review, source)

    def describe_version(version: Version) -> VersionStatus:
        # Step 0 is measured after its publication.
        item = version if version.step else review.initial or version
        if item.loss_source not in list_comparable_sources(review, source):
            item = Version(item.step, item.weights_hash, item.walk_time_ms)
        change = item.full_change or item.change
        return VersionStatus(
            step=item.step,
            weights_hash=item.weights_hash.hex(),
            held_out_loss=item.held_out_loss,
            is_best=best is not None and item.step == best.step,
            loss_error=item.loss_error,
            accuracy=item.accuracy,
            compared_step=item.compared_step,
            change=change.value if change else None,
            change_error=change.error if change else None,
            distance=item.distance,
            retention_reason=get_retention_reason(manifest, version),
        )

    return list(map(describe_version, versions))


def describe_held_versions(manifest: Manifest, review: Review) -> list[HeldVersionStatus]:
    return [
        HeldVersionStatus(item.step, item.cause, explain_hold(manifest, item))
        for item in review.held
    ]
