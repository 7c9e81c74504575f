import json
from pathlib import Path

import msgspec
import pytest

from parallax_walk.errors import ConfigurationError
from parallax_walk.model.spec import create_tiny_model_spec
from parallax_walk.testbed.cluster.consortium import create_training_settings, create_walk_settings
from parallax_walk.testbed.scenario import create_scenario, load_scenario
from parallax_walk.training.defaults import create_default_training
from parallax_walk.training.privacy import step_size
from parallax_walk.training.privacy.plan import plan_step

SCENARIO_PATHS = sorted((Path(__file__).parents[2] / "scenarios").glob("*.json"))


@pytest.mark.parametrize("path", SCENARIO_PATHS, ids=lambda path: path.stem)
def test_shipped_scenario_loads_also_with_byte_order_mark(path, tmp_path):
    copy = tmp_path / "copy.json"
    copy.write_text(path.read_text(), encoding="utf-8-sig")
    assert load_scenario(copy) == load_scenario(path)


@pytest.mark.parametrize(
    ("change", "expected_message"),
    [
        ({"duration_s": 0}, r"\$.duration_s"),
        ({"links": [{"a": "s000", "b": "s999"}]}, "s000-s999 must join two listed sites"),
        ({"links": [{"a": "s000", "b": "s001"}]}, "7 components"),
        ({"faults": [{"at_s": 1, "kind": "flood", "targets": ["s000"]}]}, "flood"),
        ({"faults": [{"at_s": 1, "kind": "kill", "targets": ["@region:x"]}]}, "unknown target"),
        ({"faults": [{"at_s": 1, "kind": "link_down", "targets": ["s000"]}]}, "two targets"),
        ({"faults": [{"at_s": 1, "kind": "restore", "targets": ["s000"]}]}, "snapshot_at_s"),
    ],
)
def test_invalid_scenario_names_the_cause(change, expected_message, tmp_path):
    path = tmp_path / "scenario.json"
    path.write_text(json.dumps(msgspec.to_builtins(create_scenario()) | change))
    with pytest.raises(ConfigurationError, match=expected_message):
        load_scenario(path)


def test_walk_overrides_are_parsed_from_text():
    settings = create_walk_settings(create_scenario(), {"max_slots_in_flight": "2"})
    assert (settings.max_slots_in_flight, settings.start_site_count) == (2, 8)
    with pytest.raises(ConfigurationError, match="unknown field `speed`"):
        create_walk_settings(create_scenario(), {"speed": "2"})


@pytest.mark.parametrize("adapter_mb", [0.5, 16, 64])
@pytest.mark.parametrize("note_count", [20_000, 2_000_000])
def test_private_scenario_has_the_blocks_and_deltas_of_a_full_default_visit(adapter_mb, note_count):
    scenario = create_scenario(private=True, adapter_mb=adapter_mb, train_ms=500)
    count = create_tiny_model_spec(adapter_mb).parameter_count

    def describe_diff(settings, signal, step):
        size = step_size.select_step_size(settings, count, signal)
        rate = size.rate * step_size.get_rate_factor(settings, count, step, signal)
        return size.block_count, rate / step_size.get_grid_step(settings, count, step)

    settings, defaults = create_training_settings(scenario), create_default_training(True, None)
    assert settings.privacy.enabled and settings.steps_per_visit == defaults.steps_per_visit
    full_signal = defaults.privacy.expected_batch_size
    for step in (0, 100, 1000):
        actual = describe_diff(settings, plan_step(settings, note_count, 0.0).signal, step)
        assert actual == pytest.approx(describe_diff(defaults, full_signal, step))
