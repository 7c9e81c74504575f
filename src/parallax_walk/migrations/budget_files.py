"""Formats 1 to 3 of the privacy budget file and its copies, which releases up to 0.5.0 wrote."""

from collections.abc import Callable
from typing import Any

import msgspec

from parallax_walk.errors import CorruptDataError
from parallax_walk.migrations.spending import Account, Spending, convert_to_step_offset
from parallax_walk.protocol.records import compute_hash
from parallax_walk.protocol.reservations import FiniteFloat, Order, SplitName, UnknownCause
from parallax_walk.training.privacy.history import (
    BoundKey,
    Declaration,
    DeclarationState,
    ExampleShare,
    History,
    Mechanism,
    convert_to_bounds,
)

_COPY_PREFIX_3, _CHECKSUM_SIZE = b"parallax-budget-3\n", 8
_DeclaredCosts = tuple[tuple[tuple[int, Account], float], ...]


class _Format3History(msgspec.Struct):
    charges: dict[tuple[int, Mechanism], int] = {}
    # Its `runs` are those of which the other sites knew more releases than `charges` did.
    spending: Spending = msgspec.field(default_factory=Spending)
    token_position: int = 0
    # While the first is greater, a declaration accounts for the token's uncharged steps.
    waiver_count: int = 0
    expired_waiver_count: int = 0
    run_id: int = 0
    restored_run_id: int = 0
    declared_run_id: int = 0
    verified_run_id: int = 0
    lost_state_run_id: int = 0
    declaration: tuple[int, DeclarationState, float, float, int, _DeclaredCosts] | None = None
    generations: dict[bytes, int] = {}
    example_share: ExampleShare = ExampleShare()
    legacy_recovery_run_id: int = 0

    def convert_to_history(self) -> History:
        spending = self.spending
        history = History(
            self.charges,
            data_position=spending.data_position,
            token_position=self.token_position,
            visit_count=spending.visit_count,
            # A bound covers the runs before it, so later charges need a later run.
            run_id=max(self.run_id, spending.last_run_id + 1),
            verified_run_id=self.verified_run_id,
            restored_run_id=max(self.restored_run_id, self.lost_state_run_id),
            step_offsets={key: convert_to_step_offset(n) for key, n in self.generations.items()},
            declaration=self._convert_declaration(),
            example_share=self.example_share,
            guarantee=spending.guarantee,
        )
        totals = spending.compute_totals(self.charges)
        history.add_bounds(convert_to_bounds(totals, spending.last_run_id))
        if self.legacy_recovery_run_id:
            history.unverified_run = self.legacy_recovery_run_id, UnknownCause.UNRECORDED_PERIOD
        has_waiver = self.waiver_count > self.expired_waiver_count
        if self.token_position > spending.data_position and not has_waiver:
            history.incomplete_run_id = history.run_id = history.run_id + 1
        return history

    def _convert_declaration(self) -> Declaration:
        if self.declaration is None:
            return Declaration()
        run_id, state, epsilon, delta, marker_time_ns, costs = self.declaration
        is_pending = run_id == self.declared_run_id > self.verified_run_id
        if not is_pending and state is not DeclarationState.REJECTED:
            state = DeclarationState.FINAL
        bounds = tuple((BoundKey(item, split, order), n) for (item, (order, split)), n in costs)
        return Declaration(run_id, state, epsilon, delta, marker_time_ns, bounds)


class _Format2History(msgspec.Struct, forbid_unknown_fields=True):
    """The contents of formats 1 and 2, which have no runs and no checksum."""

    charges: dict[Mechanism, int]
    declarations: dict[tuple[SplitName, Order], FiniteFloat]
    data_position: int
    token_position: int = 0
    waiver_count: int = 0
    expired_waiver_count: int = 0

    def convert_to_history(self) -> History:
        if not all(
            1e-3 < noise < 1e9 and 0 < rate <= 1 and count > 0
            for (_, noise, rate), count in self.charges.items()
        ):
            raise CorruptDataError("a charge has a number outside its range")
        declarations = {
            (0, (order, split)): cost for (split, order), cost in self.declarations.items()
        }
        release_count = sum(count for key, count in self.charges.items() if key.split == "training")
        # Both numbers are upper bounds of the private visits.
        visit_count = min(release_count, self.data_position)
        return _Format3History(
            {(0, mechanism): count for mechanism, count in self.charges.items()},
            Spending(self.data_position, declarations=declarations, visit_count=visit_count),
            self.token_position,
            self.waiver_count,
            self.expired_waiver_count,
        ).convert_to_history()


def decode_old_copy(data: bytes) -> History:
    if not data.startswith(_COPY_PREFIX_3):
        return msgspec.msgpack.decode(data, type=_Format2History).convert_to_history()
    data = data.removeprefix(_COPY_PREFIX_3)
    return _decode_format_3(data[_CHECKSUM_SIZE:], data[:_CHECKSUM_SIZE])


def read_old_database(format_version: int, select_rows: Callable[[str], list[Any]]) -> History:
    """`select_rows` returns the rows of a table."""
    charges = select_rows("charges")
    declarations = select_rows("declarations") if format_version > 1 else []
    if format_version == 3:
        [(fields, checksum)] = select_rows("history")
        # The checksum covers only the fields that the writer had, so they get no type yet.
        values = msgspec.msgpack.decode(fields)
        values["charges"] = {(run_id, tuple(key)): count for *key, count, run_id in charges}
        values["spending"][Spending.__struct_fields__.index("declarations")] = {
            (run_id, (order, split)): cost for split, order, cost, run_id in declarations
        }
        return _decode_format_3(msgspec.msgpack.encode(values), checksum)
    values = dict(
        select_rows("counters") if format_version > 1 else [],
        charges={tuple(key): count for *key, count in charges},
        declarations={tuple(key): cost for *key, cost in declarations},
        data_position=max((position for [position] in select_rows("progress")), default=0),
    )
    return msgspec.convert(values, _Format2History).convert_to_history()


def _decode_format_3(data: bytes, checksum: bytes) -> History:
    if compute_hash(data)[:_CHECKSUM_SIZE] != checksum:
        raise CorruptDataError("its checksum does not match")
    return msgspec.msgpack.decode(data, type=_Format3History).convert_to_history()
