"""The feedback that keeps the mean age of updates at the lookahead depth."""

import pytest

from parallax_walk.protocol.records import Ancestor, Visit, Voter, create_genesis_record
from parallax_walk.walk.mean_age import get_start_age, sum_excess_age

DEPTH = 18


@pytest.mark.parametrize(("slow_age", "expected_mean"), [(18, 18), (50, 18), (100, 20.4)])
def test_other_sites_make_up_for_old_weights_by_half_the_depth(slow_age, expected_mean):
    record, ages = create_genesis_record(b"", b"", (Voter(0, 0),)).replace_fields(step=100), []
    for index in range(1600):
        ages.append(get_start_age(record, DEPTH) if index % 8 else slow_age)
        visit = Visit(0, 1, 1, 0.0, None, None, Ancestor(record.step - ages[-1], b"", ages[-1]))
        record = record.replace_fields(excess_age=sum_excess_age(record, visit, DEPTH))
    assert sum(ages[800:]) / 800 == pytest.approx(expected_mean, abs=0.2)
