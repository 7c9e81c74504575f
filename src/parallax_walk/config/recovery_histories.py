"""Which recovery a site follows, while a reconciled manifest lists several unrelated ones."""

from msgspec.structs import replace

from parallax_walk.config.manifest import Manifest, RecoveryHistory, Rollback
from parallax_walk.protocol.forks import has_other_election, is_conflict
from parallax_walk.protocol.inventory import get_recovery_id
from parallax_walk.protocol.records import Position, Record, RecoveryId


def list_recovery_ids(history: RecoveryHistory) -> tuple[RecoveryId, ...]:
    """Return the ids of the generations of `history`, from genesis to its newest recovery."""
    record = history.entry.record
    earlier_ids = record.recovery.earlier_recovery_ids if record.recovery else ()
    # Releases before 0.5.0 listed none, and had no step offsets.
    earlier_ids = earlier_ids or ((0, 0), *((0, item) for item, _ in history.earlier_positions))
    return *earlier_ids, get_recovery_id(record)


def get_lossy_generation(manifest: Manifest) -> int:
    """Return the generation of the newest recovery that may have lost updates, or 0.

    Releases before 0.5.0 did not record whether a recovery was lossy, so each of theirs counts.
    """
    records = (history.entry.record for history in manifest.recovery_histories)
    generations = (item.lossy_generation if item.recovery else item.generation for item in records)
    return max(generations, default=0)


def drops_saves_unannounced(manifest: Manifest, witnessed: Record, site: int) -> bool:
    """Return whether a recovery abandons the `witnessed` record of `site` beyond its declared loss.

    A declared loss covers no step after the last that the recovery knew to be saved. Nor does it
    cover a removed site, which may have gone on although it was stated to be stopped.
    """
    if manifest.conflicting_recoveries or manifest.recovery is None:
        return False
    record = manifest.recovery.record
    last_steps = dict(record.recovery.last_saved_steps if record.recovery else ())
    is_covered = witnessed.step <= last_steps.get(witnessed.generation, witnessed.step)
    if manifest.sites[site].removed and witnessed.weights_hash != record.weights_hash:
        is_covered = False
    if is_covered and get_lossy_generation(manifest) > witnessed.generation:
        return False
    return witnessed.total_update_count > 0 and any(
        generation > witnessed.generation and slot <= witnessed.slot
        for generation, slot in manifest.recovery_positions
    )


def get_legacy_generation(manifest: Manifest) -> int:
    """Return the generation of the newest recovery by a release before 0.5.0, or 0."""
    records = (history.entry.record for history in manifest.recovery_histories)
    return max(
        (item.recovery.legacy_generation if item.recovery else item.generation for item in records),
        default=0,
    )


def list_possible_histories(
    manifest: Manifest, record: Record, recovery_id: RecoveryId | None = None
) -> list[RecoveryHistory]:
    """Return the histories whose newest generation can contain `record`, highest step first.

    Recoveries without a step offset of their own, such as those of release 0.4.0, can share an id.
    `recovery_id` replaces that of a `record` that starts a further generation.
    """
    histories = [
        history
        for history in manifest.recovery_histories
        if get_recovery_id(root := history.entry.record) == (recovery_id or get_recovery_id(record))
        and root.slot <= record.slot
        and not (is_conflict(root, record) or has_other_election(root, record))
    ]
    started = [history for history in histories if history.entry.record == record]
    return started or sorted(histories, key=lambda history: -history.entry.record.step)


def is_history_ambiguous(manifest: Manifest, record: Record) -> bool:
    """If so, the recovery that `select_history` returns may not be that of `record`."""
    return bool(manifest.conflicting_recoveries) and (
        len(list_possible_histories(manifest, record)) > 1
    )


def list_kept_positions(
    manifest: Manifest, record: Record, recovery_id: RecoveryId
) -> tuple[Position, ...]:
    """Return the positions of the recoveries from which the recovery `record` surely descends."""
    positions = select_history(manifest, record, recovery_id).recovery_positions
    for history in list_possible_histories(manifest, record, recovery_id):
        shared = set_histories(manifest, [history]).recovery_positions
        positions = tuple(item for item in positions if item in shared)
    return positions


def select_history(
    manifest: Manifest, record: Record, recovery_id: RecoveryId | None = None
) -> Manifest:
    """Return `manifest` with the history that contains `record` as its `recovery`.

    A record that precedes the newest recovery of several histories, or that none has, selects the
    first. `recovery_id` is as in `list_possible_histories`.
    """
    if not manifest.conflicting_recoveries:
        return manifest
    recovery_id = recovery_id or get_recovery_id(record)
    possible = list_possible_histories(manifest, record, recovery_id)
    others = [history for history in manifest.recovery_histories if history not in possible]
    others.sort(key=lambda history: recovery_id not in list_recovery_ids(history)[:-1])
    return set_histories(manifest, [*possible, *others])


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


def get_active_order(manifest: Manifest) -> Rollback | None:
    """Return `manifest.rollback`, unless the signed recoveries record it as dropped or done."""
    order = manifest.rollback
    serials = (item.entry.record.rollback_serial for item in manifest.recovery_histories)
    return order if order is not None and order.serial > min(serials, default=0) else None
