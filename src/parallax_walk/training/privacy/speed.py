"""This machine's measured speed, kept between workers because measuring it costs about a step."""

import contextlib
import math
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

MAX_AGE_S = 300.0
TOKEN_COUNT_TOLERANCE = 0.1


class _Measurement(msgspec.Struct, frozen=True):
    sequence_length: int
    token_count: float
    token_s: float
    measured_at: float
    run_id: int = 0


def get_token_s(
    path: Path,
    sequence_length: int,
    token_count: float,
    measure: Callable[[int, float], float],
    run_id: int = 0,
) -> float:
    """Return the seconds per token from `path` if they are recent, and otherwise `measure` them."""
    with contextlib.suppress(OSError, msgspec.DecodeError):
        stored = msgspec.json.decode(path.read_bytes(), type=_Measurement)
        is_same_step = stored.sequence_length == sequence_length and math.isclose(
            stored.token_count, token_count, rel_tol=TOKEN_COUNT_TOLERANCE
        )
        if (
            is_same_step
            and stored.run_id == run_id
            and 0 <= time.time() - stored.measured_at < MAX_AGE_S
        ):
            return stored.token_s
    token_s = measure(sequence_length, token_count)
    measurement = _Measurement(sequence_length, token_count, token_s, time.time(), run_id)
    with contextlib.suppress(OSError):
        path.write_bytes(msgspec.json.encode(measurement))
    return token_s
