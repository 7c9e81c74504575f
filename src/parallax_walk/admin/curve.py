"""The learning curve that a ledger holds, as a TensorBoard run."""

from pathlib import Path
from typing import NamedTuple

from tensorboardX.proto.event_pb2 import Event
from tensorboardX.record_writer import RecordWriter
from tensorboardX.summary import scalar

from parallax_walk.config.signed_manifest import decode_unverified_manifest
from parallax_walk.engine.versions.review import (
    get_loss_source,
    get_measured_initial,
    list_comparable_sources,
)
from parallax_walk.serving.client import Client
from parallax_walk.serving.wire import MAX_LEDGER_PAGE_SIZE

EVENT_FILE_NAME = "events.out.tfevents.parallax"


class CurvePoint(NamedTuple):
    tag: str
    step: int
    value: float
    walk_time_s: float


def list_curve_points(client: Client) -> list[CurvePoint]:
    """Return each value once, from the first record that has it.

    Losses and accuracies of versions come only from the current loss source.
    """
    source = get_loss_source(decode_unverified_manifest(client.get_signed_manifest()))
    points: dict[tuple[str, int], CurvePoint] = {}
    first_slot, last_slot = 0, client.get_status().slot
    sources = [source]
    for record in client.read_ledger(last_slot, 1):
        sources = list_comparable_sources(record.review, source)
    while first_slot <= last_slot and (
        records := client.read_ledger(first_slot, MAX_LEDGER_PAGE_SIZE)
    ):
        first_slot = records[-1].slot + 1
        for record in records:
            review, visit = record.review, record.visit
            values = [
                (f"version/{name}", item.step, value)
                for item in (get_measured_initial(record), record.published)
                if item and item.loss_source in sources
                for name, value in (("loss", item.held_out_loss), ("accuracy", item.accuracy))
            ]
            values += [(f"held/{item.cause}", item.step, item.value) for item in review.held]
            if visit is not None:
                values.append(("visit/training_loss", record.step, visit.loss))
                values.append(("visit/held_out_loss", record.step, visit.held_out_loss))
            for tag, step, value in values:
                if value is not None:
                    point = CurvePoint(tag, step, value, record.walk_time_ms / 1000)
                    points.setdefault((tag, step), point)
    return sorted(points.values(), key=lambda point: point.step)


def write_tensorboard_run(directory: Path, points: list[CurvePoint], end_time: float) -> None:
    """The ledger has no dates, so wall times are walk times that end at `end_time`."""
    directory.mkdir(parents=True, exist_ok=True)
    start_time = end_time - max((point.walk_time_s for point in points), default=0.0)
    writer = RecordWriter(str(directory.resolve() / EVENT_FILE_NAME))
    writer.write(Event(wall_time=start_time, file_version="brain.Event:2").SerializeToString())
    for tag, step, value, walk_time_s in points:
        event = Event(wall_time=start_time + walk_time_s, step=step, summary=scalar(tag, value))
        writer.write(event.SerializeToString())
    writer.close()
