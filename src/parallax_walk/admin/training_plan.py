"""What the training settings give each size of site, and whether they can train at all."""

import msgspec

from parallax_walk.config.model import ModelSpec, TrainingSettings
from parallax_walk.errors import ConfigurationError
from parallax_walk.training.contribution import WEAK_STEP_SCALE
from parallax_walk.training.defaults import create_default_training
from parallax_walk.training.privacy import pacing, step_size
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.plan import (
    SitePlan,
    count_affordable_visits,
    get_spent_share,
    plan_step,
)
from parallax_walk.training.privacy.run_budget import RunBudget

_UNIT_COUNTS = (200, 2_000, 20_000, 200_000, 2_000_000)
# The smallest hospital that a consortium is expected to have.
_TYPICAL_UNIT_COUNT = 20_000
# Settings under which no site's step reaches this scale cannot train.
_MIN_STEP_SCALE = 0.005
# Above this multiple of the default learning rate, the measured models got worse.
_MAX_RATE_FACTOR = 2.5
_MIN_RATE_FACTOR = 0.01
# The gain of lookahead is shown for this step.
_LOOKAHEAD_STEPS = (600, 3000)
# The end of the budget is shown for an 8B model's visit on a GPU, from this many sampled depths.
_EXAMPLE_VISIT_S, _DEPTH_SAMPLE_COUNT = 20, 100


class SiteForecast(msgspec.Struct, frozen=True):
    """Each pair is for the first visit and the last planned one, if the site is fast enough."""

    unit_count: int
    expected_batch_size: tuple[float, float]
    noise_multiplier: tuple[float, float]
    step_scale: tuple[float, float]
    visit_count: int


def forecast_sites(settings: TrainingSettings, model: ModelSpec) -> list[SiteForecast]:
    if not settings.privacy.enabled:
        return []
    return [_forecast_site(settings, model, unit_count) for unit_count in _UNIT_COUNTS]


def check_training(settings: TrainingSettings, model: ModelSpec) -> list[str]:
    """Return warnings, or raise ConfigurationError if no site could train with `settings`."""
    warnings = []
    default = create_default_training(settings.privacy.enabled, settings.noise_tolerance)
    if (
        settings.learning_rate > _MAX_RATE_FACTOR * default.learning_rate
        and default.noise_tolerance
    ):
        warnings.append(
            f"training.learning_rate is {settings.learning_rate:g}, which can damage this model; "
            f"the rate that was measured to suit it is {default.learning_rate:g}"
        )
    if settings.learning_rate < _MIN_RATE_FACTOR * default.learning_rate:
        warnings.append(
            f"training.learning_rate is {settings.learning_rate:g}, so the model will hardly "
            f"learn; the default is {default.learning_rate:g}"
        )
    if not settings.privacy.enabled:
        return warnings
    advice = (
        "in training.privacy, raise epsilon, expected_batch_size or max_sample_rate, or lower "
        "planned_visit_count, noise_multiplier or sparsity"
    )
    largest = _forecast_site(settings, model, _UNIT_COUNTS[-1])
    if largest.step_scale[0] < _MIN_STEP_SCALE:
        raise ConfigurationError(
            f"these settings cannot train: even a site of {largest.unit_count:,} notes gets a "
            f"batch of {largest.expected_batch_size[0]:.3g} with noise "
            f"{largest.noise_multiplier[0]:g}; {advice}"
        )
    scale = _forecast_site(settings, model, _TYPICAL_UNIT_COUNT).step_scale[0]
    if scale < WEAK_STEP_SCALE:
        warnings.append(
            f"a site of {_TYPICAL_UNIT_COUNT:,} notes or patients takes steps of {scale:.0%} size, "
            f"so learning will be slow; {advice}"
        )
    return warnings


def format_forecasts(settings: TrainingSettings, model: ModelSpec) -> list[str]:
    lines = [f"Learning rate {settings.learning_rate:g}."]
    if not (forecasts := forecast_sites(settings, model)):
        return lines
    sparsity = step_size.get_sparsity(settings, model.parameter_count)
    share = "all" if sparsity == 1 else f"1/{sparsity} of the"
    lines[0] += (
        f" A visit changes up to {share} {model.parameter_count:,} weights. At epsilon "
        f"{settings.privacy.epsilon:g}, from a site's first visit to its last:"
    )
    row = "{:>19}  {:>12}  {:>12}  {:>12}  {:>22}".format
    lines.append(row("patients or notes", "batch", "noise", "step size", "budget lasts (visits)"))
    for forecast in forecasts:
        lines.append(
            row(
                f"{forecast.unit_count:,}",
                "{:.0f} to {:.0f}".format(*forecast.expected_batch_size),
                "{:.2f} to {:.2f}".format(*forecast.noise_multiplier),
                "{:.0%} to {:.0%}".format(*forecast.step_scale),
                f"{forecast.visit_count:,}",
            )
        )
    return [*lines, describe_lookahead(settings)]


