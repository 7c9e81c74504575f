"""The part of the token that describes the walk: the route, the round and the data positions."""

from dataclasses import dataclass, field, replace
from enum import IntEnum
from functools import lru_cache
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
import zstandard

from parallax_walk.errors import CorruptDataError
from parallax_walk.protocol.records import Holder
from parallax_walk.walk.region_skew import SkewEstimate

ROUTE_LENGTH = 16
# Release 0.5.0 lengthened the route up to this.
MAX_ROUTE_LENGTH = 96
MAX_PENALTY_COUNT = 32
MAX_SITE_COUNT = 1 << 16
POSITION_SIZE = 8


_Count = Annotated[int, msgspec.Meta(ge=0)]
_SiteIndex = Annotated[int, msgspec.Meta(ge=0, lt=MAX_SITE_COUNT)]
_SiteMask = Annotated[bytes, msgspec.Meta(max_length=MAX_SITE_COUNT // 8)]


class Tour(NamedTuple):
    """What `tour.draw_tour` needs besides the manifest, for the rounds from `first_round` on."""

    first_round: _Count
    seed: _Count
    site_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_SITE_COUNT)]
    # The mean number of consecutive turns in one region.
    run_length: Annotated[float, msgspec.Meta(ge=1, le=MAX_SITE_COUNT)]


class Penalty(NamedTuple):
    """The debt of a process that has delayed the token, in the walk's time. See `penalties`."""

    holder: Holder
    paid_at_ms: _Count
    excluded_until_ms: _Count


class Evidence(IntEnum):
    """What shows that the delays of a site are its own."""

    # They arose within its visits.
    VISIT = 0
    # They recur in turn after turn, and at no other site.
    REPETITION = 1
    # Only a fault that it advertises. Without one it is on the route.
    FAULT = 2


class Exclusion(NamedTuple):
    """What ends the time off the route earlier than the site's `Penalty` states."""

    site: _SiteIndex
    evidence: Evidence = Evidence.VISIT
    # The last round in which the site was charged, lost its turn or was off the route.
    last_round: _Count = 0
    # 0 while the site is on the route.
    first_slot: _Count = 0


@dataclass(frozen=True, slots=True)
class WalkState:
    """`route[0]` holds the next slot, and `route_rounds[i]` is the round of `route[i]`.

    Bit i of `planned` is set once site i has had its turn, or has one on the route, in the round
    of `route[-1]`. All other sites are pending, including sites appended to the manifest later.
    `region_run_length` counts the consecutive visits in the region of `route[-1]` that end there.
    `data_positions` holds a little-endian uint64 per site; sites past its end are at position 0.
    """

    route: tuple[int, ...] = ()
    route_rounds: tuple[int, ...] = ()
    planned: int = 0
    region_run_length: int = 0
    data_positions: bytes = b""
    skew: SkewEstimate = field(default_factory=SkewEstimate)
    # The current tour, and the next if it is planned. Empty without lookahead.
    tours: tuple[Tour, ...] = ()
    # See walk/slowdowns.py. Sites past the end have level 0.
    slowdown_levels: bytes = b""
    typical_turnaround_ms: int = 0
    penalties: tuple[Penalty, ...] = ()
    # Rises with each unexpected pass, and falls with each update. See walk/slowdowns.py.
    pass_load: int = 0
    # As `data_positions`, in visits. Empty until a paced walk has had a visit of several steps.
    visit_counts: bytes = b""
    exclusions: tuple[Exclusion, ...] = ()
    # Masks of the sites that have reported a result for their next turn, and of those whose last
    # turn was a pass. Both only affect speed. See walk/ready_sites.py.
    ready_sites: int = 0
    passed_sites: int = 0
    # The encoded fields that a later release has appended, which every holder passes on.
    unknown_fields: tuple[bytes, ...] = ()

    @property
    def round(self) -> int:
        """The round of `route[0]`. The first round is 1, and the initial state has 0."""
        return self.route_rounds[0] if self.route_rounds else 0


