"""Limits what a failure that repeats can cost. See journal/repeated-failures.md."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from parallax_walk.errors import WorkerError
from parallax_walk.storage.companion_files import get_companion_path

ATTEMPTS_SUFFIX = ".attempts.json"
# After this many charged visits without a commit, the next one waits for the first delay. Each
# further one multiplies the delay by the factor, up to the maximum.
MAX_IMMEDIATE_COUNT, FIRST_DELAY_S, DELAY_FACTOR, MAX_DELAY_S = 3, 10.0, 6, 6 * 3600
# After this many, the site sends only probes, which read no note, until one is committed.
MAX_CHARGED_COUNT = 8


class UncommittedVisitsError(WorkerError):
    """The site starts no private visit for `remaining_s`."""

    def __init__(self, message: str, remaining_s: float) -> None:
        super().__init__(message)
        self.remaining_s = remaining_s


class _Attempts(msgspec.Struct):
    """The private visits at one data position, which only a commit advances."""

    data_position: int = 0
    charged_count: int = 0
    charged_at: float = 0.0
    is_unfinished: bool = False
    # Whether the last visit was a probe. `charged_at` is then its start.
    is_probe: bool = False


class Attempt(NamedTuple):
    """The fields are those of `VisitRequest`."""

    defers_charge: bool = False
    is_probe: bool = False


@contextlib.contextmanager
def record_attempt(budget_path: Path, data_position: int) -> Iterator[Attempt]:
    """Run a private visit in the block, or raise UncommittedVisitsError.

    `defers_charge` is set if the previous visit gave no update, in this process or an earlier one.
    """
    path, attempts = get_companion_path(budget_path, ATTEMPTS_SUFFIX), _Attempts()
    with contextlib.suppress(OSError, msgspec.DecodeError):
        attempts = msgspec.json.decode(path.read_bytes(), type=_Attempts)
    if attempts.data_position != data_position:
        # A fault can spare probes, so a committed one permits only one charged visit.
        charged_count = MAX_CHARGED_COUNT - 1 if attempts.is_probe else 0
        attempts = _Attempts(data_position, charged_count, is_unfinished=attempts.is_unfinished)
    if (excess_count := attempts.charged_count - MAX_IMMEDIATE_COUNT) >= 0:
        delay_s = FIRST_DELAY_S * min(DELAY_FACTOR**excess_count, MAX_DELAY_S / FIRST_DELAY_S)
        if 0 < (remaining_s := attempts.charged_at + delay_s - time.time()) <= delay_s:
            raise UncommittedVisitsError(
                f"the last {attempts.charged_count} visits were charged to the privacy budget and "
                f"never committed, so the site tries again {delay_s:.0f} s after the last try; "
                f"find the cause in the log, and delete {path} to train sooner",
                remaining_s,
            )
    if attempts.charged_count >= MAX_CHARGED_COUNT:
        attempts.is_probe, attempts.charged_at = True, time.time()
        _store_attempts(path, attempts, is_charged=False)
        yield Attempt(is_probe=True)
        return
    defers_charge, attempts.is_unfinished = attempts.is_unfinished, True
    _store_attempts(path, attempts, is_charged=not defers_charge)
    yield Attempt(defers_charge)
    attempts.is_unfinished = False
    _store_attempts(path, attempts, is_charged=defers_charge)


def _store_attempts(path: Path, attempts: _Attempts, is_charged: bool) -> None:
    if is_charged:
        attempts.charged_count, attempts.charged_at = attempts.charged_count + 1, time.time()
    # The charge reports an unwritable directory.
    with contextlib.suppress(OSError):
        path.write_bytes(msgspec.json.encode(attempts))
