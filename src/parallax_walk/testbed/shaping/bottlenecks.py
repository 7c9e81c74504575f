"""Rate caps as virtual clocks in memory that forked proxy workers share."""

import mmap
import multiprocessing

LOCK_COUNT = 256
# A clock that is behind by less than this keeps its position. Otherwise a short message would
# move it to the present and erase the share of a backlogged flow whose timer is about to fire.
# It is also the largest burst, in seconds at the capped rate, that several flows can send.
MAX_CLOCK_LAG_S = 0.004


class Bottlenecks:
    """Each bottleneck stores the time at which it has transmitted all bytes reserved so far."""

    def __init__(self, rates_mbit_s: list[float]) -> None:
        self.bytes_per_s = [rate * 1e6 / 8 for rate in rates_mbit_s]
        self._clocks = memoryview(mmap.mmap(-1, 8 * max(len(rates_mbit_s), 1))).cast("d")
        context = multiprocessing.get_context("fork")
        self._locks = [context.Lock() for _ in range(LOCK_COUNT)]

    def reserve_bytes(self, indexes: tuple[int, ...], size: int, ready_time: float) -> float:
        """Return when `size` bytes, available from `ready_time`, have passed all bottlenecks.

        Bottlenecks in series transmit concurrently, as they do for a train of packets, so the
        result is the latest of their completion times and not the sum of their durations.
        """
        departure_time = ready_time
        for index in indexes:
            duration_s = size / self.bytes_per_s[index]
            # These are C functions, unlike the methods of a `with` statement.
            lock = self._locks[index % LOCK_COUNT]
            lock.acquire()
            start_time = self._clocks[index]
            if start_time < ready_time - MAX_CLOCK_LAG_S:
                start_time = ready_time
            self._clocks[index] = start_time + duration_s
            lock.release()
            departure_time = max(departure_time, max(start_time, ready_time) + duration_s)
        return departure_time
