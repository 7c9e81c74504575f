"""Turning the outputs of a `Ready` into messages and events, once its state is on disk."""

from collections.abc import Iterable

from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import Promise, Votes
from parallax_walk.protocol.records import Record, encode_vote
from parallax_walk.protocol.replica import AcknowledgeSave, Output, SendPromise, SendVotes


def send_outputs(context: Context, outputs: Iterable[Output]) -> None:
    for output in outputs:
        match output:
            case SendVotes(destination, ballot, record_hashes):
                sign = context.host.signer.sign
                signatures = [(item, sign(encode_vote(item, ballot))) for item in record_hashes]
                context.network.send(destination, Votes(ballot, signatures))
            case SendPromise(destination, voter_id, acceptor):
                context.network.send(destination, Promise(voter_id, acceptor))
            case AcknowledgeSave(record, walk_round):
                context.log_event(_create_saved_event(context, record, walk_round))


def _create_saved_event(context: Context, record: Record, walk_round: int) -> events.Saved:
    visit = record.visit
    assert visit is not None
    return events.Saved(
        slot=record.slot,
        author=context.get_site_id(record.author),
        epoch=record.epoch,
        step=record.step,
        weights_hash=record.weights_hash.hex(),
        hops=record.hop_count,
        train_s=visit.train_s,
        step_count=visit.step_count,
        planned_step_count=visit.planned_step_count,
        loss=visit.loss,
        round=walk_round,
    )