def describe_budget_end(settings: TrainingSettings, site_count: int) -> str:
    privacy = settings.privacy
    if not privacy.enabled:
        return "Without privacy, no budget ends the walk."
    end_step = site_count * privacy.planned_visit_count
    text = f"If all {site_count} sites train, the budget ends at step {end_step:,}."
    visit_count = pacing.count_full_speed_visits(privacy, site_count)
    if privacy.paced_days is None or visit_count >= privacy.planned_visit_count:
        cause = "is not set" if privacy.paced_days is None else "applies only after step {:,}"
        return (
            f"{text} With visits of {_EXAMPLE_VISIT_S} s, that is after "
            f"{_format_duration(_estimate_duration_s(settings, site_count, 0, end_step))} at full "
            f"speed, because training.privacy.paced_days {cause.format(privacy.full_speed_steps)}."
        )
    start_step = round(site_count * visit_count)
    interval_s = pacing.compute_round_s(privacy, visit_count) / site_count
    full_speed_s = _estimate_duration_s(settings, site_count, 0, start_step)
    paced_s = _estimate_duration_s(settings, site_count, start_step, end_step, interval_s)
    return (
        f"{text} The walk runs at full speed until step {start_step:,}, and then makes at most one "
        f"update every {interval_s:,.1f} s, so the rest lasts at least {privacy.paced_days:g} days "
        f"(training.privacy.paced_days). With visits of {_EXAMPLE_VISIT_S} s, pacing starts after "
        f"{_format_duration(full_speed_s)}, and the budget ends after "
        f"{_format_duration(full_speed_s + paced_s)}."
    )


def _estimate_duration_s(
    settings: TrainingSettings,
    site_count: int,
    start_step: int,
    end_step: int,
    min_interval_s: float = 0.0,
) -> float:
    stride = (end_step - start_step) / _DEPTH_SAMPLE_COUNT
    steps = (round(start_step + (index + 0.5) * stride) for index in range(_DEPTH_SAMPLE_COUNT))
    concurrencies = (min(site_count, settings.get_lookahead_depth(step) + 1) for step in steps)
    return stride * sum(max(min_interval_s, _EXAMPLE_VISIT_S / count) for count in concurrencies)


def _format_duration(duration_s: float) -> str:
    day_count = duration_s / pacing.SECONDS_PER_DAY
    return f"{day_count:,.1f} days" if day_count >= 2 else f"{24 * day_count:.1f} hours"


def describe_lookahead(settings: TrainingSettings) -> str:
    if settings.lookahead_depth not in (0, "auto") or not settings.privacy.enabled:
        return f"Lookahead has a fixed depth of {settings.lookahead_depth}."
    auto = msgspec.structs.replace(settings, lookahead_depth="auto")
    first, later = (auto.get_lookahead_depth(step) + 1 for step in _LOOKAHEAD_STEPS)
    gain = (
        f"the number of sites that train at once is {first} after {_LOOKAHEAD_STEPS[0]:,} visits, "
        f"and {later} after {_LOOKAHEAD_STEPS[1]:,}, if there are as many"
    )
    if settings.lookahead_depth:
        return f"With lookahead, {gain}."
    return (
        f"One site trains at a time. With training.lookahead_depth=auto, {gain}, for up to that "
        "many times the visits per hour. New consortia have that setting."
    )


def _forecast_site(settings: TrainingSettings, model: ModelSpec, unit_count: int) -> SiteForecast:
    privacy = settings.privacy
    last_share = get_spent_share(privacy.planned_visit_count, privacy.planned_visit_count - 1)
    limit = create_filter(privacy.epsilon, privacy.delta).limit
    # A site that has spent some of its budget in earlier runs gets less.
    run = RunBudget(end_share=privacy.budget_share)
    costs = 0, last_share * run.end_share * limit
    first, last = (plan_step(settings, unit_count, cost, run=run) for cost in costs)

    def get_scale(plan: SitePlan) -> float:
        return step_size.select_step_size(settings, model.parameter_count, plan.signal).scale

    return SiteForecast(
        unit_count,
        (first.expected_batch_size, last.expected_batch_size),
        (first.noise_multiplier, last.noise_multiplier),
        (get_scale(first), get_scale(last)),
        count_affordable_visits(settings, unit_count),
    )
