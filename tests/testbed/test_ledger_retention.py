"""The number of ledger rows that a site keeps."""

import pytest
from msgspec.structs import replace

from parallax_walk.config.node_config import NodeConfig
from parallax_walk.testbed.cluster.consortium import create_walk_settings, enrol_sites
from parallax_walk.testbed.scenario import create_scenario


@pytest.mark.parametrize(
    ("site_count", "configured", "expected"),
    [(4, None, 500_000), (600, None, 1_200_000), (6000, None, 5_000_000), (600, 50, 50)],
)
def test_default_retention_covers_the_planned_visits(tmp_path, site_count, configured, expected):
    scenario = create_scenario(site_count=4)
    manifest = enrol_sites(scenario, tmp_path, create_walk_settings(scenario, {}))
    manifest = replace(manifest, sites=manifest.sites * (site_count // 4))
    config = NodeConfig("s000", ledger_retention_slots=configured)
    assert config.select_retention_slots(manifest) == expected
