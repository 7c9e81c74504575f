from pathlib import Path

import msgspec
import pytest

from parallax_walk.admin.changes import Settings
from parallax_walk.config.node_config import NodeConfig

REFERENCE_PATH = Path(__file__).parents[2] / "docs" / "configuration.md"


@pytest.mark.parametrize("root_type", [NodeConfig, Settings])
def test_reference_names_every_setting(root_type):
    text = REFERENCE_PATH.read_text()
    definitions = msgspec.json.schema(root_type)["$defs"].values()
    names = {name for definition in definitions for name in definition["properties"]}
    patterns = ("{}`", "### {}\n", "### [{}]\n")
    assert {name for name in names if all(p.format(name) not in text for p in patterns)} == set()
