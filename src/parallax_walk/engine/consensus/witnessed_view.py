"""The replica as versions, reads and the ledger see it: without records that can be abandoned."""

from operator import attrgetter
from typing import Any

from parallax_walk.engine.replica_view import ReplicaView


def _forward_attribute(path: str) -> Any:
    return property(attrgetter(f"_replica.{path}"))


class _WitnessedView:
    def __init__(self, replica: ReplicaView) -> None:
        self._replica = replica
        self.writer = replica.writer
        self.add_commit_listener = self.add_witness_listener = replica.add_witness_listener
        self.set_listed_versions = replica.set_listed_versions
        self.may_publish = replica.may_publish

    # A `__getattr__` would slow down the access to every attribute.
    anchor = _forward_attribute("witnessed.anchor")
    committed = witnessed = _forward_attribute("witnessed")
    latest = _forward_attribute("latest")
    fork = _forward_attribute("fork")
    is_caught_up = _forward_attribute("is_caught_up")
    has_rejoined = _forward_attribute("has_rejoined")
    has_left_fork = _forward_attribute("has_left_fork")
    alarm = _forward_attribute("alarm")


def create_witnessed_view(replica: ReplicaView) -> ReplicaView:
    """Return a view of `replica` in which a record is committed once it is witnessed."""
    return _WitnessedView(replica)
