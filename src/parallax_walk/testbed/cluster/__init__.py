"""A cluster of real node processes."""

from typing import Any


def __getattr__(name: str) -> Any:
    """Export `LocalCluster` lazily, so that forked nodes do not inherit its imports."""
    if name != "LocalCluster":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from parallax_walk.testbed.cluster.local import LocalCluster

    return LocalCluster
