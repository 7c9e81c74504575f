"""Members that never report do not make the other sites report more often."""

import pytest

from parallax_walk.engine.versions.verdict import judge_version
from parallax_walk.protocol.versions import (
    AbstentionCause,
    Comparison,
    Estimate,
    EvaluationReport,
    Measurement,
    Version,
)
from tests.evaluation.consortium_model import ConsortiumModel


@pytest.mark.parametrize("member_count", [3, 9, 600])
def test_pacing_of_three_training_sites_ignores_the_relays(member_count):
    model = ConsortiumModel(member_count, is_private=True)
    record = model.record.replace_fields(step=100, staged=Version(100, b"100", 0))
    comparison = Comparison(Estimate(4.0, 0.01), Estimate(-1.0, 0.01), budget_share=1 / 6)
    measurements = [Measurement(comparison)] * 3 + [Measurement(None, AbstentionCause.NO_NOTES)] * 9
    reports = [
        EvaluationReport(site, 0, item) for site, item in enumerate(measurements[:member_count])
    ]
    review, _ = judge_version(model.manifest, record, reports, trainable_count=3)
    assert review.next_measurement_step == int(100 * (6 / 5) ** 4)
