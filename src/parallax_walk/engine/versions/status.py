"""What a site reports about versions."""

from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.versions.explanations import explain_hold
from parallax_walk.engine.versions.governance import get_retention_reason
from parallax_walk.engine.versions.review import (
    get_best_version,
    get_loss_source,
    list_comparable_sources,
)
from parallax_walk.protocol.versions import FIRST_RUN, Review, RunStart, Version
from parallax_walk.status import HeldVersionStatus, VersionStatus


def describe_versions(
    manifest: Manifest, review: Review, versions: list[Version], run: RunStart = FIRST_RUN
) -> list[VersionStatus]:
    """Figures that were measured on other text are left out, because they are not comparable."""
    source = get_loss_source(manifest)
    best = get_best_version(review, source)

    def describe_version(version: Version) -> VersionStatus:
        # The base model is measured after its publication. The review calls it step 0.
        is_initial = version.run == run and not version.update_count
        item = review.initial or version if is_initial else version
        if item.loss_source not in list_comparable_sources(review, source):
            item = Version(item.step, item.weights_hash, item.walk_time_ms)
        change = item.full_change or item.change
        return VersionStatus(
            step=version.step,
            weights_hash=version.weights_hash.hex(),
            held_out_loss=item.held_out_loss,
            is_best=best is not None and item.step == best.step and version.run == run,
            loss_error=item.loss_error,
            accuracy=item.accuracy,
            compared_step=item.compared_step,
            change=change.value if change else None,
            change_error=change.error if change else None,
            distance=item.distance,
            retention_reason=get_retention_reason(manifest, version),
            run=manifest.get_run_number(version.run),
        )

    return list(map(describe_version, versions))


def describe_held_versions(manifest: Manifest, review: Review) -> list[HeldVersionStatus]:
    return [
        HeldVersionStatus(item.step, item.cause, explain_hold(manifest, item))
        for item in review.held
    ]