class _EncodedState(msgspec.Struct, array_like=True):
    round: _Count
    route: Annotated[tuple[_SiteIndex, ...], msgspec.Meta(max_length=MAX_ROUTE_LENGTH)]
    round_offsets: tuple[_Count, ...]
    planned: _SiteMask
    region_run_length: _Count
    compressed_positions: bytes
    # Absent before release 0.4.0.
    skew: SkewEstimate = SkewEstimate()
    # Ignored. Release 0.5.0 had late sites, visit times and the size of a diff in these positions.
    reserved_1: Any = None
    reserved_2: Any = None
    reserved_3: Any = None
    tours: Annotated[tuple[Tour, ...], msgspec.Meta(max_length=2)] = ()
    compressed_levels: bytes = b""
    typical_turnaround_ms: _Count = 0
    penalties: Annotated[tuple[Penalty, ...], msgspec.Meta(max_length=MAX_PENALTY_COUNT)] = ()
    pass_load: _Count = 0
    compressed_visit_counts: bytes = b""
    # These are omitted while they are empty and last. Release 0.6.0 passes them on unchanged.
    exclusions: Annotated[tuple[Exclusion, ...], msgspec.Meta(max_length=MAX_PENALTY_COUNT)] = ()
    ready_sites: _SiteMask = b""
    passed_sites: _SiteMask = b""


_REQUIRED_FIELD_COUNT = _EncodedState.__struct_fields__.index("exclusions")
_DECODER = msgspec.msgpack.Decoder(_EncodedState)
_FIELD_DECODER = msgspec.msgpack.Decoder(list[msgspec.Raw])
_COMPRESSOR = zstandard.ZstdCompressor(level=1)
_DECOMPRESSOR = zstandard.ZstdDecompressor()


def get_data_position(state: WalkState, site: int) -> int:
    """Return the number of training steps that `site` has contributed."""
    offset = site * POSITION_SIZE
    return int.from_bytes(state.data_positions[offset : offset + POSITION_SIZE], "little")


def add_steps(state: WalkState, site: int, step_count: int) -> WalkState:
    """Return `state` with the data position of `site` advanced by `step_count`."""
    return replace(state, data_positions=_add_count(state.data_positions, site, step_count))


def add_visit(state: WalkState, site: int, update_count: int) -> WalkState:
    """Count a visit, before its steps.

    The earlier counts, or else the positions, are scaled to the current run's `update_count`.
    """
    counts = np.frombuffer(state.visit_counts or state.data_positions, "<u8")
    if (total := int(counts.sum())) != update_count:
        # Rounding the running totals keeps the sum exact.
        counts = np.diff(np.rint(counts.cumsum() * (update_count / max(1, total))), prepend=0)
    return replace(state, visit_counts=_add_count(counts.astype("<u8").tobytes(), site, 1))


def _add_count(counts: bytes, site: int, increment: int) -> bytes:
    start, end = site * POSITION_SIZE, (site + 1) * POSITION_SIZE
    count = int.from_bytes(counts[start:end], "little") + increment
    return (
        counts[:start].ljust(start, b"\0") + count.to_bytes(POSITION_SIZE, "little") + counts[end:]
    )


def encode_walk_state(state: WalkState) -> bytes:
    """Return the wire form of `state`. Not thread-safe: the zstd contexts are shared."""
    if state == WalkState():
        return b""
    planned = _encode_mask(state.planned)
    first_round = state.round
    encoded = _EncodedState(
        first_round,
        state.route,
        tuple([route_round - first_round for route_round in state.route_rounds]),
        planned,
        state.region_run_length,
        _compress_counts(state.data_positions, planned, state.route),
        state.skew,
        tours=state.tours,
        compressed_levels=state.slowdown_levels and _COMPRESSOR.compress(state.slowdown_levels),
        typical_turnaround_ms=state.typical_turnaround_ms,
        penalties=state.penalties,
        pass_load=state.pass_load,
        compressed_visit_counts=state.visit_counts
        and _compress_counts(state.visit_counts, planned, state.route),
        exclusions=state.exclusions,
        ready_sites=_encode_mask(state.ready_sites),
        passed_sites=_encode_mask(state.passed_sites),
    )
    unknown_fields = map(msgspec.Raw, state.unknown_fields)
    fields = [*msgspec.structs.astuple(encoded), *unknown_fields]
    while len(fields) > _REQUIRED_FIELD_COUNT and not fields[-1]:
        fields.pop()
    return msgspec.msgpack.encode(fields)


