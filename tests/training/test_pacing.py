"""The rule that paces the privacy budget."""

import numpy as np
import pytest
from msgspec.structs import replace

from parallax_walk.admin.changes import apply_assignments, create_initial_settings
from parallax_walk.admin.training_plan import describe_budget_end
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import ConfigurationError
from parallax_walk.training.defaults import reset_tuning
from parallax_walk.training.privacy.pacing import SECONDS_PER_DAY, Pace, PaceCause, plan_pace
from parallax_walk.training.privacy.plan import get_spent_share

SETTINGS = create_initial_settings([], 0.05)
PRIVACY = SETTINGS.training.privacy


def plan_visits(visit_counts, ready_count=None, steps_per_visit=1):
    """The first `ready_count` sites are ready."""
    counts = np.array(visit_counts, float)
    is_ready = [index < (ready_count or len(counts)) for index in range(len(counts))]
    return plan_pace(PRIVACY, int(counts.sum()), counts * steps_per_visit, is_ready)


@pytest.mark.parametrize("steps_per_visit", [1, 4])
@pytest.mark.parametrize("site_count", [76, 100, 600, 2000])
def test_rest_of_the_budget_lasts_30_days(site_count, steps_per_visit):
    duration_s = 0.0
    for visit_count in range(PRIVACY.planned_visit_count):
        pace = plan_visits([visit_count] * site_count, steps_per_visit=steps_per_visit)
        is_paced = visit_count * site_count >= 75_000 and get_spent_share(1000, visit_count) >= 0.5
        assert bool(pace.interval_s) == is_paced
        duration_s += max(0, site_count - pace.free_update_count) * pace.paced_interval_s
    assert duration_s == pytest.approx(30 * SECONDS_PER_DAY, rel=0.001)


def test_budget_that_ends_before_the_step_is_not_paced():
    assert plan_visits([999] * 24) == Pace()


@pytest.mark.parametrize(("site_count", "visit_count"), [(24, 4000), (600, 1000), (600, 30_000)])
def test_visits_of_a_later_cohort_last_30_days(site_count, visit_count):
    pace = plan_visits([visit_count] * site_count)
    assert pace.remaining_update_count == 1000 * site_count
    assert pace.remaining_update_count * pace.interval_s == pytest.approx(30 * SECONDS_PER_DAY)


@pytest.mark.parametrize("ready_count", [1, 2, 12])
def test_minority_is_paced_after_a_lead_of_four_visits(ready_count):
    def plan_lead(lead):
        return plan_visits([10 + lead] * ready_count + [10] * (24 - ready_count), ready_count)

    assert plan_lead(3).free_update_count == ready_count
    assert plan_lead(4).cause is PaceCause.LEAD
    assert plan_lead(4).interval_s * ready_count == pytest.approx(49 * 60, rel=0.01)


@pytest.mark.parametrize(
    ("visit_counts", "ready_count"),
    [
        pytest.param([100] * 13 + [10] * 11, 13, id="majority"),
        pytest.param([100] * 2 + [0] * 22, 2, id="relays"),
        pytest.param([10] * 2 + [100] * 22, 2, id="minority_catches_up"),
        pytest.param([100] * 4 + [1] * 20, 24, id="new_members"),
        pytest.param([0] * 24, 2, id="genesis"),
    ],
)
def test_walk_without_a_leading_minority_runs_at_full_speed(visit_counts, ready_count):
    assert not plan_visits(visit_counts, ready_count).interval_s


def test_depth_falls_before_pacing_starts():
    pace = Pace(PaceCause.BUDGET, 0, paced_interval_s=4.9, visit_s=20)
    depths = [pace._replace(free_update_count=n).limit_depth(200) for n in (500, 100, 3, 0)]
    assert depths == [200, 99, 4, 4]
    assert pace.limit_depth(0) == pace._replace(visit_s=4).limit_depth(200) == 0


def test_only_new_consortia_are_paced_and_the_setting_is_kept():
    assert (PrivacySettings().paced_days, PRIVACY.paced_days) == (None, 30)
    lifted = apply_assignments(SETTINGS, ["training.privacy.paced_days=none"]).training
    assert reset_tuning(lifted, 0.05).privacy.paced_days is None
    for text in ("0", "-1", "nan"):
        with pytest.raises(ConfigurationError, match="paced_days must be"):
            apply_assignments(SETTINGS, [f"training.privacy.paced_days={text}"])


def test_end_of_the_budget_is_stated():
    training = replace(SETTINGS.training, lookahead_depth=24)
    text = describe_budget_end(training, 600)
    for expected in ("step 600,000", "until step 75,000", "every 4.9 s", "after 30.7 days"):
        assert expected in text
    assert "13.3 hours at full speed" in describe_budget_end(training, 60)
    lifted = replace(training, privacy=replace(PRIVACY, paced_days=None))
    assert "5.6 days at full speed" in describe_budget_end(lifted, 600)


@pytest.mark.parametrize(("planned_visit_count", "cause"), [(1000, PaceCause.LEAD), (50, None)])
def test_ready_sites_do_not_wait_for_finished_ones(planned_visit_count, cause):
    privacy = PrivacySettings(planned_visit_count=planned_visit_count, paced_days=30)
    positions = np.array([60.0] * 5 + [70.0] * 4)
    pace = plan_pace(privacy, int(positions.sum()), positions, [False] * 5 + [True] * 4)
    assert pace.cause is cause
    assert (pace.interval_s > 0) == (cause is not None)
