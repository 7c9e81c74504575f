"""Builds consortia on disk and runs commands in the test's process."""

import json

from typer.testing import CliRunner

from parallax_walk.admin.authority import Authority
from parallax_walk.admin.bootstrap import create_local_consortium
from parallax_walk.admin.topology import propose_links
from parallax_walk.cli.app import app
from parallax_walk.config.manifest import Site, WalkSettings
from parallax_walk.config.model import TrainingSettings
from parallax_walk.model.spec import create_tiny_model_spec


def create_sites(site_count, region_count=4):
    return [
        Site(f"s{index}", f"r{index % region_count}", (), f"127.0.0.1:{7400 + index}")
        for index in range(site_count)
    ]


def create_consortium(directory, site_count=8):
    sites = create_sites(site_count)
    model = create_tiny_model_spec(0.05)
    links = propose_links(sites)
    create_local_consortium(directory, sites, links, model, TrainingSettings(), WalkSettings())
    return Authority(directory / "authority")


def run_command(*arguments, exit_code=0):
    """Return the command's JSON output. A ParallaxError propagates."""
    result = CliRunner().invoke(app, [*map(str, arguments), "--json"], catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return json.loads(result.stdout)