def _encode_mask(mask: int) -> bytes:
    return mask.to_bytes((mask.bit_length() + 7) // 8, "little")


@lru_cache(maxsize=8)
def decode_walk_state(data: bytes) -> WalkState:
    """Invert `encode_walk_state`. Empty `data` is the initial state."""
    if not data:
        return WalkState()
    try:
        encoded = _DECODER.decode(data)
        if len(encoded.round_offsets) != len(encoded.route):
            raise ValueError("route and round_offsets differ in length")
        positions = _decompress_counts(encoded.compressed_positions, encoded)
        visit_counts = encoded.compressed_visit_counts and _decompress_counts(
            encoded.compressed_visit_counts, encoded
        )
        levels = encoded.compressed_levels and _decompress(encoded.compressed_levels, 1)
    except (msgspec.DecodeError, zstandard.ZstdError, ValueError) as error:
        raise CorruptDataError(f"walk state does not decode: {error}") from error
    return WalkState(
        encoded.route,
        tuple([encoded.round + offset for offset in encoded.round_offsets]),
        int.from_bytes(encoded.planned, "little"),
        encoded.region_run_length,
        positions,
        encoded.skew,
        encoded.tours,
        levels,
        encoded.typical_turnaround_ms,
        encoded.penalties,
        encoded.pass_load,
        visit_counts,
        encoded.exclusions,
        int.from_bytes(encoded.ready_sites, "little"),
        int.from_bytes(encoded.passed_sites, "little"),
        tuple(map(bytes, _FIELD_DECODER.decode(data)[len(encoded.__struct_fields__) :])),
    )


def _compress_counts(data: bytes, planned: bytes, route: tuple[int, ...]) -> bytes:
    counts = np.frombuffer(data, "<u8")
    ordered = counts.take(_get_position_order(planned, route, len(counts)))
    # Byte planes compress better than whole integers, and faster.
    return _COMPRESSOR.compress(ordered.view(np.uint8).reshape(-1, POSITION_SIZE).T.tobytes())


def _decompress_counts(data: bytes, encoded: _EncodedState) -> bytes:
    planes = np.frombuffer(_decompress(data, POSITION_SIZE), np.uint8)
    ordered = np.frombuffer(planes.reshape(POSITION_SIZE, -1).T.tobytes(), "<u8")
    counts = np.empty_like(ordered)
    counts[_get_position_order(encoded.planned, encoded.route, len(ordered))] = ordered
    return counts.tobytes()


def _decompress(data: bytes, size_per_site: int) -> bytes:
    size = zstandard.frame_content_size(data)
    if not 0 <= size <= MAX_SITE_COUNT * size_per_site:
        raise ValueError(f"an array of {size_per_site} bytes per site declares {size} bytes")
    return _DECOMPRESSOR.decompress(data)


def _get_position_order(planned: bytes, route: tuple[int, ...], site_count: int) -> np.ndarray:
    """Return the site indexes, with those that have trained in this round last.

    Sites on the same side mostly have equal data positions, which compress to two runs.
    """
    padded = planned.ljust((site_count + 7) // 8, b"\0")
    is_visited = np.unpackbits(np.frombuffer(padded, np.uint8), bitorder="little")[:site_count]
    is_visited.put([site for site in route if site < site_count], 0)
    return is_visited.argsort(kind="stable")
