"""The training settings that a consortium gets unless it gives others. No torch."""

from msgspec.structs import asdict, replace

from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.privacy import PrivacySettings

# The learning rate as a share of the model's noise tolerance, with and without privacy.
_PRIVATE_RATE_SHARE = 1 / 4.3
_PLAIN_RATE_SHARE = 1 / 40
# A private rate approaches this for tolerant models. Their noise accumulates in both factors of the
# adapter, whose product then grows with its square. See journal/signal-per-epsilon.md.
_MAX_PRIVATE_RATE = 1 / 100
# The delay tolerance as a multiple of the private rate. It relies on the preconditioner, without
# which some models oscillate at less than half of it. See journal/lookahead-momentum.md.
_DELAY_MARGIN = 5
_DEFAULT_PRIVACY = PrivacySettings(expected_batch_size=512, target_step_s=5.0, paced_days=30.0)
_TUNED_NAMES = (
    "steps_per_visit",
    "learning_rate",
    "noise_tolerance",
    "delay_tolerance",
    "grid_ratio",
    "warmup_steps",
    "decay_steps",
    "final_learning_rate_ratio",
)


def create_default_training(is_private: bool, noise_tolerance: float | None) -> TrainingSettings:
    """Return the defaults for a model. See journal/private-steps.md for the measurements."""
    settings = TrainingSettings(
        noise_tolerance=noise_tolerance, privacy=replace(_DEFAULT_PRIVACY, enabled=is_private)
    )
    if is_private:
        settings = replace(settings, steps_per_visit=1, grid_ratio=1.0, lookahead_depth="auto")
    if noise_tolerance is None:
        return settings
    rate = noise_tolerance * _PLAIN_RATE_SHARE
    if is_private:
        rate = 1 / (1 / (noise_tolerance * _PRIVATE_RATE_SHARE) + 1 / _MAX_PRIVATE_RATE)
    rate = float(f"{rate:.2g}")
    delay_tolerance = _DELAY_MARGIN * rate if is_private else None
    return replace(settings, learning_rate=rate, delay_tolerance=delay_tolerance)


def change_privacy_mode(settings: TrainingSettings, is_private: bool) -> TrainingSettings:
    """Return `settings` with the defaults of the new mode in place of those of the old one.

    The depth is kept, except that "auto" ends with privacy.
    """
    old, new = (
        create_default_training(mode, settings.noise_tolerance)
        for mode in (settings.privacy.enabled, is_private)
    )
    names = [name for name, value in asdict(settings).items() if value == getattr(old, name)]
    changes = {name: getattr(new, name) for name in names if name != "lookahead_depth"}
    if not is_private and settings.lookahead_depth == "auto":
        changes["lookahead_depth"] = 0
    return replace(settings, **changes)


def reset_tuning(settings: TrainingSettings, noise_tolerance: float) -> TrainingSettings:
    """Return `settings` with the default rate, schedule, steps, batch and noise."""
    privacy = settings.privacy
    defaults = create_default_training(privacy.enabled, noise_tolerance)
    return replace(
        settings,
        **{name: getattr(defaults, name) for name in _TUNED_NAMES},
        privacy=replace(
            defaults.privacy,
            epsilon=privacy.epsilon,
            delta=privacy.delta,
            planned_visit_count=privacy.planned_visit_count,
            paced_days=privacy.paced_days,
            full_speed_steps=privacy.full_speed_steps,
            run_id=privacy.run_id,
            budget_share=privacy.budget_share,
        ),
    )
