"""Whether the token moves so fast that a millisecond in each slot lowers the rate."""

from parallax_walk.protocol.records import Record

MAX_FAST_INTERVAL_MS = 50


def is_fast_walk(tail: Record) -> bool:
    return 0 < tail.typical_interval_ms <= MAX_FAST_INTERVAL_MS
