"""The image's pins follow the package's requirements."""

import tomllib
from pathlib import Path

from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

ROOT = Path(__file__).parents[2]


def read_pins(path):
    lines = (line for line in path.read_text().splitlines() if line and line[0] != "#")
    return dict(line.split("==") for line in lines)


def test_image_pins_every_dependency_at_a_supported_release():
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    pins = read_pins(ROOT / "deploy/constraints.txt")
    assert pins.items() >= read_pins(ROOT / "constraints.txt").items()
    for text in (*project["dependencies"], *project["optional-dependencies"]["nf4"]):
        requirement = Requirement(text)
        pin = pins.get(canonicalize_name(requirement.name))
        assert pin and pin in requirement.specifier, f"regenerate deploy/constraints.txt for {text}"
