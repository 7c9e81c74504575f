"""The training settings that `consortium init` and `set` choose, show and refuse."""

import pytest

from parallax_walk.admin.authority import Authority
from parallax_walk.admin.changes import create_initial_settings
from parallax_walk.admin.training_plan import describe_lookahead
from parallax_walk.errors import ConfigurationError
from tests.admin.consortia import run_command

INIT_COMMAND = ("consortium", "init", "sites.csv", "--requests", ".", "--model", "parallax-tiny")


@pytest.fixture
def authority(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for site_id in "abc":
        run_command("site", "init", site_id, "--directory", site_id)
    (tmp_path / "sites.csv").write_text("site_id,region,address\na,x,a:1\nb,y,b:1\nc,z,c:1\n")
    return tmp_path / "authority"


def test_assignments_override_the_calibrated_defaults():
    assert create_initial_settings([], 0.05).training.learning_rate == 0.0054
    assignments = ["training.learning_rate=0.002", "training.steps_per_visit=3"]
    training = create_initial_settings(assignments, 0.05).training
    assert (training.learning_rate, training.steps_per_visit) == (0.002, 3)


def test_init_shows_each_size_of_site_and_a_strict_epsilon_trains(authority):
    result = run_command(*INIT_COMMAND, "--set", "training.privacy.epsilon=1")
    sites = {site["unit_count"]: site for site in result["sites"]}
    assert sites[2_000_000]["noise_multiplier"] < sites[20_000]["noise_multiplier"]
    assert 0 < sites[2_000]["step_scale"][0] < 0.5 < sites[20_000]["step_scale"][0]
    assert all(site["visit_count"] >= 1000 for site in sites.values())
    training = Authority(authority).load_manifest().training
    assert 1 / training.learning_rate == pytest.approx(
        4.3 / training.noise_tolerance + 100, rel=0.05
    )


def test_init_sets_the_delay_tolerance_that_an_automatic_depth_follows(authority):
    text = run_command(*INIT_COMMAND)["lookahead"]
    assert text.startswith("With lookahead") and text.endswith("if there are as many.")
    training = Authority(authority).load_manifest().training
    assert training.delay_tolerance == 5 * training.learning_rate
    assert training.get_lookahead_depth(0) < training.get_lookahead_depth(1000)
    run_command("consortium", "set", "training.lookahead_depth=0")
    sequential = Authority(authority).load_manifest().training
    assert "training.lookahead_depth=auto" in describe_lookahead(sequential)
    run_command("consortium", "set", "training.privacy.enabled=false")
    with pytest.raises(ConfigurationError, match="auto needs"):
        run_command("consortium", "set", "training.lookahead_depth=auto")


def test_settings_that_cannot_train_are_not_signed(authority):
    with pytest.raises(ConfigurationError, match="cannot train"):
        run_command(*INIT_COMMAND, "--set", "training.privacy.noise_multiplier=1000")
    assert run_command(*INIT_COMMAND)["warnings"] == []
    with pytest.raises(ConfigurationError, match="cannot train"):
        run_command("consortium", "set", "training.privacy.noise_multiplier=1000")
    assert Authority(authority).load_manifest().serial == 1
    [warning] = run_command("consortium", "set", "training.learning_rate=0.5")["warnings"]
    assert "damage" in warning


def test_calibrate_restores_the_defaults_and_keeps_the_guarantee(authority):
    run_command(*INIT_COMMAND, "--set", "training.privacy.epsilon=4")
    expected = Authority(authority).load_manifest().training
    tuning = (
        "noise_tolerance=none",
        "delay_tolerance=none",
        "decay_steps=1000",
        "privacy.noise_multiplier=0.8",
    )
    run_command("consortium", "set", *(f"training.{assignment}" for assignment in tuning))
    assert run_command("consortium", "calibrate")["serial"] == 3
    assert Authority(authority).load_manifest().training == expected


def test_defaults_follow_the_privacy_mode_and_given_values_stay(authority):
    run_command(*INIT_COMMAND, "--set=training.grid_ratio=2", "--set=training.lookahead_depth=0")
    private = Authority(authority).load_manifest().training
    run_command("consortium", "set", "training.privacy.enabled=false")
    plain = Authority(authority).load_manifest().training
    assert (private.steps_per_visit, plain.steps_per_visit, plain.grid_ratio) == (1, 4, 2)
    assert plain.learning_rate != private.learning_rate
    run_command("consortium", "set", "training.privacy.enabled=true")
    assert Authority(authority).load_manifest().training == private
