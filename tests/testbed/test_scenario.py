import json
from pathlib import Path

import msgspec
import pytest

from parallax_walk.errors import ConfigurationError
from parallax_walk.testbed.cluster.consortium import create_walk_settings
from parallax_walk.testbed.scenario import create_scenario, load_scenario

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
