"""What a site's budget file would have kept at each moment. Its node and workers all write it."""

from bisect import bisect_right
from collections.abc import Iterable
from pathlib import Path

from benchmarks.faults.fsyncs.disk import Disk
from benchmarks.faults.fsyncs.trace import SystemCall
from parallax_walk.training.privacy.history import History
from parallax_walk.training.privacy.history_files import HistoryFiles


class BudgetTimeline:
    """The file must not exist before the first of `calls`. Its copies do not count."""

    def __init__(self, path: Path, calls: Iterable[SystemCall]) -> None:
        names = path.name, f"{path.name}-journal"
        paths = {str(path.parent), *(str(path.with_name(name)) for name in names)}
        own_calls = (call for call in calls if not paths.isdisjoint(call.list_paths()))
        disk = Disk(path.parent)
        self._histories: list[tuple[float, History]] = []
        for call in sorted(own_calls, key=lambda call: call.ended_at):
            disk.apply_call(call)
            if call.is_sync:
                # SQLite rolls a transaction back unless the deletion of its journal is synced.
                with disk.copy_synced_files(names) as directory:
                    history = HistoryFiles(directory / path.name, ()).read_history()
                self._histories.append((call.ended_at, history))

    def get_history(self, time: float) -> History:
        index = bisect_right(self._histories, time, key=lambda item: item[0])
        return self._histories[index - 1][1] if index else History()
