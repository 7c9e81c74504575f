"""What one site has sent and logged, and what its disk would have kept at each moment."""

import json
import math
from bisect import bisect_right
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from benchmarks.faults.fsyncs.budget_file import BudgetTimeline
from benchmarks.faults.fsyncs.disk import Disk
from benchmarks.faults.fsyncs.trace import SystemCall, read_system_calls
from benchmarks.faults.fsyncs.traced_node import MESSAGE_PREFIX
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.engine.messages import decode_message
from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.messages import Message
from parallax_walk.protocol.reservation_table import TableState
from parallax_walk.protocol.state import WitnessState
from parallax_walk.storage import layout


class StoredState(NamedTuple):
    acceptor: AcceptorState
    witness: WitnessState
    batch_ids: set[int]


class Output(NamedTuple):
    """A message to other sites, or a log event."""

    time: float
    process_index: int
    content: Message | dict[str, Any]


class Timeline:
    def __init__(
        self,
        trace_directory: Path,
        config: NodeConfig,
        genesis_hash: bytes,
        worker_calls: Iterable[SystemCall],
    ) -> None:
        self.outputs: list[Output] = []
        self.states: list[tuple[float, StoredState]] = []
        # By weights hash, when the disk first had its file, and first had all that rebuilds it.
        self.file_times: dict[bytes, float] = {}
        self.weights_times = {genesis_hash: -math.inf}
        self.fsync_count = 0
        self._genesis_hash = genesis_hash
        state_directory, calls = Path(config.state_directory), list(worker_calls)
        for index, directory in enumerate(sorted(trace_directory.iterdir())):
            calls += self._add_process(index, directory, Disk(state_directory, directory / "state"))
        self.budget = BudgetTimeline(Path(config.notes.privacy_budget_file), calls)

    def get_state(self, time: float) -> StoredState | None:
        index = bisect_right(self.states, time, key=lambda item: item[0])
        return self.states[index - 1][1] if index else None

    def has_file(self, weights_hash: bytes, time: float) -> bool:
        return self.file_times.get(weights_hash, math.inf) <= time

    def has_weights(self, weights_hash: bytes, time: float) -> bool:
        return self.weights_times.get(weights_hash, math.inf) <= time

    def _add_process(self, index: int, directory: Path, disk: Disk) -> list[SystemCall]:
        """Return the calls of the process."""
        self._add_state(int(directory.name) / 1e9, disk)
        self._add_weights(int(directory.name) / 1e9, disk)
        calls = list(read_system_calls(directory / "trace"))
        for call in calls:
            if call.name == "write" and (content := _decode_output(call.arguments[1])):
                self.outputs.append(Output(call.started_at, index, content))
            elif part := disk.apply_call(call):
                (self._add_state if part == "database" else self._add_weights)(call.ended_at, disk)
            self.fsync_count += call.is_sync
        return calls

    def _add_state(self, time: float, disk: Disk) -> None:
        values = disk.read_values()
        if layout.ACCEPTOR_KEY not in values:
            return
        table = TableState()
        if value := values.get(layout.RESERVATIONS_KEY):
            table, _ = msgspec.msgpack.decode(value, type=tuple[TableState, int])
        state = StoredState(
            msgspec.msgpack.decode(values[layout.ACCEPTOR_KEY], type=AcceptorState),
            msgspec.msgpack.decode(values[layout.WITNESS_KEY], type=WitnessState),
            {*table.parent_ids, *table.complete_ids},
        )
        self.states.append((time, state))

    def _add_weights(self, time: float, disk: Disk) -> None:
        results_by_base: dict[bytes | None, list[bytes]] = {}
        for weights_hash, base_hash in filter(None, map(layout.parse_blob_name, disk.list_blobs())):
            self.file_times.setdefault(weights_hash, time)
            results_by_base.setdefault(base_hash, []).append(weights_hash)
        # The weights of step 0 follow from the manifest.
        pending = [self._genesis_hash, *results_by_base.pop(None, ())]
        while pending:
            self.weights_times.setdefault(pending[-1], time)
            pending += results_by_base.pop(pending.pop(), ())


def _decode_output(data: bytes) -> Message | dict[str, Any] | None:
    if data.startswith(MESSAGE_PREFIX):
        return decode_message(data.removeprefix(MESSAGE_PREFIX))
    return json.loads(data) if data.startswith(b'{"time":') else None
