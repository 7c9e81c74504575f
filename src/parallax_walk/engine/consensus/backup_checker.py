"""Rereading the files for which this site has sent receipts, while saves depend on them.

A damaged or missing file counts as a failed read, after which the site revokes its receipts.
"""

import math
from typing import NamedTuple

from parallax_walk.engine.context import Context
from parallax_walk.engine.log.backup_messages import BackupCheckRequest
from parallax_walk.engine.weights.files import WeightFiles
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.records import compute_hash

# The checks take at most this share of the time.
MAX_BUSY_SHARE = 0.2


class _Receipt(NamedTuple):
    step: int
    # None for complete weights.
    diff_hash: bytes | None


class BackupChecker:
    def __init__(self, context: Context, files: WeightFiles) -> None:
        self._context = context
        self._files = files
        self._receipts: dict[bytes, _Receipt] = {}
        # Infinite while a check runs.
        self._next_check_at = -math.inf
        context.network.subscribe(BackupCheckRequest, self._receive_request)

    def add_receipt(self, step: int, weights_hash: bytes, diff_hash: bytes | None) -> None:
        bases = self._files.get_bases()
        self._receipts = {key: item for key, item in self._receipts.items() if key in bases}
        self._receipts[weights_hash] = _Receipt(step, diff_hash)

    def _receive_request(self, origin: int, request: BackupCheckRequest) -> None:
        if (now := self._context.get_time()) >= self._next_check_at:
            self._next_check_at = math.inf
            receipts = self._receipts.items()
            self._check_files([x for x in receipts if x[1].step >= request.min_step], now)

    def _check_files(self, receipts: list[tuple[bytes, _Receipt]], started_at: float) -> None:
        """Check the last of `receipts` whose file is still stored, and then the earlier ones."""
        context, files = self._context, self._files
        while receipts and receipts[-1][0] not in files.get_bases():
            receipts.pop()
        if not receipts:
            self._next_check_at = started_at + (context.get_time() - started_at) / MAX_BUSY_SHARE
            return
        weights_hash, receipt = receipts.pop()

        def continue_check(result: object) -> None:
            context.host.clock.call_later(0, lambda: self._check_files(receipts, started_at))

        def compare_diff(result: list[bytes] | ParallaxError) -> None:
            is_damaged = isinstance(result, list) and compute_hash(result[0]) != receipt.diff_hash
            # A snapshot may have replaced the diff meanwhile.
            if is_damaged and files.get_bases().get(weights_hash):
                files.record_damage(weights_hash)
            continue_check(result)

        if weights_hash in files:
            files.load(weights_hash, continue_check, reads_all_files=True)
        elif receipt.diff_hash is not None and files.has_diff(weights_hash):
            files.read_blobs([weights_hash], compare_diff)
        else:
            continue_check(None)
