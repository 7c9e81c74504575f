"""The keys of stored values and the names of weight files."""

from collections.abc import Callable, Iterable
from enum import Enum
from typing import TypeVar

import msgspec

from parallax_walk.protocol.inventory import Origin, Provenance, WeightLabel
from parallax_walk.protocol.record_format_1 import wrap_records
from parallax_walk.protocol.steps import STEPS_PER_SECOND
from parallax_walk.protocol.versions import RunStart, Version

T = TypeVar("T")

ACCEPTOR_KEY = "acceptor"
WITNESS_KEY = "witness"
IDENTITY_KEY = "identity"
AUTHORED_KEY = "authored"
FORK_KEY = "fork"
MARKER_KEY = "marker"
ELECTIONS_KEY = "elections"
VERSIONS_KEY = "versions"
INVENTORY_KEY = "weight_inventory"
MANIFEST_KEY = "manifest"
# Release 0.5.0 wrote a value under this key at its first start.
UPGRADE_REMOVED_COUNT_KEY = "upgrade_removed_count"
# Has a value if a release before 0.5.0 created the state directory, or signed its manifest_file.
LEGACY_STATE_KEY = "legacy_state"
# A RestoreEvidence, or no bytes once the privacy budget files have recorded it.
PENDING_RESTORE_KEY = "pending_restore"
RESERVATIONS_KEY = "reservations"
REMOVAL_TIMES_KEY = "removal_times"
CONFLICTING_MANIFESTS_KEY = "rival_manifests"
MANIFEST_HISTORY_PREFIX = "manifest/"
# Up to release 0.2.0, the key of a manifest had no digest.
FIRST_MANIFEST_KEY_0_2_0 = f"{MANIFEST_HISTORY_PREFIX}{1:012d}"


class RestoreEvidence(Enum):
    # The state directory was restored or deleted.
    LOST_STATE = b"lost"
    # No node had run on the state directory, which is also true of a new site.
    UNUSED_STATE = b"unused"


def has_legacy_state(read_value: Callable[[str], bytes | None]) -> bool:
    """Return whether a release before 0.5.0 was the last to write what `read_value` reads."""
    later_keys = UPGRADE_REMOVED_COUNT_KEY, WITNESS_KEY
    return bool(read_value(MANIFEST_KEY)) and not any(map(read_value, later_keys))


def get_manifest_key(serial: int, digest: bytes) -> str:
    return f"{MANIFEST_HISTORY_PREFIX}{serial:012d}-{digest.hex()}"


def get_reservation_key(index: int) -> str:
    return f"{RESERVATIONS_KEY}/{index}"


def decode_stored(value: bytes, value_type: type[T]) -> T:
    """Decode a `value` that contains records, also if state format 1 stored them as flat arrays."""
    try:
        return msgspec.msgpack.decode(value, type=value_type)
    except msgspec.ValidationError:
        return msgspec.convert(wrap_records(msgspec.msgpack.decode(value)), value_type)


def decode_versions(value: bytes | None) -> list[Version]:
    return msgspec.msgpack.decode(value, type=list[Version]) if value else []


def get_blob_name(
    weights_hash: bytes, base_hash: bytes | None, label: WeightLabel | None = None
) -> str:
    """Return the file name of complete weights, or of a diff from `base_hash`.

    The name contains `label`, so every copy of the file has it. Before release 0.5.0 none did.
    """
    parts = [weights_hash.hex(), base_hash.hex() if base_hash else "full"]
    if label is not None and label.provenance is not Provenance.UNKNOWN:
        offset_s = label.step_offset // STEPS_PER_SECOND
        fields = (label.step, offset_s, label.provenance, *(label.origin or ()))
        fields += label.run if label.run.run_id else ()
        parts.insert(1, "-".join(f"{field:d}" for field in fields))
    return ".".join(parts)


def parse_blob_name(name: str) -> tuple[bytes, bytes | None] | None:
    """Return the hashes in `name`, or None for a file that is not a weight file."""
    weights_hash, _, suffix = name.partition(".")
    label, _, base = suffix.rpartition(".")
    if label.strip("-0123456789"):
        return None
    try:
        return bytes.fromhex(weights_hash), None if base == "full" else bytes.fromhex(base)
    except ValueError:
        return None


def parse_blob_label(name: str) -> WeightLabel | None:
    """Return the label in `name`, or None if it has none."""
    try:
        weights_hash, text, _ = name.split(".")
        step, offset_s, provenance, *fields = map(int, text.split("-"))
        has_run = len(fields) % len(Origin._fields) == len(RunStart._fields)
        fields, run = (fields[:-2], RunStart(*fields[-2:])) if has_run else (fields, RunStart())
        origin = msgspec.convert(fields, Origin, strict=False) if fields else None
        return WeightLabel(
            bytes.fromhex(weights_hash),
            step,
            Provenance(provenance),
            origin,
            step_offset=offset_s * STEPS_PER_SECOND,
            run=run,
        )
    except (ValueError, msgspec.ValidationError):
        return None


def find_snapshot_name(names: Iterable[str], weights_hash: bytes) -> str | None:
    return next((name for name in names if parse_blob_name(name) == (weights_hash, None)), None)
