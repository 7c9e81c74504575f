"""What the authority checks before it signs a change, whichever command made it.

Only changed values are checked, so that a manifest of an earlier release can still be corrected.
"""

from collections.abc import Iterator
from operator import attrgetter
from pathlib import Path

from msgspec.structs import replace

from parallax_walk.adapter.grid import VALUE_LIMIT
from parallax_walk.admin.changes import Settings, describe_weakened_privacy, get_settings
from parallax_walk.admin.topology import check_topology, list_disconnected_sites
from parallax_walk.admin.training_plan import check_training
from parallax_walk.config.manifest import Manifest, Site
from parallax_walk.config.manifest_validation import validate_manifest
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.records import get_quorum_size

_SETTING_RANGES = {
    "training.steps_per_visit": (1, 100_000),
    "training.batch_size": (1, 65_536),
    "training.gradient_accumulation_steps": (1, 65_536),
    "training.learning_rate": (0, 1000),
    "training.noise_tolerance": (0, 1e6),
    "training.delay_tolerance": (0, 1e6),
    "training.grid_ratio": (0, 1000),
    "training.warmup_steps": (0, 1e9),
    "training.decay_steps": (0, 1e9),
    "training.reference_note_count": (1, 1e9),
    "training.max_site_weight": (1, 1000),
    "walk.publish_interval_s": (0.001, 1e9),
    "walk.visit_deadline_s": (1, 86_400),
    "walk.max_slots_in_flight": (1, 1024),
    "walk.max_prefetch_depth": (0, 1024),
    "evaluation.max_loss_increase": (1e-6, 1e9),
    "evaluation.max_held_count": (1, 1e9),
    "evaluation.site_count": (1, 10_000),
}
_RATE_RANGE = (0.001, 1e9)
_RTT_RANGE_MS = (0, 60_000)


def check_manifest(
    current: Manifest | None, changed: Manifest, model_directory: Path | None = None
) -> list[str]:
    """Return warnings, or raise ConfigurationError. `current` is None for the first manifest."""
    validate_manifest(changed)
    check_settings(get_settings(current) if current else None, get_settings(changed))
    known = set(_list_link_values(current)) if current else set()
    for item in _list_link_values(changed):
        if item not in known:
            _check_range(*item)
    warnings = describe_weakened_privacy(current, changed) if current else []
    if warnings:
        warnings.append(
            "sites may have to agree under [participation] in node.toml before they train, "
            "including every site that has not started yet"
        )
    if current is None or changed.training != current.training:
        _check_finest_grid(changed)
        warnings += check_training(changed.training, changed.model)
    if current is None:
        return warnings
    if changed.run != current.run:
        warnings.append(
            f"run {len(changed.runs)} ends the training of the current adapter; sites keep its "
            "best version, and others only if you `retain` them"
        )
    elif changed.training.sequence_length > current.training.sequence_length:
        _check_context_length(changed, model_directory)
    if (changed.sites, changed.links) != (current.sites, current.links):
        report = check_topology(changed.sites, changed.links)
        report.raise_for_errors()
        warnings += report.warnings
    warnings += _describe_lowered_privacy_limits(current, changed)
    return warnings + _check_revoked_sites(current, changed)


def _describe_lowered_privacy_limits(current: Manifest, changed: Manifest) -> list[str]:
    before, after = current.training.privacy, changed.training.privacy
    return [
        f"this lowers training.privacy.{name} from {getattr(before, name):g} to "
        f"{getattr(after, name):g}; past private releases count again under the new limit, so even "
        "a small change can multiply a site's spent share, and a site above 100% stops training"
        for name in ("epsilon", "delta")
        if getattr(after, name) < getattr(before, name)
    ]


def _check_revoked_sites(current: Manifest, changed: Manifest) -> list[str]:
    """A revoked site neither relays nor votes. The revocation itself is never refused."""
    before, after = _mark_revoked_sites(current), _mark_revoked_sites(changed)
    indexes = list_disconnected_sites(after, changed.links)
    indexes -= list_disconnected_sites(before, current.links)
    names = ", ".join(after[index].site_id for index in sorted(indexes))
    warnings = (
        [f"the only paths from {names} lead through revoked sites; add links"] if names else []
    )
    if changed.revoked_public_keys == current.revoked_public_keys:
        if warnings and changed.links != current.links:
            raise ConfigurationError(warnings[0])
        return warnings
    member_count, count = (
        sum(not site.removed for site in item) for item in (changed.sites, after)
    )
    if count < get_quorum_size(member_count):
        warnings.append(
            f"only {count} of {member_count} members are not revoked, so the walk pauses until "
            "a revoked site returns with a new key"
        )
    return warnings


def _mark_revoked_sites(manifest: Manifest) -> list[Site]:
    return [replace(site, removed=not manifest.is_admitted(site)) for site in manifest.sites]


def check_settings(current: Settings | None, changed: Settings) -> None:
    for name, limits in _SETTING_RANGES.items():
        value = attrgetter(name)(changed)
        if current is None or value != attrgetter(name)(current):
            _check_range(name, value, limits)


def _list_link_values(
    manifest: Manifest,
) -> Iterator[tuple[str, float | None, tuple[float, float]]]:
    for site in manifest.sites:
        yield f"uplink_mbit_s of {site.site_id}", site.uplink_mbit_s, _RATE_RANGE
    for link in manifest.links:
        ends = f"{manifest.sites[link.a].site_id} and {manifest.sites[link.b].site_id}"
        yield f"mbit_s of the link between {ends}", link.mbit_s, _RATE_RANGE
        yield f"rtt_ms of the link between {ends}", link.rtt_ms, _RTT_RANGE_MS


def _check_range(name: str, value: float | None, limits: tuple[float, float]) -> None:
    if value is not None and not limits[0] <= value <= limits[1]:
        raise ConfigurationError(f"{name} must be from {limits[0]:g} to {limits[1]:g}, got {value}")


def _check_finest_grid(manifest: Manifest) -> None:
    """The grid of the schedule's lowest rate must hold at least the weights of a new adapter."""
    training = manifest.training
    steps = (0, training.warmup_steps + training.decay_steps)
    factor = min(map(training.get_schedule_factor, steps)) * training.depth_factor
    widths = [item.shape[-1] for item in manifest.model.tensors if item.is_down_projection]
    if min(widths) ** -0.5 >= VALUE_LIMIT * training.peak_grid_step * factor:
        raise ConfigurationError(
            f"the rate falls to {training.learning_rate * factor:.3g}, which is too small for "
            "a weight; raise training.learning_rate, grid_ratio or final_learning_rate_ratio, or "
            "lower warmup_steps"
        )


def _check_context_length(manifest: Manifest, model_directory: Path | None) -> None:
    # Imports torch, which takes seconds.
    from parallax_walk.model.adapter_model import check_context_length, read_context_length

    directory = str(model_directory) if model_directory else None
    try:
        length = read_context_length(manifest.model, directory)
    except ConfigurationError as error:
        raise ConfigurationError(
            "a longer training.sequence_length must fit the base model's context; pass a copy of "
            f"the model, of which config.json is enough, as --model-directory ({error})"
        ) from None
    check_context_length(manifest.model, length, manifest.training.sequence_length)
