"""Planning a recovery from losses beyond the fault model."""

import msgspec

from parallax_walk.protocol.records import Entry


class RecoveryPlan(msgspec.Struct, frozen=True):
    entry: Entry
    may_have_lost_saved_updates: bool
    explanation: str
