"""Examples that are trained but not held out keep a version from being published."""

import pytest
from msgspec.structs import replace

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.engine.versions.explanations import explain_publication
from parallax_walk.engine.versions.verdict import judge_version
from parallax_walk.evaluation.measurement import VersionMeasurer
from parallax_walk.evaluation.scoring import Scorer
from parallax_walk.evaluation.types import MeasurementRequest
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.spec import create_tiny_model_spec
from parallax_walk.protocol.versions import EvaluationReport, Version
from parallax_walk.training.privacy.budget import PrivacyBudget
from tests.admin.consortia import run_command
from tests.evaluation.consortium_model import ConsortiumModel
from tests.evaluation.test_measurement import PLAIN, PLAN, PRIVATE, SHARE_PLAN
from tests.evaluation.test_scoring import run_steps

TEXT, EXAMPLE = '{"text": "%s"}\n', '{"prompt": "%s", "completion": "yes"}\n'


class MeasuringSite:
    def __init__(self, directory, settings):
        self.directory, self.settings, self.import_count = directory, settings, 0
        config = NotesConfig(str(directory / "notes"), privacy_budget_file=str(directory / "b"))
        model = AdapterModel(create_tiny_model_spec(0.05), WorkerConfig())
        self.measurer = VersionMeasurer(Scorer(model, lambda _: None), config)
        self.import_rows(TEXT, 0.2)

    def import_rows(self, template, held_out_fraction):
        self.import_count += 1
        source = self.directory / "rows.jsonl"
        source.write_text("".join(template % f"a {self.import_count} {i}" for i in range(2000)))
        options = "--output", self.directory / "notes", "--held-out-fraction", held_out_fraction
        run_command("data", "prepare", source, *options)

    def measure_version(self, plan=PLAN):
        request = MeasurementRequest(plan, b"1", None, None, 0, self.settings, 0.0)
        return run_steps(self.measurer.measure_version(request))

    def get_hold_notice(self):
        """Return None if the version is published, when seven sites report as this one does."""
        model = ConsortiumModel(is_private=self.settings.privacy.enabled)
        measurement = self.measure_version()
        comparison = replace(
            measurement.comparison, change=measurement.comparison.change._replace(value=-1.0)
        )
        reports = [
            EvaluationReport(site, 0, replace(measurement, comparison=comparison))
            for site in range(7)
        ]
        record = model.record.replace_fields(step=1, staged=Version(1, b"1", 0))
        review, published = judge_version(model.manifest, record, reports)
        record = record.replace_fields(review=review)
        return None if published else explain_publication(model.manifest, record)


@pytest.mark.parametrize("settings", [PLAIN, PRIVATE], ids=["plain", "private"])
def test_version_is_held_until_examples_are_held_out(tmp_path, settings):
    site = MeasuringSite(tmp_path, settings)
    site.import_rows(TEXT, 0)
    assert site.get_hold_notice() is None
    for _ in range(4):
        site.import_rows(EXAMPLE, 0)
    assert "s0 trains on examples and holds none out" in (site.get_hold_notice() or "")
    site.import_rows(EXAMPLE, 0.5)
    assert site.get_hold_notice() is None


def test_share_between_measurements_covers_all_training_units_and_is_paid_once(tmp_path):
    site = MeasuringSite(tmp_path, PRIVATE)
    for _ in range(3):
        site.import_rows(EXAMPLE, 0)
    share = site.measure_version(SHARE_PLAN).example_share
    assert share.value > 0.3
    cost = PrivacyBudget(tmp_path / "b").get_spent_cost("training", PRIVATE.privacy)
    assert site.measure_version().comparison is not None
    assert site.measure_version(SHARE_PLAN).example_share == share
    assert PrivacyBudget(tmp_path / "b").get_spent_cost("training", PRIVATE.privacy) == cost > 0
