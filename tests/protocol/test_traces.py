"""Runs each file in traces/. With REWRITE_TRACES=1 it writes the results into them instead."""

import os
from pathlib import Path

import pytest

from tests.protocol.trace_cluster import Cluster

TRACE_PATHS = sorted((Path(__file__).parent / "traces").glob("*.txt"))
INDENT = "    "


@pytest.mark.parametrize("path", TRACE_PATHS, ids=lambda path: path.stem)
def test_trace(path):
    cluster, expected, lines = Cluster(), path.read_text(), []
    for line in expected.splitlines():
        if not line.startswith(INDENT):
            lines.append(line)
            if line and not line.startswith("#"):
                lines += [INDENT + result for result in cluster.run_command(line)]
    actual = "\n".join(lines) + "\n"
    if os.environ.get("REWRITE_TRACES"):
        path.write_text(actual)
    else:
        assert actual == expected
