"""Which recovery a site follows, while a reconciled manifest lists several unrelated ones."""

from msgspec.structs import replace

from parallax_walk.config.manifest import Manifest, RecoveryHistory
from parallax_walk.protocol.forks import has_other_election, is_conflict
from parallax_walk.protocol.inventory import get_recovery_id
from parallax_walk.protocol.records import Record, RecoveryId


def list_recovery_ids(history: RecoveryHistory) -> tuple[RecoveryId, ...]:
    """Return the ids of the generations of `history`, from genesis to its newest recovery."""
    record = history.entry.record
    earlier_ids = record.recovery.earlier_recovery_ids if record.recovery else ()
    # Releases before 0.5.0 listed none, and had no step offsets.
    earlier_ids = earlier_ids or ((0, 0), *((0, item) for item, _ in history.earlier_positions))
    return *earlier_ids, get_recovery_id(record)


def select_history(
    manifest: Manifest, record: Record, recovery_id: RecoveryId | None = None
) -> Manifest:
    """Return `manifest` with the history that contains `record` as its `recovery`.

    `recovery_id` replaces that of a `record` that starts a further generation. A record that
    several histories share, or that none has, selects the first.
    """
    if not manifest.conflicting_recoveries:
        return manifest
    recovery_id = recovery_id or get_recovery_id(record)

    def get_rank(history: RecoveryHistory) -> tuple[bool, bool]:
        root, (*earlier_ids, last_id) = history.entry.record, list_recovery_ids(history)
        is_unrelated = (
            record.slot < root.slot or is_conflict(root, record) or has_other_election(root, record)
        )
        return recovery_id == last_id and not is_unrelated, recovery_id in earlier_ids

    return set_histories(manifest, sorted(manifest.recovery_histories, key=get_rank, reverse=True))


def set_histories(manifest: Manifest, histories: list[RecoveryHistory]) -> Manifest:
    if not histories:
        return manifest
    first, *others = histories
    return replace(
        manifest,
        recovery=first.entry,
        earlier_recovery_positions=first.earlier_positions,
        conflicting_recoveries=tuple(others),
    )
