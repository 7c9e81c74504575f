"""The check of a staged diff, which needs no weights."""

import numpy as np
import pytest

from parallax_walk.adapter.update import Update
from parallax_walk.adapter.update_codec import encode_detached_update
from parallax_walk.engine.log.diff_summary import summarize_diff
from parallax_walk.errors import ConfigurationError


def test_diff_of_an_unknown_larger_run_gets_no_verdict():
    parameter_count = 200_000
    diff = encode_detached_update(Update(np.ones(parameter_count, np.int8), 0.5), parameter_count)
    with pytest.raises(ConfigurationError, match="no known run"):
        summarize_diff(diff, parameter_count // 4)
    assert summarize_diff(diff, parameter_count).parameter_count == parameter_count
