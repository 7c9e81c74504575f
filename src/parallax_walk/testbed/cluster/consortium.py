"""Turns a scenario into an enrolled consortium and one `node.toml` per site."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from parallax_walk.admin.bootstrap import create_local_consortium
from parallax_walk.config.manifest import Link, Manifest, Site, WalkSettings
from parallax_walk.config.model import LookaheadDepth, TrainingSettings
from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.model.spec import create_tiny_model_spec, create_tiny_training_settings
from parallax_walk.testbed.scenario import MAX_SITE_COUNT, Scenario
from parallax_walk.training.defaults import create_default_training

SCENARIO_FILE_NAME = "scenario.json"
# Never dialed: every node.toml overrides the address of each neighbor.
ADVERTISED_ADDRESS = "127.0.0.1:17400"
PRIVATE_BATCH_SIZE = 1
# Such a batch is padded to four rows with their own gradients. Each token of their length takes
# less time than this many tokens of a visit without privacy.
PRIVATE_TOKEN_COST = 48
MIN_SEQUENCE_LENGTH = 8


def create_walk_settings(scenario: Scenario, overrides: Mapping[str, Any]) -> WalkSettings:
    values = {
        "publish_interval_s": scenario.publish_interval_s,
        "start_site_count": len(scenario.sites),
        "visit_deadline_s": max(WalkSettings().visit_deadline_s, 10 * scenario.train_ms / 1000),
        **overrides,
    }
    try:
        return msgspec.convert(values, WalkSettings, strict=False)
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"invalid walk setting: {error}") from error


def create_training_settings(
    scenario: Scenario, noise_tolerance: float | None = None
) -> TrainingSettings:
    """A private scenario has the defaults of `consortium init`, with fewer and shorter notes."""
    plain = create_tiny_training_settings(scenario.adapter_mb, scenario.train_ms / 1000)
    if not scenario.private:
        return plain
    defaults = create_default_training(is_private=True, noise_tolerance=noise_tolerance)
    token_count = plain.steps_per_visit * plain.batch_size * plain.sequence_length
    return replace(
        defaults,
        batch_size=plain.batch_size,
        sequence_length=max(MIN_SEQUENCE_LENGTH, token_count // PRIVATE_TOKEN_COST),
        privacy=replace(defaults.privacy, expected_batch_size=PRIVATE_BATCH_SIZE),
    )


def enrol_sites(
    scenario: Scenario, directory: Path, walk: WalkSettings, lookahead_depth: LookaheadDepth = 0
) -> Manifest:
    indexes = {site.id: index for index, site in enumerate(scenario.sites)}
    sites = [Site(s.id, s.region, (), ADVERTISED_ADDRESS, s.uplink_mbit_s) for s in scenario.sites]
    links = [Link(indexes[x.a], indexes[x.b], x.mbit_s, x.rtt_ms) for x in scenario.links]
    model = create_tiny_model_spec(scenario.adapter_mb)
    training = replace(create_training_settings(scenario), lookahead_depth=lookahead_depth)
    if lookahead_depth == "auto":
        # The depth follows from the rate and the delay tolerance, so both are those of `init`.
        from parallax_walk.training.calibration import measure_noise_tolerance
        from parallax_walk.training.replay import load_model

        noise_tolerance = measure_noise_tolerance(load_model(model))
        training = create_training_settings(scenario, noise_tolerance)
    manifest = create_local_consortium(directory, sites, links, model, training, walk)
    (directory / SCENARIO_FILE_NAME).write_bytes(msgspec.json.encode(scenario))
    return manifest


def create_notes_config(scenario: Scenario, site_index: int, marker: str | None) -> NotesConfig:
    synthetic = SyntheticNotesConfig(
        seed=scenario.seed * MAX_SITE_COUNT + site_index,
        note_count=scenario.sites[site_index].note_count,
        skew_alpha=scenario.data_skew_alpha,
        marker=marker,
    )
    return NotesConfig(synthetic=synthetic)
