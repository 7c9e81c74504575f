"""The values of the protocol state that earlier state formats lack."""

from msgspec.structs import replace

from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.rejoin import Identity
from parallax_walk.protocol.state import WitnessState


def add_identity(acceptor: AcceptorState, store_id: int) -> tuple[AcceptorState, Identity]:
    """In state format 1, a site voted under its store id."""
    return replace(acceptor, accepted_position=acceptor.chain.tail.position), Identity(store_id)


def create_witness_state(acceptor: AcceptorState) -> WitnessState:
    """Up to state format 7, every certificate was final."""
    committed = acceptor.chain.get_prefix(1)
    return WitnessState(committed, committed)
