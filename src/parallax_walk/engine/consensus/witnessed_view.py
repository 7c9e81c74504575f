"""The replica as versions, reads and the ledger see it: without records that can be abandoned."""

from typing import Any, cast

from parallax_walk.engine.replica_view import CommitListener, ReplicaView
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.records import Record


class _WitnessedView:
    def __init__(self, replica: ReplicaView) -> None:
        self._replica = replica

    def __getattr__(self, name: str) -> Any:
        return getattr(self._replica, name)

    @property
    def anchor(self) -> Record:
        return self._replica.witnessed.anchor

    @property
    def committed(self) -> Chain:
        return self._replica.witnessed

    def add_commit_listener(self, listener: CommitListener) -> None:
        self._replica.add_witness_listener(listener)


def create_witnessed_view(replica: ReplicaView) -> ReplicaView:
    """Return a view of `replica` in which a record is committed once it is witnessed."""
    return cast(ReplicaView, _WitnessedView(replica))
