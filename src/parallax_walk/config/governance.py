"""The versions that the authority has retained or withdrawn. See docs/versions.md."""

import msgspec

MAX_RETAINED_COUNT, MAX_WITHDRAWN_COUNT, MAX_REASON_LENGTH = 16, 512, 100


class VersionOrder(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """It applies to the values of `weights_hash`, under every step and hash that they have."""

    step: int
    weights_hash: bytes
    reason: str = ""
