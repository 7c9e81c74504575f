"""The files that the sources of a rebuild have failed to deliver, and when to ask again."""

from collections.abc import Mapping, Set
from typing import NamedTuple

from parallax_walk.engine.context import Context
from parallax_walk.protocol.records import Holder

# The wait before a process is asked for the same file again. It doubles with each failure.
MIN_RETRY_INTERVAL_S, MAX_RETRY_INTERVAL_S = 5.0, 120.0
# A recovery that lacks the newest weights waits this long for a site that has just stopped.
RETURN_TIMEOUT_S = 30.0


class _Failure(NamedTuple):
    attempt_count: int
    retry_at: float


class SourceFailures:
    """A failure counts against one process, so a site that has restarted is asked at once."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._failures: dict[tuple[Holder, bytes], _Failure] = {}
        # By site, the time of its last failure, which includes being unreachable.
        self._failure_times: dict[int, float] = {}
        self._is_recovering = False

    def record_failure(self, site: int, weights_hash: bytes) -> None:
        topology, now = self._context.topology, self._context.get_time()
        self._failure_times[site] = now
        if site not in topology.get_view().reachable:
            return
        key = topology.get_holder(site), weights_hash
        count = self._failures[key].attempt_count if key in self._failures else 0
        interval_s = min(MIN_RETRY_INTERVAL_S * 2.0 ** min(count, 8), MAX_RETRY_INTERVAL_S)
        interval_s = MAX_RETRY_INTERVAL_S if count and self._is_recovering else interval_s
        self._failures[key] = _Failure(count + 1, now + interval_s)

    def clear_failures(self, is_recovering: bool = False) -> None:
        """With `is_recovering`, each file gets one retry, so that the plan is ready in time."""
        self._is_recovering = is_recovering
        self._failures.clear()
        self._failure_times.clear()

    def list_failed_files(self) -> set[tuple[int, bytes]]:
        """Return the site and hash of each file that is not requested at present."""
        return {(holder.site, item) for holder, item in self._select_current_failures()}

    def list_failed_sites(self) -> set[int]:
        absent = self._failure_times.keys() - self._context.topology.get_view().reachable
        return absent | {site for site, _ in self.list_failed_files()}

    def is_retry_pending(self) -> bool:
        """Return whether a source may be restarting, or has failed only once to deliver a file."""
        is_first = any(item.attempt_count == 1 for item in self._select_current_failures().values())
        return is_first or _is_return_awaited(self._context, self._failure_times)

    def _select_current_failures(self) -> dict[tuple[Holder, bytes], _Failure]:
        topology, now = self._context.topology, self._context.get_time()
        return {
            key: item
            for key, item in self._failures.items()
            if now < item.retry_at and topology.get_holder(key[0].site) == key[0]
        }


class Departures:
    """The sites that became unreachable after a recovery had fenced this one."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._reachable: Set[int] = frozenset()
        self._times: dict[int, float] = {}

    def observe_sites(self, is_fenced: bool) -> None:
        reachable = self._context.topology.get_view().reachable
        if is_fenced and reachable is not self._reachable:
            self._times |= dict.fromkeys(self._reachable - reachable, self._context.get_time())
        self._reachable = reachable

    def is_return_awaited(self) -> bool:
        return _is_return_awaited(self._context, self._times)


def _is_return_awaited(context: Context, times: Mapping[int, float]) -> bool:
    min_time, view = context.get_time() - RETURN_TIMEOUT_S, context.topology.get_view()
    return any(
        time > min_time and site in view.members and site not in view.durable
        for site, time in times.items()
    )
